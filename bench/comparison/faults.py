"""Injects one fault into a running cluster, and times what follows."""

import os
import re
import signal
import time
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime

from harness import Connection, LocalCluster

FAULT_HEADER = (
    "fault: longest write gap | elections before, after | ms from the fault to: closed sockets,"
    " first election, last election"
)
SITE = "b"
NODE = "data-b1"
THROTTLE_DURATION_S = 5
ELECTION_PATTERN = re.compile(r"^(\S+)Z info shard \d+ is led by this node", re.MULTILINE)


@dataclass
class Fault:
    """The times are Unix times in seconds."""

    start_time: float
    close_time: float | None = None


def crash_node(cluster: LocalCluster) -> Fault:
    status = cluster.get_status()
    pid = cluster.get_node(NODE)["pid"]
    copies = (copy for shard in status["shards"] for copy in [shard["primary"], *shard["replicas"]])
    address = next(copy["address"] for copy in copies if copy and copy["node"] == NODE)
    with Connection(address) as connection:
        connection.execute("PING")
        start_time = time.time()
        os.kill(pid, signal.SIGKILL)
        with suppress(ConnectionError):
            while True:
                connection.execute("PING")
        return Fault(start_time, time.time())


def throttle_node(cluster: LocalCluster) -> Fault:
    """Lets the node run for 2 of every 20 ms, and returns after THROTTLE_DURATION_S."""
    pid = cluster.get_node(NODE)["pid"]
    fault = Fault(time.time())
    while time.time() < fault.start_time + THROTTLE_DURATION_S:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.018)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.002)
    return fault


def inject_fault(cluster: LocalCluster, kind: str) -> Fault:
    if kind == "crash":
        return crash_node(cluster)
    if kind == "throttle":
        return throttle_node(cluster)
    if kind == "handover":
        address = cluster.wait_for_primary()["address"]
        fault = Fault(time.time())
        cluster.run_cluster("failover", "--node", NODE, address=address)
        return fault
    if kind == "silence":
        cluster.isolate_site(SITE)
    elif kind == "delay":
        cluster.run_local("delay", NODE, "--delay-ms", 20)
    elif kind != "none":
        raise RuntimeError(f"fault={kind} is not crash, silence, handover, delay, throttle or none")
    return Fault(time.time())


def list_election_times(cluster: LocalCluster) -> list[float]:
    """Includes handovers."""
    return sorted(
        datetime.fromisoformat(f"{timestamp}+00:00").timestamp()
        for path in (cluster.directory / "output").glob("data-*.log")
        for timestamp in ELECTION_PATTERN.findall(path.read_text(errors="replace"))
    )


def format_fault(cluster: LocalCluster, fault: Fault, run_start_time: float, gap_ms: float) -> str:
    times = [value for value in list_election_times(cluster) if value >= run_start_time]
    later_times = [value for value in times if value >= fault.start_time]
    offsets = [
        f"{(value - fault.start_time) * 1000:.0f}" if value else "-"
        for value in [fault.close_time, *later_times[:1], *later_times[-1:]]
    ]
    counts = f"{len(times) - len(later_times)} {len(later_times)}"
    return f"fault: {gap_ms:.0f}|{counts}|{' '.join(offsets)}"
