#!/usr/bin/python3
"""Measures the data node with each event loop setting. Prints one line for each measurement.

usage: PYTHONPATH=tests:bench python3 bench/event_loop.py [--seconds N] [SCENARIO...]
"""

import argparse
from dataclasses import dataclass
from typing import Any

from comparison.measuring import load_data, measure
from comparison.pinning import list_threads, start_pinned_keelkv
from comparison.servers import Server, start_keelkv
from harness.processes import read_cpu_seconds

VARIANTS: dict[str, dict[str, object]] = {
    "epoll": {"cluster.io_backend": "epoll"},
    "uring": {"cluster.io_backend": "io_uring"},
    "poll50": {"server.busy_poll": "50us"},
    "poll3000": {"server.busy_poll": "3ms"},
    "poll500": {"server.busy_poll": "500us"},
    "pinned": {},
    "unspread": {"server.spread_connections": "false"},
}
STRINGS: dict[str, Any] = {"workload": "strings", "skew": 0, "keys": 100_000}


@dataclass
class Scenario:
    variants: list[str]
    bench_options: dict[str, Any]
    shard_count: int = 1
    worker_count: int = 1


SCENARIOS = {
    "single": Scenario(
        ["epoll", "uring", "poll50", "poll3000"],
        {**STRINGS, "connections": 1, "threads": 1, "pipeline": 1, "write_fraction": 0.5},
    ),
    "reads": Scenario(["epoll", "uring"], {**STRINGS, "connections": 200, "write_fraction": 0}),
    "writes": Scenario(["epoll", "uring"], {**STRINGS, "connections": 1000, "write_fraction": 1}),
    "hot": Scenario(
        ["unspread", "epoll", "uring"],
        {**STRINGS, "connections": 1000, "write_fraction": 0},
        worker_count=4,
    ),
    "game": Scenario(
        ["epoll", "uring", "poll50", "pinned"],
        {"players": 200_000, "connections": 2048, "pipeline": 16, "rate": 300_000},
        shard_count=64,
        worker_count=4,
    ),
    "peak": Scenario(
        ["epoll", "pinned", "poll50", "poll500", "unspread"],
        {
            **{"players": 500_000, "connections": 512, "pipeline": 256},
            **{"arrival_interval": 0.00025, "rate": 900_000},
        },
        shard_count=64,
        worker_count=5,
    ),
}


def read_run_queue_seconds(server: Server) -> float:
    """Returns how long the servers' threads have waited for a core."""
    statistics = [(thread / "schedstat").read_text() for thread in list_threads(server.pids)]
    return sum(int(line.split()[1]) for line in statistics) / 1e9


def measure_variant(scenario: Scenario, variant: str, seconds: int) -> str:
    settings = VARIANTS[variant]
    start_server = start_pinned_keelkv if variant == "pinned" else start_keelkv
    with start_server(scenario.shard_count, scenario.worker_count, settings=settings) as server:
        options = load_data(server, **scenario.bench_options)
        start_queue_seconds = read_run_queue_seconds(server)
        start_cpu_seconds = read_cpu_seconds(server.pids[0])
        run = measure(server, duration=seconds, no_audit=True, **options)
        # The benchmark warms up for one second.
        primary_cores = (read_cpu_seconds(server.pids[0]) - start_cpu_seconds) / (seconds + 1)
        queued_thread_count = (read_run_queue_seconds(server) - start_queue_seconds) / (seconds + 1)
    latencies = [
        f"{kind} {run[kind]['p50_ms']:.3f}/{run[kind]['p99_ms']:.3f} ms"
        for kind in ("read", "write")
        if run[kind]["count"]
    ]
    return (
        f"{run['operations_per_second']:.0f}/s, cores {primary_cores:.2f} of "
        f"{run['server_cores']:.2f}, queued {queued_thread_count:.2f}, "
        f"p50/p99 {', '.join(latencies)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS))
    arguments = parser.parse_args()
    for name in arguments.scenarios:
        for variant in SCENARIOS[name].variants:
            result = measure_variant(SCENARIOS[name], variant, arguments.seconds)
            print(f"{name} {variant}: {result}", flush=True)


if __name__ == "__main__":
    main()
