"""Expands the templates into seeded random commands, some of them invalid."""

import random
import re
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from differential.templates import PATTERN_SCRIPTS, SCRIPTS, TEMPLATES_BY_FAMILY

Command = list[str]

# Every key has this hash tag, so that multi-key commands stay in one slot.
KEY_PREFIX = "{t}"
KEY_KINDS = ("string", "hash", "list", "set", "zset", "stream")
# These keys never mix with others: Valkey's answers depend on its encoding for a lexical range over
# unequal scores, for a geo search over arbitrary scores, and for the bytes of a HyperLogLog.
ISOLATED_KEY_KINDS = ("lexical", "geo", "sketch")
KEYS_PER_KIND = 3

WRONG_TYPE_PROBABILITY = 0.04
MUTATION_PROBABILITY = 0.06
INVALID_WORDS = ["", "x", "-", "1.5.", "1 ", "nan", "99999999999999999999"]

BOUNDARY_INTEGERS = [2**63 - 1, -(2**63), 2**62, 2**31, -(2**31), 255, -129]
MEMBERS = ["a", "b", "c", "d", "ab", "1", "2", "10", "-3", "", "z\0\r\n\xff", "m" * 70]
LUA_PATTERN_ITEMS = (
    "a b . %a %d %S %. [ab] [^a] [a-c] [%d(] * + - ? ( ) () ^ $ %b() %f[%a] %1 [ %".split()
)
# In 2100, so that no deadline passes during a test.
FUTURE_UNIX_SECONDS = 4_102_444_800


@dataclass
class Group:
    """`opener` is the bracket. Each alternative is a list of words and groups."""

    opener: str
    alternatives: list[list["str | Group"]]


def parse_group(tokens: Iterator[str], opener: str = "(") -> Group:
    group = Group(opener, [[]])
    for token in tokens:
        if token in ")]}":
            break
        if token == "|":
            group.alternatives.append([])
        else:
            group.alternatives[-1].append(parse_group(tokens, token) if token in "([{" else token)
    return group


def parse_templates(families: Iterable[str], extra_templates: str) -> list[Group]:
    lines = [line for name in families for line in TEMPLATES_BY_FAMILY[name].strip().splitlines()]
    lines += [line for line in extra_templates.splitlines() if line.strip()]
    return [parse_group(iter(re.findall(r"[][(){}|]|[^][(){}|\s]+", line))) for line in lines]


def list_keys() -> list[str]:
    kinds = KEY_KINDS + ISOLATED_KEY_KINDS
    return [f"{KEY_PREFIX}{kind}{index}" for kind in kinds for index in range(KEYS_PER_KIND)]


def is_mutable(command: Command) -> bool:
    # The scores of a lexical key must stay equal.
    if command[0] == "ZADD":
        return "lexical" not in command[1]
    # Valkey does not validate the radius of these if the key is missing.
    return not command[0].startswith("GEORADIUSBYMEMBER")


class CommandGenerator:
    def __init__(
        self, seed: int, families: Iterable[str] = TEMPLATES_BY_FAMILY, extra_templates: str = ""
    ) -> None:
        self._random = random.Random(seed)
        self._templates = parse_templates(families, extra_templates)
        self._placeholders = self._define_placeholders()
        self._pending_count: int | None = None
        self._last_stream_id = 0
        self._used_durations: set[int] = set()

    def generate_command(self, may_mutate: bool = True) -> Command:
        command = self._expand_group(self._random.choice(self._templates))
        if may_mutate and is_mutable(command) and self._random.random() < MUTATION_PROBABILITY:
            self._mutate_command(command)
        if self._random.random() < 0.2:
            command[0] = command[0].lower()
        return command

    def _mutate_command(self, command: Command) -> None:
        """Truncates, extends or damages `command`, without making a word into a key or a time."""
        action = self._random.randrange(3)
        if action == 0:
            del command[self._random.randint(1, len(command)) :]
        elif action == 1:
            command.append(self._random.choice(["x", "NX", "COUNT", "WITHSCORES"]))
        elif len(command) > 1:
            index = self._random.randrange(1, len(command))
            if not command[index].startswith(KEY_PREFIX):
                command[index] = self._random.choice(INVALID_WORDS)

    def _expand_group(self, group: Group) -> Command:
        repetition_count = 1
        if group.opener == "[":
            repetition_count = self._random.randrange(2)
        elif group.opener == "{":
            repetition_count = self._pending_count or self._random.randint(1, 3)
            self._pending_count = None
        words = []
        for _ in range(repetition_count):
            for item in self._random.choice(group.alternatives):
                words += self._expand_item(item)
        return words

    def _expand_item(self, item: str | Group) -> Command:
        if isinstance(item, Group):
            return self._expand_group(item)
        if not item.startswith("<"):
            return [item]
        value = self._placeholders[item[1:-1]]()
        return [str(word) for word in value] if isinstance(value, list) else [str(value)]

    def _choose_key(self, *kinds: str) -> str:
        if kinds[0] in KEY_KINDS and self._random.random() < WRONG_TYPE_PROBABILITY:
            kinds = KEY_KINDS
        return f"{KEY_PREFIX}{self._random.choice(kinds)}{self._random.randrange(KEYS_PER_KIND)}"

    def _choose_count(self) -> int:
        self._pending_count = self._random.randint(1, 3)
        return self._pending_count

    def _choose_seconds(self) -> int:
        """No two durations are close, so GT and LT do not depend on the time between commands."""
        if self._random.random() < 0.1:
            return self._random.choice([0, -1, 2**63 - 1])
        while (duration := self._random.randrange(10, 10**5) * 10**4) in self._used_durations:
            pass
        self._used_durations.add(duration)
        return duration

    def _choose_unix_seconds(self) -> int:
        return self._random.choice([1, 0, *[FUTURE_UNIX_SECONDS + step for step in range(8)]])

    def _choose_new_stream_id(self) -> str:
        self._last_stream_id += self._random.randrange(2)
        return f"{self._last_stream_id}-{self._random.choice(['*', '*', '1', '2'])}"

    def _choose_stream_id(self) -> str:
        milliseconds = max(self._last_stream_id - self._random.randrange(12), 0)
        return f"{milliseconds}{self._random.choice(['', '-0', '-1'])}"

    def _choose_many(self) -> range:
        """Sometimes enough elements to leave every packed encoding."""
        first = self._random.randrange(3000)
        return range(first, first + self._random.choice([5, 5, 20, 20, 140, 600, 2500]))

    def _define_placeholders(self) -> dict[str, Callable[[], object]]:
        choice, randint, uniform = self._random.choice, self._random.randint, self._random.uniform

        def choose_integer() -> int:
            return choice([randint(-20, 20)] * 4 + [choice(BOUNDARY_INTEGERS)])

        def choose_score() -> object:
            return choice([randint(-5, 5)] * 6 + [0.5, 0.1, -2.25, 1e21, 1e-7, "inf", "-inf"])

        def choose_text(items: str | list[str], max_count: int) -> str:
            return "".join(self._random.choices(items, k=randint(0, max_count)))

        keys = {
            kind: lambda kind=kind: self._choose_key(kind)
            for kind in KEY_KINDS + ISOLATED_KEY_KINDS
        }
        return keys | {
            "key": lambda: self._choose_key(*KEY_KINDS),
            "operand": lambda: self._choose_key("zset", "zset", "set"),
            "count": self._choose_count,
            "small": lambda: randint(0, 6),
            "large": lambda: randint(0, 40),
            "index": lambda: choice([randint(-8, 8), randint(-8, 8), 0, -1, randint(-700, 700)]),
            "integer": choose_integer,
            "float": lambda: choice([1, -2.5, 0.1, 1e3, "3e-5", "inf", "0x10", "+7"]),
            "member": lambda: choice(MEMBERS),
            "origin": lambda: choice(MEMBERS[:8]),
            "value": lambda: choice([choice(MEMBERS), choose_integer(), choose_text("abc", 40)]),
            "many_members": lambda: list(self._choose_many()),
            "many_pairs": lambda: [word for i in self._choose_many() for word in (i % 700, i)],
            "pattern": lambda: choice(["*", "a*", "?", "[a-c]*", "[^a]", "*1", "{t}s*", "\\a"]),
            "sort_pattern": lambda: KEY_PREFIX + choice(["string*", "hash*->a", "hash*->1"]),
            "seconds": self._choose_seconds,
            "milliseconds": lambda: min(self._choose_seconds() * 1000, 2**63 - 1),
            "unix_seconds": self._choose_unix_seconds,
            "unix_milliseconds": lambda: self._choose_unix_seconds() * 1000,
            "timeout": lambda: choice(["0.001"] * 9 + ["-1"]),
            "bit": lambda: choice([randint(0, 90), randint(0, 90), f"#{randint(0, 5)}"]),
            "field_type": lambda: choice("iu") + str(choice([1, 3, 8, 13, 32, 63, 64])),
            "field_value": lambda: choice([randint(-300, 300), 2**31, -(2**31), 2**62]),
            "score": choose_score,
            "score_bound": lambda: choice(["", "", "("]) + str(choose_score()),
            "lexical_bound": lambda: choice(["-", "+", choice("[(") + choice(MEMBERS)]),
            "longitude": lambda: round(uniform(10, 14), 6),
            "latitude": lambda: round(uniform(40, 43), 6),
            "distance": lambda: choice([50, 200, 1000, 200_000]),
            "unit": lambda: choice(["m", "km", "mi", "ft"]),
            "new_id": self._choose_new_stream_id,
            "id": self._choose_stream_id,
            "id_bound": lambda: choice(["-", "+", choice(["", "("]) + self._choose_stream_id()]),
            "group": lambda: choice(["g1", "g2"]),
            "consumer": lambda: choice(["c1", "c2"]),
            "script": lambda: choice(SCRIPTS),
            "pattern_script": lambda: choice(PATTERN_SCRIPTS),
            "subject": lambda: choose_text("aab1c (.)", 12),
            "lua_pattern": lambda: choose_text(LUA_PATTERN_ITEMS, 5),
        }
