"""Compares the log protocol's settings, and times its failovers, on a local three-site cluster.

Build the targets keelkv and latency_floor, then run, with numpy installed:

    PYTHONPATH=tests:bench python3 bench/log_protocol.py [EXPERIMENT...]
"""

import argparse
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any

from comparison.game_cluster import CLIENT_OPTIONS, SHARD_COUNT
from comparison.measuring import load_data, measure, measure_floor, measure_rates, start_bench
from comparison.servers import SERVER_CORES, Server, start_keelkv
from harness import Connection

SECONDS = 2
PLAYER_COUNT = 300_000
RATES = (300_000, 900_000, 1_800_000)
# Of log.min_append_interval, log.min_local_append_interval and log.feed_interval, in microseconds.
PACING_INTERVALS = (
    (0, 0, 0),
    (0, 0, 2000),
    (100, 0, 2000),
    (250, 0, 2000),
    (500, 0, 2000),
    (0, 1000, 2000),
)
WRITES = {"workload": "strings", "write_fraction": 1, "skew": 0, "no_audit": True}


def start_game_cluster(settings: dict[str, str]) -> AbstractContextManager[Server]:
    return start_keelkv(SHARD_COUNT, max(1, len(SERVER_CORES) // 4), settings=settings)


def format_latency(latency: Any) -> str:
    return f"{latency['p50_ms']:.2f}/{latency['p99_ms']:.2f}"


def print_load_curve(label: str, settings: dict[str, str]) -> None:
    """Prints p50/p99 in milliseconds of writes and reads, and the servers' cores, at each rate."""
    with start_game_cluster(settings) as server:
        runs = measure_rates(
            server,
            players=PLAYER_COUNT,
            rate=",".join(map(str, RATES)),
            duration=SECONDS,
            no_audit=True,
            **CLIENT_OPTIONS,
        )
    for run in runs:
        print(
            f"{label} {run['operations_per_second'] / 1000:.0f}k/s:"
            f" w {format_latency(run['write'])} r {format_latency(run['read'])}"
            f" cores {run['server_cores']:.1f}",
            flush=True,
        )


def measure_single_write() -> None:
    with start_keelkv() as server:
        floor = measure_floor(server, SECONDS)
        run = measure(server, duration=SECONDS, keys=1000, connections=1, threads=1, **WRITES)
    print(f"single write {format_latency(run['write'])} floor {format_latency(floor)}", flush=True)


def list_pacing_settings() -> list[tuple[str, dict[str, str]]]:
    names = ("log.min_append_interval", "log.min_local_append_interval", "log.feed_interval")
    return [
        ("/".join(map(str, values)), {name: f"{value}us" for name, value in zip(names, values)})
        for values in PACING_INTERVALS
    ]


def measure_pacing() -> None:
    for label, settings in list_pacing_settings():
        print_load_curve(label, settings)


def measure_one_shard_pacing() -> None:
    """Unpipelined writes, at a fixed rate and then in a closed loop."""
    for label, settings in list_pacing_settings():
        with start_keelkv(settings=settings) as server:
            options: dict[str, object] = {
                "keys": 10_000,
                "connections": 1000,
                "threads": 2,
                **WRITES,
            }
            runs = measure_rates(server, duration=SECONDS, rate="20000,0", **options)
        for run in runs:
            rate = run["operations_per_second"]
            print(
                f"{label} {rate / 1000:.0f}k/s: w {format_latency(run['write'])}"
                f" CPU {1e6 * run['server_cores'] / rate:.1f} us/write",
                flush=True,
            )


def print_fault(label: str, server: Server, inject_fault: Callable[[], object]) -> None:
    options = {"players": PLAYER_COUNT, "rate": RATES[0], "duration": 1000, "timeout": 2}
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
    "pacing": measure_pacing,
    "one-shard-pacing": measure_one_shard_pacing,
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
