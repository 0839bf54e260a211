"""Compares replies down to their RESP types, except where Valkey's answer is unspecified."""

import re
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import IO, Any, NamedTuple

from differential import redis_7
from differential.generator import Command, CommandGenerator, list_keys
from harness.paths import BUILD_DIRECTORY
from harness.peers import HAS_CURRENT_PEERS
from harness.resp import encode_command, split_address

SOCKET_TIMEOUT_S = 60
COMMANDS_PER_STATE_CHECK = 100
# Relative deadlines differ by the time between the two executions. Distinct ones are further apart.
DEADLINE_TOLERANCE_S = 3000

DECIMAL_NUMBER = re.compile(r"-?[0-9]+(\.[0-9]+)?(e[+-][0-9]+)?")
UNORDERED_COMMANDS = set("HKEYS HVALS KEYS SDIFF SINTER SMEMBERS SUNION".split())
RANDOM_COMMANDS = set("HRANDFIELD RANDOMKEY SRANDMEMBER ZRANDMEMBER".split())
SECONDS_COMMANDS = set("EXPIRETIME HEXPIRETIME HTTL TTL".split())
MILLISECONDS_COMMANDS = set("HPEXPIRETIME HPTTL PEXPIRETIME PTTL".split())
READ_COMMANDS_BY_TYPE = {
    "string": ["GET"],
    "hash": ["HGETALL"],
    "list": ["LRANGE", "0", "-1"],
    "set": ["SMEMBERS"],
    "zset": ["ZRANGE", "0", "-1", "WITHSCORES"],
    "stream": ["XRANGE", "-", "+"],
}


class Reply(NamedTuple):
    """`marker` is the RESP type byte. `value` is a list of replies, a string, or None for null."""

    marker: str
    value: Any


class TypedClient:
    """Keeps the RESP type of every value. Strings are Latin-1, so they can hold any byte."""

    def __init__(self, reader: IO[bytes], writer: IO[bytes]) -> None:
        self._reader = reader
        self._writer = writer

    def execute(self, *command: str) -> Reply:
        self._writer.write(encode_command(*(word.encode("latin-1") for word in command)))
        self._writer.flush()
        return self._read_reply()

    def _read_reply(self) -> Reply:
        line = self._reader.readline().decode("latin-1")
        if not line:
            raise ConnectionError("the server closed the connection")
        marker, text = line[0], line[1:-2]
        if marker not in "$=*~%":
            return Reply(marker, text)
        length = int(text)
        if length < 0:
            return Reply(marker, None)
        if marker in "$=":
            return Reply(marker, self._reader.read(length + 2)[:-2].decode("latin-1"))
        return Reply(marker, [self._read_reply() for _ in range(length * (1 + (marker == "%")))])


@contextmanager
def connect_to_server(address: str, protocol: int) -> Iterator[TypedClient]:
    with socket.create_connection(split_address(address), SOCKET_TIMEOUT_S) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with connection.makefile("rb") as reader, connection.makefile("wb") as writer:
            client = TypedClient(reader, writer)
            client.execute("HELLO", str(protocol))
            yield client


@contextmanager
def start_checked_executor(protocol: int) -> Iterator[TypedClient]:
    command = [str(BUILD_DIRECTORY / "checked_executor"), str(protocol)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout and process.stdin
        yield TypedClient(process.stdout, process.stdin)
    assert process.returncode == 0


def sort_elements(reply: Reply, group_size: int = 1) -> Reply:
    starts = range(0, len(reply.value), group_size)
    return Reply(reply.marker, sorted(reply.value[start : start + group_size] for start in starts))


def get_shape(reply: Reply) -> object:
    if isinstance(reply.value, list):
        return reply.marker, [get_shape(element) for element in reply.value]
    return reply.marker, reply.value is None


def normalize_scores(reply: Reply) -> Reply:
    """Valkey's digits are not always the shortest, and only some of its encodings keep -0."""
    if isinstance(reply.value, list):
        return Reply(reply.marker, [normalize_scores(element) for element in reply.value])
    if reply.marker in "$," and DECIMAL_NUMBER.fullmatch(reply.value or ""):
        return Reply(reply.marker, f"{float(reply.value) + 0.0:.17g}")
    return reply


def normalize_reply(command: Command, reply: Reply) -> object:
    name = command[0].upper()
    if reply.marker == "-":
        # Redis 7.0 has the same error codes, but other messages.
        return reply if HAS_CURRENT_PEERS else Reply("-", reply.value.split()[0])
    if name in RANDOM_COMMANDS:
        return get_shape(reply)
    if name in UNORDERED_COMMANDS or name == "HGETALL":
        return sort_elements(reply, 2 if name == "HGETALL" else 1)
    is_geo_search = name.startswith(("GEORADIUS", "GEOSEARCH")) and reply.marker == "*"
    if is_geo_search and not {"ASC", "DESC"} & set(command):
        return sort_elements(reply)
    if name.endswith("SCAN"):
        if "100000" not in command:
            return [element.marker for element in reply.value]
        has_values = name in ("HSCAN", "ZSCAN") and not {"NOVALUES", "NOSCORES"} & set(command)
        elements = reply.value[1]
        if name == "ZSCAN" and has_values:
            # Valkey formats these scores differently for each encoding.
            elements.value[1::2] = [float(score.value) for score in elements.value[1::2]]
        return reply.value[0], sort_elements(elements, 2 if has_values else 1)
    return normalize_scores(reply) if name.startswith(("Z", "BZ")) else reply


def are_deadlines_close(actual: Reply, expected: Reply, tolerance: int) -> bool:
    if actual.marker == expected.marker == "*" and len(actual.value) == len(expected.value):
        pairs = zip(actual.value, expected.value)
        return all(are_deadlines_close(*pair, tolerance) for pair in pairs)
    if actual.marker == expected.marker == ":" and min(int(actual.value), int(expected.value)) > 0:
        return abs(int(actual.value) - int(expected.value)) <= tolerance
    return actual == expected


def are_replies_equivalent(command: Command, actual: Reply, expected: Reply) -> bool:
    name = command[0].upper()
    if name in SECONDS_COMMANDS | MILLISECONDS_COMMANDS:
        units_per_second = 1 if name in SECONDS_COMMANDS else 1000
        return are_deadlines_close(actual, expected, DEADLINE_TOLERANCE_S * units_per_second)
    return actual == expected or normalize_reply(command, actual) == normalize_reply(
        command, expected
    )


class Comparison:
    """Executes commands on `subject` and on `reference`, which start with the same data."""

    def __init__(self, subject: TypedClient, reference: TypedClient) -> None:
        self._subject = subject
        self._reference = reference

    def run_commands(self, generator: CommandGenerator, command_count: int) -> None:
        for index in range(1, command_count + 1):
            # Redis 7.0 validates the arguments of a damaged command in another order.
            self.compare_command(generator.generate_command(may_mutate=HAS_CURRENT_PEERS))
            if index % COMMANDS_PER_STATE_CHECK == 0:
                self.compare_state()

    def compare_command(self, command: Command) -> Reply:
        if not HAS_CURRENT_PEERS and not redis_7.is_comparable(command):
            return Reply("_", None)
        # Valkey goes first: a damaged command can name keys of several slots, which only a
        # server refuses.
        expected = self._reference.execute(*command)
        if expected.marker == "-" and expected.value.startswith("CROSSSLOT"):
            return expected
        actual = self._subject.execute(*command)
        if command[0].upper() == "SPOP" and get_shape(actual) == get_shape(expected):
            self._align_popped_members(command[1:], actual, expected)
        elif not are_replies_equivalent(command, actual, expected):
            raise AssertionError(
                f"{command!r:.600}\n  KeelKV: {actual!r:.600}\n  Valkey: {expected!r:.600}"
            )
        return expected

    def compare_state(self) -> None:
        for key in list_keys():
            type_name = self.compare_command(["TYPE", key]).value
            if type_name == "none":
                continue
            self.compare_command(["PEXPIRETIME", key])
            name, *options = ["PFCOUNT"] if "sketch" in key else READ_COMMANDS_BY_TYPE[type_name]
            content = self.compare_command([name, key, *options])
            if type_name == "hash":
                fields = [field.value for field in content.value[::2]]
                self.compare_command(["HPEXPIRETIME", key, "FIELDS", str(len(fields)), *fields])
            elif type_name == "stream":
                self.compare_command(["XINFO", "GROUPS", key])

    def _align_popped_members(self, arguments: Command, actual: Reply, expected: Reply) -> None:
        """Makes the reference lose the members that the subject chose instead of its own."""
        if expected.marker in "-_" or expected.value in (None, []):
            assert actual == expected
            return

        def list_members(reply: Reply) -> list[str]:
            return [item.value for item in (reply.value if reply.marker != "$" else [reply])]

        self._reference.execute("SADD", arguments[0], *list_members(expected))
        removed = self._reference.execute("SREM", arguments[0], *list_members(actual))
        assert int(removed.value) == len(list_members(actual))
