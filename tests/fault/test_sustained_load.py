"""Disk and memory use stay flat while the log grows at ten times the game's mean rate."""

import os
import time
from pathlib import Path

import pytest

from harness import BenchProcess
from harness.processes import read_resident_bytes

DURATION_S = int(os.environ.get("KEELKV_SOAK_SECONDS", 1800))
LOG_BYTES_PER_HOUR = 500e9
VALUE_BYTES = 2000
KEY_COUNT = 500_000
MAX_GROWTH_FACTOR = 1.25


def measure_directory_bytes(directory):
    total = 0
    for path in Path(directory).iterdir():
        try:
            total += path.stat().st_size
        except FileNotFoundError:
            pass
    return total


def measure_usage(nodes):
    """Returns the bytes of memory of all nodes, and of disk of all log nodes."""
    directories = [node["directory"] for node in nodes if node["role"] == "log"]
    return {
        "memory": sum(read_resident_bytes(node["pid"]) for node in nodes),
        "disk": sum(map(measure_directory_bytes, directories)),
    }


@pytest.mark.soak
def test_usage_stays_flat_at_500_gb_of_log_per_hour(start_cluster):
    cluster = start_cluster(shard_count=8, worker_count=4)
    nodes = cluster.get_status()["nodes"]
    data = {"workload": "strings", "keys": KEY_COUNT, "value_bytes": VALUE_BYTES, "skew": 0}
    load = {"rate": LOG_BYTES_PER_HOUR / 3600 / VALUE_BYTES, "write_fraction": 1, "pipeline": 64}
    samples = []
    with BenchProcess(cluster.seed_addresses, duration=DURATION_S, **data, **load) as bench:
        bench.wait_until_measuring()
        end_time = time.monotonic() + DURATION_S
        while time.monotonic() < end_time:
            samples.append(measure_usage(nodes))
            time.sleep(1)
        (run,) = bench.wait_for_report()["measurements"]
    print(f"{run['operations_per_second'] * VALUE_BYTES * 3600 / 1e9:.0f} GB/h of values")
    print(f"{run['errors']} errors; write latency: {run['write']}")
    quarter = len(samples) // 4
    for resource in ("memory", "disk"):
        peaks = [
            max(sample[resource] for sample in samples[index * quarter : (index + 1) * quarter])
            for index in range(4)
        ]
        print(f"peak {resource} in each quarter of the run, MiB:", [peak >> 20 for peak in peaks])
        assert peaks[3] <= MAX_GROWTH_FACTOR * peaks[1]
