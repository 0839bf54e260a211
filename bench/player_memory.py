"""Measures the resident memory per logical byte of 50 KB players, after churn.

usage: PYTHONPATH=tests python3 bench/player_memory.py [OPTIONS] keelkv|valkey RECORDS

RECORDS is json, protobuf, compressed, or a file with one record per line. The load is followed by
six writes per player. Then a tenth of the players stays active, and the rest is idle.
"""

import argparse
import tempfile
from pathlib import Path
from typing import Any

from harness import Connection, LocalCluster, ValkeyCluster, run_bench
from harness.info import read_info

# Every container of a player then stays one listpack.
TUNED_VALKEY = [
    *("--hash-max-listpack-entries", 1024, "--hash-max-listpack-value", 2048),
    *("--list-max-listpack-size", -3, "--activedefrag", "yes"),
    *("--active-defrag-ignore-bytes", "16mb", "--active-defrag-threshold-lower", 3),
]
SAMPLED_KEY_COUNT = 5000
NUMBER_BYTES = 8


def measure_logical_bytes(connection: Connection, key: bytes) -> int:
    """Returns the size of the name and the elements. A score counts as one number, an ID as two."""
    kind = connection.execute("TYPE", key)
    number_count = 0
    if kind == b"string":
        parts = [connection.execute("GET", key)]
    elif kind == b"hash":
        parts = connection.execute("HGETALL", key)
    elif kind == b"list":
        parts = connection.execute("LRANGE", key, 0, -1)
    elif kind == b"zset":
        parts = connection.execute("ZRANGE", key, 0, -1)
        number_count = len(parts)
    else:
        entries = connection.execute("XRANGE", key, "-", "+")
        parts = [part for _, fields in entries for part in fields]
        number_count = 2 * len(entries)
    return len(key) + sum(map(len, parts)) + NUMBER_BYTES * number_count


def measure_player_bytes(address: str) -> float:
    """Samples whole slots, and therefore whole players."""
    keys: list[bytes] = []
    with Connection(address, decode=False) as connection:
        for slot in range(16384):
            if len(keys) < SAMPLED_KEY_COUNT:
                keys += connection.execute("CLUSTER", "GETKEYSINSLOT", slot, 1_000_000)
        total_bytes = sum(measure_logical_bytes(connection, key) for key in keys)
    return total_bytes / sum(key.startswith(b"profile:") for key in keys)


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("server", choices=["keelkv", "valkey"])
    parser.add_argument("records")
    parser.add_argument("--players", type=int, default=20_000)
    parser.add_argument("--idle-seconds", type=int, default=120)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        options: dict[str, Any] = {
            "workload": "players",
            "players": arguments.players,
            "record_file" if Path(arguments.records).is_file() else "records": arguments.records,
            "seed": 1,
            "state": Path(directory) / "state",
            "connections": 32,
        }
        cluster: LocalCluster | ValkeyCluster
        if arguments.server == "keelkv":
            cluster = LocalCluster(Path(directory) / "cluster")
        else:
            cluster = ValkeyCluster(Path(directory) / "cluster", server_arguments=TUNED_VALKEY)
        with cluster:
            addresses = [cluster.address]
            churn = {"requests": 6 * arguments.players, "write_fraction": 1, "cold_fraction": 1}
            run_bench(addresses, duration=3600, pipeline=8, no_audit=True, **churn, **options)
            activity = {"duration": arguments.idle_seconds, "rate": arguments.players // 4}
            run_bench(addresses, skew=0, no_audit=True, **activity, **options)
            with Connection(cluster.address) as connection:
                memory = read_info(connection, "memory")
            player_bytes = measure_player_bytes(cluster.address)
            run_bench(addresses, duration=0, **options)
    logical_bytes = arguments.players * player_bytes
    print(
        f"{arguments.server} {arguments.records}: {player_bytes:.0f} B per player; per logical byte"
        f" {int(memory['used_memory_rss']) / logical_bytes:.3f} resident,"
        f" {int(memory['used_memory']) / logical_bytes:.3f} counted;"
        f" {memory.get('compressed_keys', 0)} compressed keys"
    )


if __name__ == "__main__":
    main()
