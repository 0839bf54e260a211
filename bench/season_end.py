#!/usr/bin/python3
"""Times commands on one huge leaderboard beside the game load, and the same commands on Valkey.

usage: PYTHONPATH=tests:bench python3 bench/season_end.py [--members N] [--no-valkey] [STEP...]

Valkey runs without other load, because each command would block that load for its whole duration.
"""

import argparse
import math
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from threading import Event
from typing import Any

from comparison.measuring import load_data, start_bench
from comparison.servers import Server, start_keelkv, start_valkey
from harness import Connection, find_key_in_slots, run_keelkv

TAG = "{" + find_key_in_slots(range(100)) + "}"
BOARD, RESULT = f"{TAG}board", f"{TAG}result"
TIMEOUT_S = 1800
SCRIPT_MEMBER_COUNT = 500
# Adds the members from index ARGV[1] on. The scores are scattered integers below a million.
LOAD_SCRIPT = f"""
local pairs = {{}}
for index = ARGV[1] + 0, ARGV[1] + {SCRIPT_MEMBER_COUNT - 1} do
  pairs[#pairs + 1] = (index % 65521 * 40507 + 7) * (index % 92377 + 11) % 999983
  pairs[#pairs + 1] = string.format('user%08x', index)
end
return redis.call('ZADD', KEYS[1], unpack(pairs))
"""


def load_board(connection: Connection, member_count: int) -> None:
    digest = connection.execute("SCRIPT", "LOAD", LOAD_SCRIPT)
    first_indexes = range(0, member_count, SCRIPT_MEMBER_COUNT)
    for offset in range(0, len(first_indexes), 200):
        indexes = first_indexes[offset : offset + 200]
        connection.execute_pipeline([["EVALSHA", digest, 1, BOARD, index] for index in indexes])
    assert connection.execute("ZCARD", BOARD) == member_count


def store_result(*command: object) -> Callable[[Server, Connection], None]:
    def execute(_server: Server, connection: Connection) -> None:
        connection.execute(*command)
        assert connection.execute("ZCARD", RESULT) == connection.execute("ZCARD", BOARD)

    return execute


def expire_result(_server: Server, connection: Connection) -> None:
    assert connection.execute("PEXPIRE", RESULT, 1) == 1
    while connection.execute("EXISTS", RESULT):
        pass


def export_keys(server: Server, connection: Connection) -> None:
    if hasattr(server.cluster, "processes"):
        connection.execute("SAVE")
    else:
        run_keelkv("export", "--address", connection.address, server.directory / "export.rdb")


STEPS: dict[str, Callable[[Server, Connection], None]] = {
    "idle": lambda _server, _connection: time.sleep(3),
    "export": export_keys,
    "copy": store_result("COPY", BOARD, RESULT, "REPLACE"),
    "range": store_result("ZRANGESTORE", RESULT, BOARD, 0, -1),
    "union": store_result("ZUNIONSTORE", RESULT, 1, BOARD, "WEIGHTS", 0.5),
    "expiry": expire_result,
}


@dataclass
class Row:
    seconds: float
    game: Any
    max_source_write_ms: float
    election_count: int


def time_step(name: str, server: Server, connection: Connection) -> float:
    start_time = time.monotonic()
    STEPS[name](server, connection)
    seconds = time.monotonic() - start_time
    print(f"{name}: {seconds:.3f} s", flush=True)
    return seconds


def write_source(address: str, member_count: int, is_finished: Event) -> float:
    """Updates scattered members of the board, and returns the longest wait in milliseconds."""
    max_wait_s = 0.0
    with Connection(address, TIMEOUT_S) as connection:
        while not is_finished.is_set():
            members = [f"user{random.randrange(member_count):08x}" for _ in range(20)]
            start_time = time.monotonic()
            connection.execute_pipeline([["ZINCRBY", BOARD, 25, member] for member in members])
            max_wait_s = max(max_wait_s, time.monotonic() - start_time)
    return 1000 * max_wait_s


def measure_keelkv(arguments: argparse.Namespace) -> dict[str, Row]:
    rows = {}
    with start_keelkv(arguments.shards, arguments.workers) as server, ThreadPoolExecutor() as pool:

        def sum_epochs() -> int:
            return sum(shard["epoch"] for shard in server.cluster.get_status()["shards"])

        connection = server.cluster.connect_to_primary(timeout_s=TIMEOUT_S)
        load_board(connection, arguments.members)
        options = load_data(server, players=arguments.players, connections=240, threads=2)
        server.cluster.run_cluster("snapshot")
        for name in arguments.steps:
            first_epoch_sum, is_finished = sum_epochs(), Event()
            with start_bench(server, rate=arguments.rate, duration=TIMEOUT_S, **options) as bench:
                bench.wait_until_measuring()
                writer = pool.submit(
                    write_source, connection.address, arguments.members, is_finished
                )
                try:
                    seconds = time_step(name, server, connection)
                    # The latencies include the work that follows the reply: cloning and freeing.
                    time.sleep(2)
                finally:
                    is_finished.set()
                game = bench.finish()["measurements"][0]
            rows[name] = Row(seconds, game, writer.result(), sum_epochs() - first_epoch_sum)
    return rows


def measure_valkey(arguments: argparse.Namespace) -> dict[str, float]:
    with start_valkey() as server, Connection(server.addresses[0], TIMEOUT_S) as connection:
        load_board(connection, arguments.members)
        load_data(server, players=arguments.players)
        return {
            name: time_step(name, server, connection) for name in arguments.steps if name != "idle"
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=40_000_000)
    parser.add_argument("--players", type=int, default=20_000, help="of the game load")
    parser.add_argument("--rate", type=int, default=28_000, help="operations/s of the game load")
    parser.add_argument("--shards", type=int, default=6)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--no-valkey", action="store_true")
    parser.add_argument("steps", nargs="*", default=list(STEPS))
    arguments = parser.parse_args()
    rows = measure_keelkv(arguments)
    valkey_seconds = {} if arguments.no_valkey else measure_valkey(arguments)

    print(f"\n{arguments.members} members; game load of {arguments.rate}/s; latencies in ms")
    print(
        "step    KeelKV s Valkey s   ratio  write p99/max  read p99/max",
        " source max  errors  elections",
    )
    for name, row in rows.items():
        valkey = valkey_seconds.get(name, math.nan)
        write, read = (
            "{p99_ms:.1f}/{max_ms:.1f}".format(**row.game[kind]) for kind in ("write", "read")
        )
        print(
            f"{name:7} {row.seconds:8.3f} {valkey:8.3f} {valkey / row.seconds:7.1f}",
            f"{write:>14} {read:>13}",
            f"{row.max_source_write_ms:11.1f} {row.game['errors']:7} {row.election_count:10}",
        )


if __name__ == "__main__":
    main()
