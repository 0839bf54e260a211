"""Measures the game workload on 64 shards: latency against load, and the loss of a site."""

import os
import signal
import time
from contextlib import AbstractContextManager
from typing import Any

from comparison.experiment import Experiment, Settings
from comparison.measuring import measure_floor, measure_rates, start_bench
from comparison.pinning import start_pinned_keelkv
from comparison.results import Results, Target
from comparison.servers import NO_AUTOMATIC_SNAPSHOTS, Server, start_keelkv, start_valkey

SHARD_COUNT = 64
PLAYER_COUNT = 4_000_000
PEAK_RATE = 1_800_000
LOAD_FRACTIONS = (1 / 18, 1 / 6, 1 / 3, 1 / 2, 3 / 4, 1)
# Pipelining clients: each thread sends what has arrived every 250 microseconds.
CLIENT_OPTIONS = {"connections": 512, "pipeline": 256, "arrival_interval": 0.00025}
# Valkey's failover time at a node timeout that is as low as it tolerates under load.
VALKEY_NODE_TIMEOUT_MS = 500
TIMELINE_INTERVAL_S = 0.05

LOAD_CURVE = "Latency against load"
FAILOVER_TIMELINE = "Writes/s around a failover"


def start_game_keelkv(settings: Settings) -> AbstractContextManager[Server]:
    # Loading would otherwise start a snapshot of every shard at once.
    cluster_settings = NO_AUTOMATIC_SNAPSHOTS | settings.cluster_settings
    if settings.should_pin_threads:
        return start_pinned_keelkv(SHARD_COUNT, settings.worker_count, settings=cluster_settings)
    return start_keelkv(SHARD_COUNT, settings.worker_count, settings=cluster_settings)


def summarize_step(run: Any) -> dict[str, float]:
    return {
        "rate": run["operations_per_second"],
        "write_p50_ms": run["write"]["p50_ms"],
        "write_p99_ms": run["write"]["p99_ms"],
        "write_p999_ms": run["write"]["p999_ms"],
        "write_max_ms": run["write"]["max_ms"],
        "read_p99_ms": run["read"]["p99_ms"],
        "clean_read_p99_ms": run["clean_read"]["p99_ms"],
        "generator_lag_p99_ms": run["generator_lag"]["p99_ms"],
        "server_cores": run["server_cores"],
        "errors": run["errors"],
    }


# By metric: its field in the step at the full peak.
PEAK_METRICS = {
    "Write p99 at the peak (ms)": "write_p99_ms",
    "Read p99 at the peak (ms)": "read_p99_ms",
    "Clean read p99 at the peak (ms)": "clean_read_p99_ms",
    "Operations/s at the peak": "rate",
    "Write p50 at the peak (ms)": "write_p50_ms",
    "Write p99.9 at the peak (ms)": "write_p999_ms",
    "Write maximum at the peak (ms)": "write_max_ms",
    "Generator lag p99 at the peak (ms)": "generator_lag_p99_ms",
    "Server cores at the peak": "server_cores",
    "Errors at the peak": "errors",
}


def add_limit_results(results: Results, steps: list[dict[str, float]], floor_ms: float) -> None:
    for metric in ("Write p99 at the peak (ms)", "Read p99 at the peak (ms)"):
        results.add_value(metric, "floor", floor_ms)
    steps_in_limit = [
        step
        for step in steps
        if max(step["write_p99_ms"], step["read_p99_ms"]) <= floor_ms + 1 and not step["errors"]
    ]
    best = max(steps_in_limit, key=lambda step: step["rate"], default=None)
    results.add_value(
        "Operations/s within the latency limit", "KeelKV", best["rate"] if best else 0
    )
    per_core = best["rate"] / best["server_cores"] if best else 0
    results.add_value("The same per server core", "KeelKV", per_core)


def measure_load_curve(name: str, settings: Settings, results: Results) -> None:
    rates = [settings.scale_count(round(PEAK_RATE * fraction)) for fraction in LOAD_FRACTIONS]
    with start_game_keelkv(settings) if name == "KeelKV" else start_valkey(SHARD_COUNT) as server:
        floor = measure_floor(server, settings.seconds) if name == "KeelKV" else None
        runs = measure_rates(
            server,
            players=settings.scale_count(PLAYER_COUNT),
            rate=",".join(map(str, rates)),
            duration=settings.seconds,
            **CLIENT_OPTIONS,
        )
    steps = [summarize_step(run) for run in runs]
    results.add_value(LOAD_CURVE, name, steps)
    for metric, field in PEAK_METRICS.items():
        results.add_value(metric, name, steps[-1][field])
    if floor:
        add_limit_results(results, steps, floor["p99_ms"])


def silence_site(server: Server, name: str) -> None:
    """Freezes a third of the primaries, so that clients hear nothing from them either."""
    if name == "KeelKV":
        server.cluster.pause_nodes("a")
    else:
        for pid in server.pids[: SHARD_COUNT // 3]:
            os.kill(pid, signal.SIGSTOP)


def start_failover_load(server: Server, settings: Settings) -> Any:
    bench = start_bench(
        server,
        players=settings.scale_count(PLAYER_COUNT // 4),
        rate=settings.scale_count(PEAK_RATE),
        duration=1000,
        timeout=2,
        report_interval=TIMELINE_INTERVAL_S,
        **CLIENT_OPTIONS,
    )
    bench.wait_until_measuring()
    time.sleep(2)
    return bench


def measure_silent_site(name: str, settings: Settings, results: Results) -> None:
    valkey_arguments = ("--cluster-node-timeout", VALKEY_NODE_TIMEOUT_MS)
    is_keelkv = name == "KeelKV"
    with start_game_keelkv(settings) if is_keelkv else start_valkey(
        SHARD_COUNT, 1, valkey_arguments
    ) as server:
        with start_failover_load(server, settings) as bench:
            fault_unix_s = time.time()
            silence_site(server, name)
            time.sleep(4)
            report = bench.finish(check=is_keelkv)
    (run,) = report["measurements"]
    results.add_value("Write outage, silent site (ms)", name, run["longest_write_gap_ms"])
    results.add_value("Values lost or wrong afterwards", name, report["audit"]["wrong_answers"])
    timeline = [
        (sample["end_unix_ms"] / 1000 - fault_unix_s, sample["writes"] / sample["seconds"])
        for sample in run["timeline"][:-1]
    ]
    results.add_value(FAILOVER_TIMELINE, name, timeline)


def measure_handover(name: str, settings: Settings, results: Results) -> None:
    with start_game_keelkv(settings) as server, start_failover_load(server, settings) as bench:
        server.cluster.terminate_node("data-a1")
        time.sleep(1)
        (run,) = bench.finish()["measurements"]
    results.add_value("Write outage, planned handover (ms)", name, run["longest_write_gap_ms"])


EXPERIMENTS = {
    "peak": Experiment(
        measure_load_curve,
        ["Valkey"],
        [
            Target("Write p99 at the peak (ms)", "floor", "<=", factor=1, offset=1),
            Target("Read p99 at the peak (ms)", "floor", "<=", factor=1, offset=1),
            Target("Clean read p99 at the peak (ms)", "Valkey", "<=", offset=1),
            *(Target(metric, "Valkey") for metric in list(PEAK_METRICS)[3:]),
            Target("Operations/s within the latency limit"),
            Target("The same per server core"),
        ],
    ),
    "silent-site": Experiment(
        measure_silent_site,
        ["Valkey"],
        [
            Target("Write outage, silent site (ms)", "Valkey", "<=", offset=500),
            Target("Values lost or wrong afterwards", "Valkey"),
        ],
    ),
    "handover": Experiment(
        measure_handover,
        [],
        [Target("Write outage, planned handover (ms)", None, "<=", offset=50)],
    ),
}
