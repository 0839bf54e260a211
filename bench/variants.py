"""Measures variants of a local cluster in turn, and prints one row for each.

usage: PYTHONPATH=tests:bench python3 bench/variants.py [OPTIONS] LABEL:SCENARIO[,KEY=VALUE...]

    --seconds N   the duration of each measurement
    --stages      adds the stages of requests, the phases of the workers and the threads' times
    --timeline    adds the write p99 of each second, which tells an episode from a steady tail

A KEY is a setting of the configuration file, such as log.read_mode, or one of these:

    server        the path of a keelkv executable, or "valkey"
    generator     the executable whose `bench` applies the load
    relay         the executable whose `relay` delays the traffic between sites
    clients       puts a third of the clients in each site, behind the relay, and gives them
                  "direct" or "site" addresses, their site's "cluster" or "standalone" endpoints,
                  or its "router" to the cluster endpoints; adds the traffic between sites
    routers       the routers in each site, for clients of that kind
    sites         the sites that have clients, such as "ac"
    delay         the delay between sites in each direction, in milliseconds
    delay.SITE    a further delay of that site's nodes, in milliseconds
    tls           "true" encrypts the traffic of clients and between nodes
    shards        the number of shards
    data_nodes    the data nodes in each site
    workers       the workers of each data node; the default is that of `keelkv local up`
    fault         what happens halfway: crash, silence (of a site), handover, delay, throttle
                  or none; adds a line with the write outage and the number of elections
    disturbances  what else happens, joined by "+": expiry, reconnects, snapshots or disk (another
                  program's writes); adds a line that compares with a run without them
    bench.OPTION  an option of `keelkv bench`; a flag has an empty value
    side.OPTION   an option of a second `keelkv bench`, whose latency is not reported
    side.sites    the sites whose cluster endpoints that second generator uses
    env.NAME      an environment variable of the nodes and the relay

For example: default:peak quorum:peak,log.read_mode=quorum small:density,bench.rate=50000
"""

import argparse
import os
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from comparison.disturbances import DISTURBANCES, repeat_in_background
from comparison.faults import FAULT_HEADER, format_fault, inject_fault
from comparison.local_reads import LOCAL_READ_HEADER, format_local_reads
from comparison.measuring import (
    CpuSampler,
    load_data,
    measure,
    measure_floor,
    start_bench,
    sum_cpu_seconds,
)
from comparison.routers import start_further_routers
from comparison.servers import Server, run_process, start_keelkv, start_valkey
from comparison.site_traffic import measure_site_traffic
from comparison.stages import STAGE_HEADER, format_stages, scrape_nodes
from comparison.thread_times import THREAD_HEADER, format_thread_times, sample_threads
from comparison.timeline import get_write_p99_ms
from harness import ENDPOINT_KINDS, KEELKV, LocalCluster, wait_until
from harness.client_sites import make_bench_endpoint_options, make_bench_site_options
from harness.processes import is_process_running, read_resident_bytes

STRINGS = "bench.workload=strings,bench.skew=0"
ONE_WORKER = "shards=1,workers=1"
PIPELINED = f"{ONE_WORKER},bench.keys=5000000,bench.connections=200,bench.pipeline=64"
SCENARIOS = {
    "peak": "shards=64,bench.players=1000000,bench.rate=1800000,bench.connections=512,"
    "bench.pipeline=256,bench.arrival_interval=0.00025",
    "density": "shards=6,bench.players=500000,bench.rate=168000,bench.connections=3600,"
    "bench.pipeline=1",
    "single": f"{ONE_WORKER},{STRINGS},bench.keys=100000,bench.connections=1,bench.threads=1,"
    "bench.pipeline=1,bench.write_fraction=0.5",
    "writes": f"shards=1,workers=4,{STRINGS},bench.keys=100000,bench.connections=1000,"
    "bench.pipeline=1,bench.write_fraction=1",
    "hot": "shards=1,workers=4,bench.players=100000,bench.connections=1000,bench.pipeline=1",
    "large": "shards=64,bench.players=100000,bench.rate=300000,bench.connections=512,"
    "bench.pipeline=256,bench.arrival_interval=0.00025,bench.threads=4,side.workload=strings,"
    "side.skew=0,side.keys=512,side.value_bytes=262144,side.write_fraction=1,side.rate=382,"
    "side.threads=1",
    "skewed": "shards=64,bench.players=200000,bench.rate=1000000,bench.connections=512,"
    "bench.pipeline=256,bench.arrival_interval=0.00025,bench.threads=6,bench.warmup=8,"
    "side.slots=0-255,side.players=20000,side.leaderboards=1,side.rate=160000,side.threads=1,"
    "side.connections=8,side.pipeline=256,side.arrival_interval=0.00005",
    "bursts": "shards=6,bench.players=100000,bench.rate=100000,bench.connections=1200,"
    "bench.pipeline=16,bench.arrival_interval=0.005",
    "mix64k": "shards=6,bench.workload=strings,bench.keys=8192,bench.value_bytes=65536",
    "set": f"{PIPELINED},{STRINGS},bench.write_fraction=1",
    "get": f"{PIPELINED},{STRINGS},bench.write_fraction=0",
}
SCENARIOS |= {
    # These two are a game's traffic: every client has keys of all slots.
    "scattered": f"{SCENARIOS['peak']},bench.players=200000,bench.scatter_slots=",
    "unpipelined": f"{SCENARIOS['density']},shards=64,bench.players=200000,"
    "bench.connections=10752,bench.scatter_slots=",
    "multiplexed": "shards=64,bench.players=100000,bench.threads=1,bench.connections=1,"
    "bench.pipeline=256,sites=a",
    # These have 4,000 settlements, 400 trades and 4,400 reads a second, and a quarter of that
    # beside the peak. They need the suffix -cluster, -standalone or -router.
    "settlement": "shards=64,bench.workload=settlement,bench.rate=8800,bench.write_fraction=0.5,"
    "bench.connections=600,bench.threads=2",
    "settlement_at_peak": "shards=64,bench.workload=settlement,bench.rate=2200,"
    "bench.write_fraction=0.5,bench.connections=300,bench.threads=1,side.players=200000,"
    "side.scatter_slots=,side.rate=1800000,side.connections=512,side.pipeline=256,"
    "side.arrival_interval=0.00025",
    # Site b has only a replica and readers, so its faults reach the measured writes only through
    # local reads. This needs the suffix -cluster.
    "third_site": "shards=1,workers=4,sites=ac,bench.players=50000,bench.rate=12000,"
    "bench.connections=400,bench.pipeline=1,bench.threads=2,side.sites=b,side.workload=strings,"
    "side.keys=1000,side.write_fraction=0,side.rate=5000,side.pipeline=1,side.threads=1",
    "storm": f"{SCENARIOS['bursts']},disturbances=expiry+reconnects",
    "snapshots": f"{SCENARIOS['peak']},snapshots.min_log_size=1024GiB,disturbances=snapshots",
    "disk": f"{SCENARIOS['density']},disturbances=disk",
}
CLIENT_KINDS = ("direct", "site", *ENDPOINT_KINDS, "router")
# For example, scattered-cluster. The default three relay threads would be saturated.
SCENARIOS |= {
    f"{name}-{kind}": f"{SCENARIOS[name]},clients={kind},env.KEELKV_RELAY_THREADS="
    + ("6" if kind == "direct" else "4")
    for name in SCENARIOS
    for kind in CLIENT_KINDS
}
HEADER = (
    "label k/s | write p50 p99 p99.9 max | read p50 p99, clean p99, hot p99"
    " | lag p99, floor p50 p99"
    " | cores: data log relay [routers] generator steal | errors | MB/s between sites"
)
DISTURBANCE_HEADER = "  undisturbed write p99, max | largest growth of a data node's RAM"
FLOOR_SECONDS = 1
SITE_OPTIONS = ("relay", "server_site", "client_site")


@dataclass
class Variant:
    label: str
    values: dict[str, str]

    def take_group(self, prefix: str) -> dict[str, str]:
        keys = [key for key in self.values if key.startswith(prefix)]
        return {key.removeprefix(prefix): self.values.pop(key) for key in keys}


def parse_variant(text: str) -> Variant:
    label, description = text.split(":", 1)
    scenario, *overrides = description.split(",")
    pairs = (item.split("=", 1) for item in [*SCENARIOS[scenario].split(","), *overrides])
    return Variant(label, {key: value for key, value in pairs})


def read_steal_seconds() -> float:
    """Returns the CPU time that the hypervisor has withheld."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def is_reconnected(cluster: LocalCluster) -> bool:
    """Ignores the warning about disk space, in which version 0.1.0 counts reserved blocks."""
    return all("more disk" in problem["advice"] for problem in cluster.get_status()["problems"])


@contextmanager
def replace_relay(cluster: LocalCluster, executable: str) -> Iterator[int]:
    old_pid = cluster.get_status()["relay"]["pid"]
    arguments = Path(f"/proc/{old_pid}/cmdline").read_text().split("\0")[1:-1]
    environment = Path(f"/proc/{old_pid}/environ").read_text().split("\0")[:-1]
    os.kill(old_pid, signal.SIGKILL)
    wait_until(lambda: not is_process_running(old_pid), "the relay exits")
    with run_process("env", *environment, executable, *arguments) as pid:
        cluster.run_cluster("snapshot")
        wait_until(lambda: is_reconnected(cluster), "the nodes have reconnected")
        cluster.run_cluster("rebalance")
        yield pid


def start_server(
    variant: Variant, cleanup: ExitStack, has_routers: bool = False
) -> tuple[Server, list[list[int]]]:
    """Returns the server, and the pids of its data nodes, log nodes, relay and any routers."""
    values = variant.values
    shard_count = int(values.pop("shards"))
    worker_count = int(values.pop("workers", 0)) or None
    executable = values.pop("server", str(KEELKV))
    if executable == "valkey":
        arguments = ("--io-threads", worker_count or 1)
        server = cleanup.enter_context(start_valkey(shard_count, server_arguments=arguments))
        return server, [server.pids, [], []]
    relay = values.pop("relay", None)
    extra_delays = variant.take_group("delay.")
    delay_ms = float(values.pop("delay", 1))
    options: dict[str, Any] = {
        "executable": Path(executable).resolve(),
        "environment": variant.take_group("env."),
        "uses_tls": values.pop("tls", "") == "true",
        "up_arguments": ("--data-nodes", values.pop("data_nodes", 1)),
    }
    if has_routers:
        options["up_arguments"] += ("--routers", "cluster")
    server = cleanup.enter_context(
        start_keelkv(shard_count, worker_count, site_delay_ms=delay_ms, settings=values, **options)
    )
    status = server.cluster.get_status()
    relay_pid = status["relay"]["pid"]
    if relay:
        relay_pid = cleanup.enter_context(replace_relay(server.cluster, relay))
    for site, extra_delay_ms in extra_delays.items():
        server.cluster.run_local("delay", site, "--delay-ms", extra_delay_ms)
    pids = [
        [node["pid"] for node in status["nodes"] if node["role"] == role]
        for role in ("data", "log")
    ]
    router_pids = [[router["pid"] for router in status["routers"]]] if has_routers else []
    return server, [*pids, [relay_pid], *router_pids]


def format_row(run: Any, floor: dict[str, float], core_counts: list[float]) -> str:
    *process_cores, steal_cores = core_counts
    latency_groups = [
        [run["write"][field] for field in ("p50_ms", "p99_ms", "p999_ms", "max_ms")],
        [
            run["read"]["p50_ms"],
            run["read"]["p99_ms"],
            *(run[kind]["p99_ms"] for kind in ("clean_read", "hot_read")),
        ],
        [run["generator_lag"]["p99_ms"], *floor.values()],
    ]
    cores = [*process_cores, run["generator_cpu_seconds"] / run["seconds"], steal_cores]
    columns = [" ".join(f"{value or 0:.2f}" for value in group) for group in latency_groups]
    columns += [" ".join(f"{value:.1f}" for value in cores), str(run["errors"])]
    return "|".join([f"{run['operations_per_second'] / 1000:.0f}", *columns])


def measure_stages(cluster: LocalCluster, bench: Any, seconds: int) -> str:
    nodes = cluster.get_status()["nodes"]
    names = [node["name"] for node in nodes]
    pids_by_role = {
        role: [node["pid"] for node in nodes if node["role"] == role] for role in ("data", "log")
    }
    bench.wait_until_measuring()
    start, thread_start = scrape_nodes(cluster, names), sample_threads(pids_by_role)
    time.sleep(max(seconds - 1.5, 0.1))  # The first second of the measurement has passed.
    thread_times = format_thread_times(thread_start, sample_threads(pids_by_role))
    has_stages = any("stage=" in series for series in start.totals)
    stages = "\n" + format_stages(start, scrape_nodes(cluster, names)) if has_stages else ""
    return f"{stages}\n{thread_times}"


@contextmanager
def track_memory_growth(pids: list[int]) -> Iterator[list[float]]:
    """Yields a list that receives samples of each process's growth, as a fraction of its RAM."""
    start_bytes = {pid: read_resident_bytes(pid) for pid in pids}
    growths: list[float] = []

    def take_samples() -> None:
        growths.extend(read_resident_bytes(pid) / size - 1 for pid, size in start_bytes.items())

    with repeat_in_background(take_samples, period_s=0.1):
        yield growths


def measure_variant(
    variant: Variant, seconds: int, should_print_stages: bool, should_print_timeline: bool
) -> str:
    options: dict[str, Any] = {
        "duration": seconds,
        "no_audit": True,
        **{name: value or True for name, value in variant.take_group("bench.").items()},
    }
    options["executable"] = Path(variant.values.pop("generator", KEELKV))
    side_options: dict[str, Any] = {
        name: value or True for name, value in variant.take_group("side.").items()
    }
    has_local_reads = variant.values.get("log.local_reads") == "true"
    fault_kind = variant.values.pop("fault", None)
    client_kind = variant.values.pop("clients", None)
    client_sites = variant.values.pop("sites", "abc")
    router_count = int(variant.values.pop("routers", 1))
    if client_kind not in (None, *CLIENT_KINDS):
        raise RuntimeError(f"clients={client_kind} is not one of {CLIENT_KINDS}")
    disturbance_names = variant.values.pop("disturbances", "").replace("+", " ").split()
    if unknown_names := set(disturbance_names) - set(DISTURBANCES):
        raise RuntimeError(f"disturbances {unknown_names} are not in {list(DISTURBANCES)}")
    with ExitStack() as cleanup:
        server, pid_groups = start_server(variant, cleanup, client_kind == "router")
        needs_endpoints = options.get("workload") == "settlement"
        # A standalone endpoint would load only one write per commit and connection.
        if client_kind == "standalone" and not needs_endpoints:
            del options["duration"], options["no_audit"]
            options = load_data(server, **options) | {"duration": seconds, "no_audit": True}
        if client_kind in ENDPOINT_KINDS:
            options |= make_bench_endpoint_options(server.cluster, client_kind, client_sites)
        elif client_kind == "router":
            server.bench_options.pop("tls_ca_file", None)  # A router takes plain connections.
            routers = [server.cluster.get_router(site) for site in client_sites]
            routers += cleanup.enter_context(start_further_routers(routers, router_count - 1))
            pid_groups[-1] = [router["pid"] for router in routers]
            options["client_site"] = [f"{router['site']}={router['address']}" for router in routers]
        elif client_kind:
            options |= make_bench_site_options(server.cluster, client_kind == "site", client_sites)
        is_keelkv = isinstance(server.cluster, LocalCluster)
        floor = measure_floor(server, FLOOR_SECONDS) if is_keelkv else {}
        if side_options:
            if needs_endpoints:
                side_options |= {name: options[name] for name in SITE_OPTIONS if name in options}
            if side_sites := side_options.pop("sites", None):
                side_options |= make_bench_endpoint_options(server.cluster, sites=side_sites)
            side_load = start_bench(server, duration=3600, no_audit=True, **side_options)
            cleanup.enter_context(side_load).wait_until_measuring()
        if disturbance_names:
            del options["duration"], options["no_audit"]
            options = load_data(server, **options) | {"duration": seconds, "no_audit": True}
            undisturbed = measure(server, **options)["write"]
            for name in disturbance_names:
                cleanup.enter_context(DISTURBANCES[name](server, seconds))
            growths = cleanup.enter_context(track_memory_growth(pid_groups[0]))
        samplers = [CpuSampler(partial(sum_cpu_seconds, pids)) for pids in pid_groups]
        samplers.append(CpuSampler(read_steal_seconds))
        for sampler in samplers:
            cleanup.enter_context(sampler)
        bench = cleanup.enter_context(start_bench(server, **options))
        has_stages = should_print_stages and is_keelkv and not fault_kind
        details = measure_stages(server.cluster, bench, seconds) if has_stages else ""
        if client_kind and not has_stages and not fault_kind:
            bench.wait_until_measuring()
            details = f"|{measure_site_traffic(server.cluster, seconds / 3):.0f}"
        if fault_kind:
            bench.wait_until_measuring()
            time.sleep(max(seconds / 2 - 1, 0))
            fault = inject_fault(server.cluster, fault_kind)
        (run,) = bench.wait_for_report()["measurements"]
        if has_local_reads and not fault_kind:
            details += "\n" + format_local_reads(server.cluster)
        if fault_kind:
            details += "\n" + format_fault(
                server.cluster, fault, run["start_unix_ms"] / 1000, run["longest_write_gap_ms"]
            )
    if disturbance_names:
        details += f"\n  {undisturbed['p99_ms']:.2f} {undisturbed['max_ms']:.2f}|{max(growths):.1%}"
    if should_print_timeline:
        details += "\n  " + " ".join(
            f"{get_write_p99_ms(sample):.1f}" for sample in run["timeline"]
        )
    period = run["start_unix_ms"] / 1000, run["seconds"]
    core_counts = [sampler.compute_core_count(*period) for sampler in samplers]
    return format_row(run, floor, core_counts) + details


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--stages", action="store_true")
    parser.add_argument("--timeline", action="store_true")
    parser.add_argument("variants", nargs="+", type=parse_variant)
    arguments = parser.parse_args()
    print(HEADER)
    if arguments.stages:
        print(STAGE_HEADER, THREAD_HEADER, sep="\n")
    if any("fault" in variant.values for variant in arguments.variants):
        print(FAULT_HEADER)
    if any("disturbances" in variant.values for variant in arguments.variants):
        print(DISTURBANCE_HEADER)
    if any("log.local_reads" in variant.values for variant in arguments.variants):
        print(LOCAL_READ_HEADER)
    for variant in arguments.variants:
        try:
            row = measure_variant(variant, arguments.seconds, arguments.stages, arguments.timeline)
        except (RuntimeError, OSError) as error:
            row = f"failed: {str(error)[-200:]}"
        print(variant.label, row, flush=True)


if __name__ == "__main__":
    main()
