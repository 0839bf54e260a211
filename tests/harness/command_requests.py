"""Generates requests from the command reference, which in turn comes from the command table."""

import re
from collections.abc import Iterable

from harness.command_syntax import Words, expand_syntax
from harness.paths import REPOSITORY_ROOT


def read_syntax_lines() -> dict[str, list[str]]:
    """Returns the syntax of each command, by the title of its section."""
    text = (REPOSITORY_ROOT / "docs/developers/commands.md").read_text().replace("\\|", "|")
    sections = {
        section.partition("\n")[0]: re.findall(r"^\| `(.*?)` \|", section, re.MULTILINE)
        for section in text.split("\n## ")[1:]
    }
    return {title: lines for title, lines in sections.items() if lines}


def generate_requests(
    syntax: str, value_tables: Iterable[dict[str, list[str]]], max_choice_count: int
) -> list[Words]:
    """Each table maps placeholders, separated by spaces, to their values. Later tables prevail."""
    values = {
        name: choices
        for table in value_tables
        for names, choices in table.items()
        for name in names.split()
    }
    return expand_syntax(syntax, lambda name: values.get(name, ["1"]), max_choice_count)
