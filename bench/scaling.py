"""Measures many shards on one machine, and resharding under load. Prints one JSON line.

usage: PYTHONPATH=tests python3 bench/scaling.py EXPERIMENT [SIZE]
"""

import argparse
import json
import re
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness import BenchProcess, Connection, LocalCluster

IDLE_MEASUREMENT_S = 5
WORKER_COUNT = 4
# Longer than any experiment, which ends the benchmark with a signal.
LOAD_DURATION_S = 100_000
NANOSECONDS_PER_SECOND = 1e9

Result = dict[str, Any]


def read_cpu_seconds(pid: int, thread_name: str = "") -> float:
    """Uses the scheduler's counters, since clock ticks are too coarse for an idle process."""
    nanoseconds = sum(
        int((task / "schedstat").read_text().split()[0])
        for task in Path(f"/proc/{pid}/task").iterdir()
        if (task / "comm").read_text().startswith(thread_name)
    )
    return nanoseconds / NANOSECONDS_PER_SECOND


def count_sockets(pid: int) -> int:
    return sum("socket:" in str(path.readlink()) for path in Path(f"/proc/{pid}/fd").iterdir())


def measure_idle_processes(cluster: LocalCluster) -> Result:
    status = cluster.get_status()
    pids = {node["name"]: node["pid"] for node in status["nodes"]}
    pids["relay"] = status["relay"]["pid"]
    start_seconds = {name: read_cpu_seconds(pid) for name, pid in pids.items()}
    time.sleep(IDLE_MEASUREMENT_S)
    return {
        "idle_cpu_percent": {
            name: round(100 * (read_cpu_seconds(pid) - start_seconds[name]) / IDLE_MEASUREMENT_S, 1)
            for name, pid in pids.items()
        },
        "sockets": {name: count_sockets(pids[name]) for name in ("log-a1", "data-a1")},
    }


def start_load(cluster: LocalCluster, **options: object) -> Any:
    load = BenchProcess(cluster.seed_addresses, duration=LOAD_DURATION_S, threads=2, **options)
    load.wait_until_measuring()
    return load


def summarize_load(load: Any) -> Result:
    """Ends `load`. Raises RuntimeError if it got a wrong answer or lost a write."""
    phase = load.finish()["measurements"][0]
    return {
        "write_p99_ms": round(phase["write"]["p99_ms"], 1),
        "request_max_ms": round(max(phase["write"]["max_ms"], phase["read"]["max_ms"]), 1),
        "generator_lag_max_ms": round(phase["generator_lag"]["max_ms"], 1),
        "longest_write_gap_ms": round(phase["longest_write_gap_ms"]),
        "errors": phase["errors_by_cause"],
    }


def measure_many_shards(directory: Path, shard_count: int = 512) -> Result:
    start_time = time.monotonic()
    with LocalCluster(directory, shard_count, WORKER_COUNT) as cluster:
        result = {"startup_s": round(time.monotonic() - start_time, 2)}
        result |= measure_idle_processes(cluster)
        # Uniform writes, so that a gap between a shard's writes is an outage and not chance.
        options = {"workload": "strings", "write_fraction": 1, "skew": 0}
        with start_load(cluster, rate=100_000, pipeline=16, **options) as load:
            time.sleep(2)
            cluster.isolate_site("a")
            time.sleep(4)
            return result | summarize_load(load)


def measure_handover_cost(directory: Path, shard_count: int = 512) -> Result:
    """Returns the CPU time that one handover adds to each data node's control thread."""
    with LocalCluster(directory, shard_count, WORKER_COUNT) as cluster:
        nodes = [node for node in cluster.get_status()["nodes"] if node["role"] == "data"]

        def measure_period(shard_ids: Sequence[int | None]) -> list[float]:
            start_seconds = [read_cpu_seconds(node["pid"], "control") for node in nodes]
            with Connection(cluster.address) as connection:
                for shard_id in shard_ids:
                    if shard_id is not None:
                        connection.execute("KEELKV", "FAILOVER-SHARD", shard_id)
                    time.sleep(0.5)
            return [
                (read_cpu_seconds(node["pid"], "control") - start) * 1000 / len(shard_ids)
                for node, start in zip(nodes, start_seconds)
            ]

        time.sleep(IDLE_MEASUREMENT_S)
        idle_ms, busy_ms = measure_period([None] * 12), measure_period(range(12))
        return {
            "idle_ms_per_s": [round(2 * idle, 1) for idle in idle_ms],
            "handover_ms": [round(busy - idle, 1) for idle, busy in zip(idle_ms, busy_ms)],
        }


def measure_empty_resharding(directory: Path, shard_count: int = 512) -> Result:
    # A local cluster has ports for that many shards only if it starts with over 75.
    with LocalCluster(directory, 80, WORKER_COUNT) as cluster:
        reshard(cluster, 64)
        return {"grow_s": reshard(cluster, shard_count, "--close-site-addresses")}


def reshard(cluster: LocalCluster, shard_count: int, *options: str) -> float:
    """Returns the duration in seconds."""
    start_time = time.monotonic()
    cluster.run_cluster("reshard", "--shards", shard_count, *options)
    return round(time.monotonic() - start_time, 2)


def summarize_freezes(directory: Path) -> Result:
    logs = "".join(path.read_text() for path in directory.rglob("data-*.log"))
    durations_ms = [float(duration) for duration in re.findall(r"were frozen for (\S+) ms", logs)]
    return {"longest_freeze_ms": max(durations_ms, default=None)}


def measure_game_resharding(directory: Path, player_count: int = 1_000_000) -> Result:
    with LocalCluster(directory, 4, WORKER_COUNT) as cluster:
        with start_load(cluster, players=player_count, rate=100_000, pipeline=16) as load:
            size_bytes = sum(shard["memory_bytes"] for shard in cluster.get_status()["shards"])
            durations = {"grow_s": reshard(cluster, 8), "shrink_s": reshard(cluster, 4)}
            return (
                {"data_bytes": size_bytes}
                | durations
                | summarize_freezes(directory)
                | summarize_load(load)
            )


def measure_leaderboard_move(directory: Path, member_count: int = 10_000_000) -> Result:
    """Loads two sorted sets of `member_count` members, and moves one to a new shard."""
    with LocalCluster(directory, 1, WORKER_COUNT) as cluster:
        options = {"workload": "leaderboard", "leaderboards": 2, "keys": 2 * member_count}
        with start_load(cluster, rate=20_000, pipeline=16, no_audit=True, **options) as load:
            result = {"move_s": reshard(cluster, 2)}
            result["moved_bytes"] = cluster.get_shard(1)["memory_bytes"]
            return result | summarize_freezes(directory) | summarize_load(load)


def main() -> None:
    experiments = {
        "shards": measure_many_shards,
        "handover": measure_handover_cost,
        "reshard-empty": measure_empty_resharding,
        "reshard-game": measure_game_resharding,
        "reshard-leaderboard": measure_leaderboard_move,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiment", choices=experiments)
    parser.add_argument("size", type=int, nargs="*", help="count of shards, players or members")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(experiments[arguments.experiment](Path(directory), *arguments.size[:1])))


if __name__ == "__main__":
    main()
