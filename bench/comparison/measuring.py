"""Runs the load generator while sampling the servers' CPU time."""

import json
import subprocess
import threading
import time
from bisect import bisect
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from comparison.servers import GENERATOR_CORES, TOOL_DIRECTORY, Server, make_taskset_prefix
from harness import BenchProcess
from harness.client_sites import get_relay_address
from harness.processes import read_cpu_seconds

SAMPLE_INTERVAL_S = 0.1


_last_cpu_seconds: dict[int, float] = {}


def sum_cpu_seconds(pids: list[int]) -> float:
    """A process that has exited counts with its last reading."""
    for pid in pids:
        with suppress(FileNotFoundError, ProcessLookupError):
            _last_cpu_seconds[pid] = read_cpu_seconds(pid)
    return sum(_last_cpu_seconds[pid] for pid in pids)


class CpuSampler:
    """Samples the CPU time that `read_seconds` returns, while the context is entered."""

    def __init__(self, read_seconds: Callable[[], float]) -> None:
        self._read_seconds = read_seconds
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
        return (
            self._interpolate(start_unix_s + seconds) - self._interpolate(start_unix_s)
        ) / seconds

    def _interpolate(self, unix_s: float) -> float:
        index = bisect(self._times, unix_s, 1, len(self._times) - 1)
        start_time, end_time = self._times[index - 1 : index + 1]
        start, end = self._cpu_seconds[index - 1 : index + 1]
        return start + (end - start) * (unix_s - start_time) / (end_time - start_time)

    def _take_samples(self) -> None:
        is_stopped = False
        while not is_stopped:
            is_stopped = self._is_stopped.wait(SAMPLE_INTERVAL_S)
            self._times.append(time.time())
            self._cpu_seconds.append(self._read_seconds())


def start_bench(server: Server, **options: Any) -> Any:
    options = {"threads": len(GENERATOR_CORES), **server.bench_options, **options}
    return BenchProcess(server.addresses, make_taskset_prefix(GENERATOR_CORES), **options)


def measure_rates(server: Server, **options: Any) -> list[Any]:
    """Returns the benchmark's measurements, each with the cores that the servers used."""
    sampler = CpuSampler(lambda: sum_cpu_seconds(server.pids))
    with sampler, start_bench(server, **options) as bench:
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
    command = [*make_taskset_prefix(GENERATOR_CORES), TOOL_DIRECTORY / "latency_floor"]
    command += ["--relay", get_relay_address(server.cluster)]
    command += ["--file", server.directory / "floor", "--seconds", str(seconds)]
    floor: dict[str, float] = json.loads(subprocess.check_output(command))
    return floor
