"""Times the log protocol's writes and failovers on a local three-site cluster.

Build the targets keelkv and latency_floor, then run, with numpy installed:

    PYTHONPATH=tests:bench python3 bench/log_protocol.py [EXPERIMENT...]
"""

import argparse
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any

from comparison.game_cluster import CLIENT_OPTIONS, SHARD_COUNT
from comparison.measuring import load_data, measure, measure_floor, start_bench
from comparison.servers import SERVER_CORES, Server, start_keelkv
from harness import Connection

SECONDS = 2
PLAYER_COUNT = 300_000
RATE = 300_000
WRITES = {"workload": "strings", "write_fraction": 1, "skew": 0, "no_audit": True}


def start_game_cluster(settings: dict[str, str]) -> AbstractContextManager[Server]:
    return start_keelkv(SHARD_COUNT, max(1, len(SERVER_CORES) // 4), settings=settings)


def format_latency(latency: Any) -> str:
    return f"{latency['p50_ms']:.2f}/{latency['p99_ms']:.2f}"


def measure_single_write() -> None:
    with start_keelkv() as server:
        floor = measure_floor(server, SECONDS)
        run = measure(server, duration=SECONDS, keys=1000, connections=1, threads=1, **WRITES)
    print(f"single write {format_latency(run['write'])} floor {format_latency(floor)}", flush=True)


def print_fault(label: str, server: Server, inject_fault: Callable[[], object]) -> None:
    options = {"players": PLAYER_COUNT, "rate": RATE, "duration": 1000, "timeout": 2}
    with start_bench(server, **options, **CLIENT_OPTIONS) as bench:
        bench.wait_until_measuring()
        time.sleep(0.5)
        inject_fault()
        time.sleep(SECONDS)
        (run,) = bench.finish()["measurements"]
    print(
        f"{label}: longest write gap {run['longest_write_gap_ms']:.0f} ms,"
        f" write {format_latency(run['write'])}",
        flush=True,
    )


def measure_faults() -> None:
    for read_mode in ("confirmed", "lease", "quorum"):
        with start_game_cluster({"log.read_mode": read_mode}) as server:
            print_fault(
                f"silent site, {read_mode}", server, lambda: server.cluster.pause_nodes("a")
            )
    with start_game_cluster({}) as server:
        print_fault("crash", server, lambda: server.cluster.kill_nodes("data-a1"))
    with start_game_cluster({}) as server:
        print_fault("handover", server, lambda: server.cluster.terminate_node("data-a1"))
    with start_game_cluster({}) as server:
        print_fault("paused log node", server, lambda: server.cluster.pause_nodes("log-c1"))


def time_promotion(lag_record_count: int) -> float:
    """Returns the seconds from resuming the only other copy until it acknowledges a write."""
    with start_keelkv() as server:
        cluster = server.cluster
        replica = cluster.wait_until_replicated()["shards"][0]["replicas"][0]
        others = {"data-a1", "data-b1", "data-c1"} - {replica["node"]}
        cluster.pause_nodes(replica["node"])
        server.addresses = [cluster.address]
        load_data(server, workload="strings", keys=lag_record_count)
        cluster.kill_nodes(*others)
        time.sleep(1)  # The lease expires.
        with Connection(replica["address"]) as connection:
            cluster.resume_nodes(replica["node"])
            start_time = time.monotonic()
            while connection.execute_pipeline([("SET", "key", "value")]) != ["OK"]:
                time.sleep(0.001)
            return time.monotonic() - start_time


def measure_promotion() -> None:
    for lag_record_count in (8, 200_000):
        milliseconds = 1000 * time_promotion(lag_record_count)
        print(f"promotion {lag_record_count} behind: {milliseconds:.0f} ms", flush=True)


EXPERIMENTS = {
    "single-write": measure_single_write,
    "faults": measure_faults,
    "promotion": measure_promotion,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiments", nargs="*", help=f"of {', '.join(EXPERIMENTS)}; default all")
    names = parser.parse_args().experiments or EXPERIMENTS
    if unknown_names := set(names) - set(EXPERIMENTS):
        parser.error(f"unknown experiments: {', '.join(sorted(unknown_names))}")
    for name in names:
        EXPERIMENTS[name]()


if __name__ == "__main__":
    main()
