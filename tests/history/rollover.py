"""Records and checks a history in which a large command keeps replacing one key from another.

A rollover is a transaction that increments a version and replaces the destination with the source.
One writer increments a counter that the source holds twice, as its highest and, negated, as its
lowest score. Another counts its visits in the destination, which each rollover resets.
"""

import itertools
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from harness import Connection, LocalCluster, ReplyError, wait_until
from harness.cluster_client import NOT_EXECUTED_CODES
from harness.large_values import fill_sorted_set

MEMBER_COUNT = 150_000
# The counter starts above the scores of the other members.
INITIAL_COUNTER = 10**6

Command = Sequence[object]


@dataclass(frozen=True)
class Observation:
    """Represents the state that one transaction saw, after its own writes."""

    client: str
    start_s: float
    end_s: float
    counter: int
    version: int
    copied_counters: tuple[int, int]
    visit_count: int
    member_count: int


def list_reads(tag: str) -> list[Command]:
    return [
        ["ZSCORE", f"{tag}source", "highest"],
        ["GET", f"{tag}version"],
        ["ZMSCORE", f"{tag}destination", "highest", "lowest", "visits"],
        ["ZCARD", f"{tag}destination"],
    ]


def parse_observation(client: str, start_s: float, replies: list[Any]) -> Observation:
    counter, version, (highest, lowest, visits), member_count = replies[-4:]
    copied_counters = (int(highest), -int(lowest))
    state = (int(counter), int(version), copied_counters, int(visits or 0), member_count)
    return Observation(client, start_s, time.monotonic(), *state)


def check_states(observations: list[Observation]) -> None:
    """Checks that all states lie on one order of the writes."""
    copied_by_version: dict[int, int] = {}
    for seen in observations:
        copied = copied_by_version.setdefault(seen.version, seen.copied_counters[0])
        assert seen.copied_counters == (copied, copied), f"the source was not frozen: {seen}"
        expected_count = MEMBER_COUNT + 2 + (seen.visit_count > 0)
        assert seen.member_count == expected_count, f"the result is incomplete: {seen}"
    for seen in observations:
        next_copied = copied_by_version.get(seen.version + 1, seen.counter)
        assert seen.copied_counters[0] <= seen.counter <= next_copied, f"never existed: {seen}"


def check_order(observations: list[Observation]) -> None:
    """Checks that no observation lacks a write that one which ended before its start has seen."""
    starts = [(seen.start_s, False, seen) for seen in observations]
    ends = [(seen.end_s, True, seen) for seen in observations]
    min_counter, min_progress = 0, (0, 0)
    for _, is_end, seen in sorted(starts + ends, key=lambda event: event[:2]):
        progress = (seen.version, seen.visit_count)
        if is_end:
            min_counter, min_progress = max(min_counter, seen.counter), max(min_progress, progress)
        else:
            assert seen.counter >= min_counter and progress >= min_progress, f"stale: {seen}"


def check_history(observations: list[Observation]) -> None:
    check_states(observations)
    by_client = defaultdict(list)
    for seen in observations:
        by_client[seen.client if seen.client.startswith("replica") else "primary"].append(seen)
    for client_observations in by_client.values():
        check_order(client_observations)
    versions = [seen.version for seen in observations if seen.client == "rollover"]
    assert versions == list(range(1, len(versions) + 1)), "a rollover was lost or repeated"


class RolloverLoad:
    """Runs the clients on the keys with hash tag `tag`, from `start` until `finish`."""

    def __init__(self, cluster: LocalCluster, tag: str) -> None:
        self.observations: list[Observation] = []
        self._cluster = cluster
        self._tag = tag
        self._is_stopping = threading.Event()
        self._threads: list[threading.Thread] = []
        self._errors: list[Exception] = []

    def start(self) -> None:
        self.start_clients()
        self.wait_for_progress()

    def start_clients(self) -> None:
        source, destination = f"{self._tag}source", f"{self._tag}destination"
        with self._cluster.connect_to_primary() as connection:
            fill_sorted_set(connection, source, MEMBER_COUNT)
            connection.execute(
                "ZADD", source, INITIAL_COUNTER, "highest", -INITIAL_COUNTER, "lowest"
            )
            connection.execute("COPY", source, destination)
            connection.execute("SET", f"{self._tag}version", 0)
            connection.execute("WAIT", 2, 0)
        writes_by_client: dict[str, Callable[[int], list[Command]]] = {
            "rollover": lambda index: [
                ["IDEMPOTENT", f"{self._tag}rollover{index}"],
                ["ZUNIONSTORE", destination, 1, source],
                ["INCR", f"{self._tag}version"],
            ],
            "scorer": lambda _: [
                ["ZINCRBY", source, 1, "highest"],
                ["ZINCRBY", source, -1, "lowest"],
            ],
            "visitor": lambda _: [["ZINCRBY", destination, 1, "visits"]],
            "reader": lambda _: [],
            "replica": lambda _: [],
        }
        for arguments in writes_by_client.items():
            self._threads.append(threading.Thread(target=self._run_client, args=arguments))
            self._threads[-1].start()
        self.wait_for_progress()

    def wait_for_progress(self) -> None:
        """Waits for two more rollovers, and for an observation of every other reading client."""
        first_index = len(self.observations)

        def has_progressed() -> bool:
            assert not self._errors, self._errors
            clients = [seen.client.split(":")[0] for seen in self.observations[first_index:]]
            return clients.count("rollover") >= 2 and len(set(clients)) == 4

        wait_until(has_progressed, "every client of the rollover load progresses", 60)

    def stop(self) -> None:
        self._is_stopping.set()
        for thread in self._threads:
            thread.join()

    def finish(self) -> None:
        self.wait_for_progress()
        self.stop()
        assert not self._errors
        check_history(self.observations)

    def _run_client(self, name: str, list_writes: Callable[[int], list[Command]]) -> None:
        """Repeats each transaction until it has a result. Only rollovers must apply just once."""
        # The scorer does not read the destination, so it continues during a rollover.
        reads = [] if name == "scorer" else list_reads(self._tag)
        index, start_s = 0, time.monotonic()
        for connection_index in itertools.count():
            client = f"{name}:{connection_index}" if name == "replica" else name
            try:
                with self._connect(name) as connection:
                    while not self._is_stopping.is_set():
                        replies = self._execute_block(connection, list_writes(index) + reads)
                        if reads:
                            self.observations.append(parse_observation(client, start_s, replies))
                        index, start_s = index + 1, time.monotonic()
            except Exception as error:
                code = error.code if isinstance(error, ReplyError) else None
                if not isinstance(error, OSError) and code not in {
                    *NOT_EXECUTED_CODES,
                    "UNCERTAIN",
                }:
                    self._errors.append(error)
                    return
            if self._is_stopping.wait(0.05):
                return

    def _connect(self, name: str) -> Connection:
        """Connects to the last shard, to which resharding moves the tests' hash tag."""
        shards = self._cluster.get_status()["shards"]
        if not shards or not shards[-1]["primary"] or not shards[-1]["replicas"]:
            raise ConnectionError("the last shard lacks a primary or a replica")
        if name != "replica":
            return Connection(shards[-1]["primary"]["address"])
        connection = Connection(shards[-1]["replicas"][0]["address"])
        connection.execute("READONLY")
        return connection

    @staticmethod
    def _execute_block(connection: Connection, commands: list[Command]) -> list[Any]:
        replies = connection.execute_pipeline([["MULTI"], *commands, ["EXEC"]])
        for reply in replies:
            if isinstance(reply, ReplyError):
                raise reply
        return list(replies[-1])
