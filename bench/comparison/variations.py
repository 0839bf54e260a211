"""Workloads that nothing was tuned for, and the cost of TLS."""

from typing import Any

from comparison.experiment import Experiment, Settings
from comparison.measuring import measure
from comparison.results import Results, Target
from comparison.servers import start_keelkv
from comparison.single_shard import PIPELINED, start_server

LARGE_VALUES = {"workload": "strings", "keys": 10_000, "value_bytes": 65_536, "skew": 0}
WORKLOADS: dict[str, dict[str, Any]] = {
    "Game operations/s, one shard, pipelined": PIPELINED,
    "The same with one write per read": {"write_fraction": 0.5, **PIPELINED},
    "Operations/s on 64 KiB strings": {"connections": 200, **LARGE_VALUES},
}
TLS_METRIC = "Unpipelined game operations per CPU-second, with TLS"


def measure_workloads(name: str, settings: Settings, results: Results) -> None:
    for metric, options in WORKLOADS.items():
        with start_server(name) as server:
            run = measure(server, duration=settings.seconds, **options)
        results.add_value(metric, name, run["operations_per_second"])


def measure_tls(name: str, settings: Settings, results: Results) -> None:
    """The server named KeelKV uses TLS for clients and between nodes."""
    with start_keelkv(uses_tls=name == "KeelKV") as server:
        # The warm-up covers the handshakes.
        run = measure(server, connections=500, warmup=4, duration=settings.seconds)
    results.add_value(TLS_METRIC, name, run["operations_per_second"] / run["server_cores"])


EXPERIMENTS = {
    "workloads": Experiment(
        measure_workloads, ["Valkey"], [Target(metric, "Valkey") for metric in WORKLOADS]
    ),
    "TLS": Experiment(measure_tls, ["without TLS"], [Target(TLS_METRIC, "without TLS")]),
}
