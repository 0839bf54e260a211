"""Measures the longest wait of a router's clients under each fault, and the router's CPU time.

usage: PYTHONPATH=tests:bench python3 bench/router_faults.py [OPTION...] [SCENARIO...]

The load is `keelkv bench` through a router in site a, whose endpoint is that of data-a1. Each site
has two data nodes. The scenario `cost` has no fault. With --glide, a GLIDE client with default
settings increments counters beside that load, and the last column counts the runs in which it gets
an error. It needs the packages of the client tests.
"""

import argparse
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from harness import LocalCluster
from harness.bench import BenchProcess
from harness.metrics import read_metrics
from harness.paths import find_memory_directory
from harness.processes import read_cpu_seconds
from harness.router import RouterProcess, wait_for_active_node
from harness.stock_clients import COUNTER_KEYS, UNLIMITED, CounterClient

FAULT_SECONDS = 2
COST_SECONDS = 5
GLIDE_KEYS = COUNTER_KEYS[:12]

FAULTS: dict[str, Callable[[LocalCluster], object]] = {
    "none": lambda _: None,
    "endpoint-crash": lambda cluster: cluster.kill_nodes("data-a1"),
    "endpoint-pause": lambda cluster: cluster.pause_nodes("data-a1"),
    "endpoint-stop": lambda cluster: cluster.terminate_node("data-a1"),
    "endpoint-drain": lambda cluster: cluster.run_cluster("drain", "--node", "data-a1"),
    "other-node-crash": lambda cluster: cluster.kill_nodes("data-b1"),
    "log-node-crash": lambda cluster: cluster.kill_nodes("log-a1"),
    "own-site-pause": lambda cluster: cluster.pause_nodes("a"),
    "own-site-isolation": lambda cluster: cluster.isolate_site("a"),
    "other-site-isolation": lambda cluster: cluster.isolate_site("b"),
}


def start_load(address: str, **options: object) -> BenchProcess:
    load = BenchProcess([address], players=20_000, duration=3600, **options)
    load.wait_until_measuring()
    return load


def get_longest_wait_ms(report: Any) -> float:
    return float(max(report[kind]["max_ms"] for kind in ("read", "write")))


@contextmanager
def start_cluster(is_router_in_site: bool) -> Iterator[tuple[LocalCluster, dict[str, Any]]]:
    """Yields a new cluster, because earlier faults delay its handovers, and its router."""
    with ExitStack() as cleanup:
        directory = Path(
            cleanup.enter_context(tempfile.TemporaryDirectory(dir=find_memory_directory()))
        )
        cluster = cleanup.enter_context(
            LocalCluster(directory / "cluster", shard_count=12, up_arguments=["--data-nodes", 2])
        )
        cluster.wait_until_healthy()
        router = cluster.get_router("a")
        if is_router_in_site:
            cluster.start_nodes("router-a")
            router = cluster.get_router("a")
        else:
            options = (router["address"], "--metrics-address", router["metrics_address"])
            process = RouterProcess(directory / "router.log", cluster.get_endpoints(), *options)
            cleanup.enter_context(process).wait_for_endpoint()
        wait_for_active_node(router["metrics_address"], "data-a1")
        yield cluster, router


def count_glide_errors(address: str, action: Callable[[], None]) -> int:
    with closing(CounterClient("glide", "default", [address], GLIDE_KEYS)) as client:
        client.set_limit(UNLIMITED)
        client.wait_for_progress()
        initial_count = sum(counter["failed"] for counter in client.counters)
        action()
        client.finish_increments()
        return int(sum(counter["failed"] for counter in client.counters) - initial_count)


def run_fault(name: str, cluster: LocalCluster, delay_seconds: float) -> None:
    time.sleep(delay_seconds)
    FAULTS[name](cluster)
    time.sleep(FAULT_SECONDS)


def measure_fault(name: str, arguments: argparse.Namespace) -> None:
    reports = []
    failed_glide_run_count = 0
    for _ in range(arguments.repeats):
        with (
            start_cluster(is_router_in_site=name != "own-site-isolation") as (cluster, router),
            closing(start_load(router["address"], rate=arguments.rate, pipeline=32)) as load,
        ):
            action = partial(run_fault, name, cluster, arguments.delay)
            if arguments.glide:
                failed_glide_run_count += count_glide_errors(router["address"], action) > 0
            else:
                action()
            reports.append(load.finish()["measurements"][0])
    waits = [get_longest_wait_ms(report) for report in reports]
    error_count = sum(report["errors"] + report["retries"] for report in reports)
    row = f"{name} | {statistics.median(waits):.0f} | {max(waits):.0f} | {error_count}"
    print(row + (f" | {failed_glide_run_count}" if arguments.glide else ""), flush=True)


def measure_cost(router: dict[str, Any]) -> None:
    def read_totals() -> tuple[float, float]:
        metrics = read_metrics(router["metrics_address"])
        return read_cpu_seconds(router["pid"]), metrics["keelkv_router_requests_total"]

    for connection_count, pipeline_depth in ((16, 128), (1000, 1), (1, 1)):
        options = {"connections": connection_count, "pipeline": pipeline_depth}
        with closing(start_load(router["address"], **options)) as load:
            start_seconds, start_count = read_totals()
            time.sleep(COST_SECONDS)
            end_seconds, end_count = read_totals()
            load.finish()
        request_count = end_count - start_count
        print(
            f"cost {options} | {request_count / COST_SECONDS:.0f} requests/s | "
            f"{1e6 * (end_seconds - start_seconds) / request_count:.2f} us of the router",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--delay", type=float, default=0, help="seconds of load before the fault")
    parser.add_argument("--glide", action="store_true")
    parser.add_argument("scenarios", nargs="*", default=["cost", *FAULTS])
    arguments = parser.parse_args()
    glide_column = " | runs with errors of GLIDE" if arguments.glide else ""
    print(f"scenario | longest wait (ms): median | maximum | errors{glide_column}")
    for name in arguments.scenarios:
        if name == "cost":
            with start_cluster(is_router_in_site=True) as (_, router):
                measure_cost(router)
        else:
            measure_fault(name, arguments)


if __name__ == "__main__":
    main()
