"""Expands the syntax lines of the command table into requests."""

import re
from collections.abc import Callable, Iterator

Words = list[str]
# Returns the values of a placeholder. A value may consist of several words.
ValueSource = Callable[[str], list[str]]


def expand_syntax(syntax: str, get_values: ValueSource, max_choice_count: int) -> list[Words]:
    """Returns the requests with at most `max_choice_count` options and non-default values."""
    tokens = re.findall(r"[][()|]|[^][()|\s]+", syntax.replace("...", ""))
    variants = _expand_alternatives(iter(tokens), get_values, max_choice_count)
    return [words for _, words in variants]


def _expand_alternatives(
    tokens: Iterator[str], get_values: ValueSource, max_choice_count: int
) -> list[tuple[int, Words]]:
    """Consumes tokens up to a closing bracket. Each result has its number of choices."""
    finished: list[tuple[int, Words]] = []
    prefixes: list[tuple[int, Words]] = [(0, [])]
    for token in tokens:
        if token in ("]", ")"):
            break
        if token == "|":
            finished += prefixes
            prefixes = [(0, [])]
            continue
        if token in ("[", "("):
            suffixes = _expand_alternatives(tokens, get_values, max_choice_count)
            if token == "[":
                suffixes = [(0, []), *((count + 1, words) for count, words in suffixes)]
        else:
            values = get_values(token) if token[0].islower() else [token]
            suffixes = [(min(index, 1), value.split(" ")) for index, value in enumerate(values)]
        prefixes = [
            (count + suffix_count, words + suffix)
            for count, words in prefixes
            for suffix_count, suffix in suffixes
            if count + suffix_count <= max_choice_count
        ]
    return finished + prefixes
