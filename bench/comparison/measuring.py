"""Runs the load generator while sampling the servers' CPU time."""

import json
import subprocess
import threading
import time
import tomllib
from typing import Any

import numpy

from comparison.servers import GENERATOR_CORES, TOOL_DIRECTORY, Server, make_taskset_prefix
from harness import BenchProcess
from harness.processes import read_cpu_seconds

SAMPLE_INTERVAL_S = 0.1


class CpuSampler:
    """Samples the total CPU time of `pids` between entering and leaving the context."""

    def __init__(self, pids: list[int]) -> None:
        self._pids = pids
        self._times: list[float] = []
        self._cpu_seconds: list[float] = []
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._take_samples)

    def __enter__(self) -> "CpuSampler":
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._is_stopped.set()
        self._thread.join()

    def compute_core_count(self, start_unix_s: float, seconds: float) -> float:
        period = [start_unix_s, start_unix_s + seconds]
        start, end = numpy.interp(period, self._times, self._cpu_seconds)
        return float(end - start) / seconds

    def _take_samples(self) -> None:
        is_stopped = False
        while not is_stopped:
            is_stopped = self._is_stopped.wait(SAMPLE_INTERVAL_S)
            self._times.append(time.time())
            self._cpu_seconds.append(sum(map(read_cpu_seconds, self._pids)))


def start_bench(server: Server, **options: Any) -> Any:
    options = {"threads": len(GENERATOR_CORES), **server.bench_options, **options}
    return BenchProcess(server.addresses, make_taskset_prefix(GENERATOR_CORES), **options)


def measure_rates(server: Server, **options: Any) -> list[Any]:
    """Returns the benchmark's measurements, each with the cores that the servers used."""
    with CpuSampler(server.pids) as sampler, start_bench(server, **options) as bench:
        measurements: list[Any] = bench.wait_for_report()["measurements"]
    for measurement in measurements:
        measurement["server_cores"] = sampler.compute_core_count(
            measurement["start_unix_ms"] / 1000, measurement["seconds"]
        )
    return measurements


def measure(server: Server, **options: Any) -> Any:
    return measure_rates(server, **options)[0]


def load_data(server: Server, **options: Any) -> dict[str, Any]:
    """Loads a dataset, and returns the options that make later runs use it."""
    options = {"seed": time.time_ns() % 2**24, "state": server.directory / "state", **options}
    measure_rates(server, duration=0, no_audit=True, **options)
    return options


def measure_floor(server: Server, seconds: int) -> dict[str, float]:
    """Returns p50_ms and p99_ms of one round trip through the cluster's relay and one sync."""
    (configuration_path,) = server.cluster.directory.glob("*.toml")
    relay_address = tomllib.loads(configuration_path.read_text())["cluster"]["relay_address"]
    command = [TOOL_DIRECTORY / "latency_floor", "--relay", relay_address]
    command += ["--file", server.directory / "floor", "--seconds", str(seconds)]
    floor: dict[str, float] = json.loads(subprocess.check_output(command))
    return floor
