"""Measures latency, throughput and memory of one shard."""

import subprocess
import time
from contextlib import AbstractContextManager
from functools import partial
from statistics import median
from typing import Any

from comparison.experiment import Experiment, Settings
from comparison.measuring import load_data, measure, measure_floor
from comparison.results import Results, Target
from comparison.servers import (
    GENERATOR_CORES,
    Server,
    make_taskset_prefix,
    start_durable_valkey,
    start_echo_server,
    start_keelkv,
    start_valkey,
)
from harness import Connection, find_tool
from harness.processes import read_cpu_seconds, read_resident_bytes

LARGE_ITEM_COUNT = 5_000_000
UNIFORM_STRINGS: dict[str, Any] = {"workload": "strings", "skew": 0}
PIPELINED = {"connections": 200, "pipeline": 64}


def start_server(name: str, core_count: int = 1) -> AbstractContextManager[Server]:
    if name == "KeelKV":
        return start_keelkv(worker_count=core_count)
    if name == "Valkey":
        return start_valkey(server_arguments=("--io-threads", core_count))
    return start_durable_valkey(core_count) if name == "durable Valkey" else start_echo_server()


def measure_single_write(name: str, settings: Settings, results: Results) -> None:
    metric = "Write p50, one connection (ms)"
    with start_server(name) as server:
        options = {"keys": 1000, "write_fraction": 1, "connections": 1, **UNIFORM_STRINGS}
        run = measure(server, duration=settings.seconds, **options)
        results.add_value(metric, name, run["write"]["p50_ms"])
        results.add_value(metric, "floor", measure_floor(server, settings.seconds)["p50_ms"])


def get_write_metrics(core_count: int) -> list[str]:
    metrics = (
        "Writes/s, 1,000 unpipelined connections",
        "The same per CPU-second of all processes",
        "Their p99 (ms)",
    )
    return [metric if core_count == 1 else f"{metric}, {core_count} cores" for metric in metrics]


def measure_unpipelined_writes(
    core_count: int, name: str, settings: Settings, results: Results
) -> None:
    with start_server(name, core_count) as server:
        options = {"keys": 100_000, "write_fraction": 1, "connections": 1000, **UNIFORM_STRINGS}
        run = measure(server, duration=settings.seconds, **options)
    # Valkey answers the last WAITAOF of a run a second late, so the last interval is left out.
    samples = run["timeline"][: settings.seconds]
    seconds = sum(sample["seconds"] for sample in samples)
    rate = sum(sample["writes"] for sample in samples) / seconds
    cpu_seconds = run["server_cores"] * run["seconds"]
    p99_ms = median(sample["write_p99_ms"] for sample in samples)
    values = (rate, run["write"]["count"] / cpu_seconds, p99_ms)
    for metric, value in zip(get_write_metrics(core_count), values):
        results.add_value(metric, name, value)


def make_unpipelined_write_experiment(core_count: int) -> Experiment:
    rate_metric, efficiency_metric, latency_metric = get_write_metrics(core_count)
    return Experiment(
        partial(measure_unpipelined_writes, core_count),
        ["durable Valkey"],
        [
            Target(rate_metric, "durable Valkey", ">=", 4),
            Target(efficiency_metric, "durable Valkey", ">=", 2),
            Target(latency_metric, "durable Valkey"),
        ],
    )


def measure_writes_then_reads(
    name: str, settings: Settings, results: Results, metrics: tuple[str, str], workload: str
) -> None:
    with start_server(name) as server:
        item_count = settings.scale_count(LARGE_ITEM_COUNT)
        options = load_data(server, workload=workload, keys=item_count, skew=0, **PIPELINED)
        for metric, write_fraction in zip(metrics, (1, 0)):
            run = measure(
                server,
                duration=settings.seconds,
                write_fraction=write_fraction,
                no_audit=True,
                **options,
            )
            results.add_value(metric, name, run["operations_per_second"])


STRING_METRICS = ("SET/s, pipelined, 5 M keys", "GET/s, pipelined, 5 M keys")
LEADERBOARD_METRICS = ("ZADD/s, pipelined, 5 M members", "ZREVRANK/s, pipelined, 5 M members")


def measure_pipelined_strings(name: str, settings: Settings, results: Results) -> None:
    measure_writes_then_reads(name, settings, results, STRING_METRICS, "strings")


def measure_leaderboard(name: str, settings: Settings, results: Results) -> None:
    measure_writes_then_reads(name, settings, results, LEADERBOARD_METRICS, "leaderboard")


def run_valkey_benchmark(server: Server, *arguments: object) -> None:
    """This is used where `keelkv bench` would reject the echo server's answers."""
    port = server.addresses[0].rpartition(":")[2]
    command = [*make_taskset_prefix(GENERATOR_CORES), find_tool("valkey-benchmark"), "-p", port]
    command += ["-r", 100_000, "-d", 100, "-c", 200, "--threads", len(GENERATOR_CORES), *arguments]
    subprocess.run([str(part) for part in command], check=True, capture_output=True)


def measure_unpipelined_reads(name: str, settings: Settings, results: Results) -> None:
    request_count = 100_000 * settings.seconds
    with start_server(name) as server:
        if name != "echo server":
            run_valkey_benchmark(server, "-t", "set", "-n", 1_000_000, "-P", 64)
        start_cpu_seconds = read_cpu_seconds(server.pids[0])
        run_valkey_benchmark(server, "-t", "get", "-n", request_count)
        cpu_seconds = read_cpu_seconds(server.pids[0]) - start_cpu_seconds
    results.add_value("Unpipelined GETs per CPU-second", name, request_count / cpu_seconds)


def measure_hot_shard(name: str, settings: Settings, results: Results) -> None:
    with start_server(name, core_count=4) as server:
        options = {"keys": 100_000, "write_fraction": 0, "connections": 1000, **UNIFORM_STRINGS}
        run = measure(server, duration=settings.seconds, **options)
    results.add_value(
        "Unpipelined GET/s, one shard, four cores", name, run["operations_per_second"]
    )


def load_hashes(server: Server, hash_count: int) -> None:
    fields = [part for index in range(20) for part in (f"field{index:03}", f"value-{index:04}")]
    with Connection(server.addresses[0]) as connection:
        for start in range(0, hash_count, 500):
            keys = (f"hash:{index:011}" for index in range(start, min(start + 500, hash_count)))
            replies = connection.execute_pipeline([("HSET", key, *fields) for key in keys])
            assert set(replies) == {20}, replies


# By metric: the limit in bytes, the item count, and the options that load the items.
MEMORY_ITEMS: dict[str, tuple[int, int, dict[str, Any] | None]] = {
    "RAM per string (B)": (142, LARGE_ITEM_COUNT, {"workload": "strings"}),
    "RAM per string with a TTL (B)": (155, LARGE_ITEM_COUNT, {"workload": "strings", "ttl": True}),
    "RAM per hash of 20 fields (B)": (436, 500_000, None),
    "RAM per sorted-set member (B)": (44, LARGE_ITEM_COUNT, {"workload": "leaderboard"}),
}


def measure_memory(name: str, settings: Settings, results: Results) -> None:
    """Measures the growth of the primary's resident set, so fragmentation and buffers count."""
    for metric, (_, full_count, options) in MEMORY_ITEMS.items():
        item_count = settings.scale_count(full_count)
        with start_server(name) as server:
            start_bytes = read_resident_bytes(server.pids[0])
            if options is None:
                load_hashes(server, item_count)
            else:
                load_data(server, keys=item_count, threads=1, **options)
            # Incremental rehashing frees the old tables in the background.
            time.sleep(settings.seconds / 2)
            growth_bytes = read_resident_bytes(server.pids[0]) - start_bytes
        results.add_value(metric, name, growth_bytes / item_count)


def measure_hot_key_reads(name: str, settings: Settings, results: Results) -> None:
    with start_server(name) as server:
        options = {"players": 64, "leaderboards": 1, "threads": 1, "write_fraction": 0.5}
        run = measure(server, rate=20_000, duration=settings.seconds, **options)
    results.add_value("Read p99 of keys being written (ms)", name, run["hot_read"]["p99_ms"])


EXPERIMENTS = {
    "single-write": Experiment(
        measure_single_write,
        [],
        [
            Target("Write p50, one connection (ms)", "floor", "<=", factor=1, offset=0.2),
        ],
    ),
    "unpipelined-writes": make_unpipelined_write_experiment(core_count=1),
    "unpipelined-writes-four-cores": make_unpipelined_write_experiment(core_count=4),
    "pipelined-strings": Experiment(
        measure_pipelined_strings,
        ["Valkey"],
        [Target(metric, "Valkey", ">=", 2) for metric in STRING_METRICS],
    ),
    "unpipelined-reads": Experiment(
        measure_unpipelined_reads,
        ["echo server", "Valkey"],
        [
            Target("Unpipelined GETs per CPU-second", "echo server", ">=", 0.85),
            Target("Unpipelined GETs per CPU-second", "Valkey"),
        ],
    ),
    "hot-shard": Experiment(
        measure_hot_shard,
        ["Valkey"],
        [Target("Unpipelined GET/s, one shard, four cores", "Valkey", ">=", 1.4)],
    ),
    "leaderboard": Experiment(
        measure_leaderboard,
        ["Valkey"],
        [Target(metric, "Valkey", ">=", 3) for metric in LEADERBOARD_METRICS],
    ),
    "memory": Experiment(
        measure_memory,
        ["Valkey"],
        [
            Target(metric, "Valkey", "<=", offset=limit)
            for metric, (limit, _, _) in MEMORY_ITEMS.items()
        ],
    ),
    "hot-key": Experiment(
        measure_hot_key_reads,
        ["Valkey"],
        [Target("Read p99 of keys being written (ms)", "Valkey", "<=", offset=1)],
    ),
}
