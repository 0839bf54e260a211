"""Measures the longest wait of a router's clients under each fault, and the router's CPU time.

usage: PYTHONPATH=tests:bench python3 bench/router_faults.py [--rate N] [--repeats N] [SCENARIO...]

The load is `keelkv bench` through a router in site a, whose endpoint is that of data-a1. Each site
has two data nodes. The scenario `cost` has no fault.
"""

import argparse
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

from harness import LocalCluster
from harness.bench import BenchProcess
from harness.metrics import read_metrics
from harness.paths import find_memory_directory
from harness.processes import read_cpu_seconds
from harness.router import RouterProcess, wait_for_active_node

FAULT_SECONDS = 2
COST_SECONDS = 5

Action = Callable[[LocalCluster], object]
# Each scenario has its fault and its repair.
FAULTS: dict[str, tuple[Action, Action]] = {
    "none": (lambda _: None, lambda _: None),
    "endpoint-crash": (lambda c: c.kill_nodes("data-a1"), lambda c: c.start_nodes("data-a1")),
    "endpoint-pause": (lambda c: c.pause_nodes("data-a1"), lambda c: c.resume_nodes("data-a1")),
    "endpoint-stop": (lambda c: c.terminate_node("data-a1"), lambda c: c.start_nodes("data-a1")),
    "endpoint-drain": (
        lambda c: c.run_cluster("drain", "--node", "data-a1"),
        lambda c: c.run_cluster("undrain", "--node", "data-a1"),
    ),
    "other-node-crash": (lambda c: c.kill_nodes("data-b1"), lambda c: c.start_nodes("data-b1")),
    "log-node-crash": (lambda c: c.kill_nodes("log-a1"), lambda c: c.start_nodes("log-a1")),
    "own-site-pause": (lambda c: c.pause_nodes("a"), lambda c: c.resume_nodes("a")),
    "own-site-isolation": (lambda c: c.isolate_site("a"), lambda c: c.heal_network()),
    "other-site-isolation": (lambda c: c.isolate_site("b"), lambda c: c.heal_network()),
}


def start_load(address: str, **options: object) -> BenchProcess:
    load = BenchProcess([address], players=20_000, duration=3600, **options)
    load.wait_until_measuring()
    return load


def get_longest_wait_ms(report: Any) -> float:
    return float(max(report[kind]["max_ms"] for kind in ("read", "write")))


@contextmanager
def start_router(cluster: LocalCluster, is_relayed: bool) -> Iterator[dict[str, Any]]:
    """A new router returns to data-a1 without a delay. Only the relayed one is inside site a."""
    if is_relayed:
        cluster.start_nodes("router-a")
        yield cluster.get_router("a")
        cluster.kill_nodes("router-a")
        return
    address, metrics_address = (f"127.0.0.1:{cluster.base_port + offset}" for offset in (998, 999))
    options = (address, "--metrics-address", metrics_address)
    with RouterProcess(
        cluster.directory / "router.log", cluster.get_endpoints(), *options
    ) as router:
        router.wait_for_endpoint()
        yield {"address": address, "metrics_address": metrics_address}


def measure_fault(cluster: LocalCluster, name: str, arguments: argparse.Namespace) -> None:
    inject, repair = FAULTS[name]
    reports = []
    for _ in range(arguments.repeats):
        cluster.wait_until_healthy()
        cluster.run_cluster("rebalance")
        with start_router(cluster, is_relayed=name != "own-site-isolation") as router:
            wait_for_active_node(router["metrics_address"], "data-a1")
            with closing(start_load(router["address"], rate=arguments.rate, pipeline=32)) as load:
                inject(cluster)
                time.sleep(FAULT_SECONDS)
                reports.append(load.finish()["measurements"][0])
        repair(cluster)
    waits = [get_longest_wait_ms(report) for report in reports]
    error_count = sum(report["errors"] + report["retries"] for report in reports)
    print(f"{name} | {statistics.median(waits):.0f} | {max(waits):.0f} | {error_count}", flush=True)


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
    parser.add_argument("scenarios", nargs="*", default=["cost", *FAULTS])
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=find_memory_directory()) as directory,
        LocalCluster(
            Path(directory) / "cluster",
            shard_count=12,
            up_arguments=["--data-nodes", 2],
        ) as cluster,
    ):
        print("scenario | longest wait (ms): median | maximum | errors")
        for name in arguments.scenarios:
            if name == "cost":
                with start_router(cluster, is_relayed=True) as router:
                    measure_cost(router)
            else:
                measure_fault(cluster, name, arguments)


if __name__ == "__main__":
    main()
