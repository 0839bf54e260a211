"""Observes a cluster that is close to its memory or disk limit."""

import re
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.local_cluster import LocalCluster
from harness.resp import Connection, ReplyError

MIB = 1 << 20


def read_peak_resident_bytes(pid: int) -> int:
    match = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    assert match is not None
    return int(match[1]) * 1024


def list_data_node_pids(cluster: LocalCluster) -> list[int]:
    nodes = cluster.get_status()["nodes"]
    return [node["pid"] for node in nodes if node["role"] == "data" and node["pid"]]


def check_peak_memory(cluster: LocalCluster, max_memory_bytes: int) -> None:
    peaks = [read_peak_resident_bytes(pid) for pid in list_data_node_pids(cluster)]
    description = f"peak resident MiB: {[size // MIB for size in peaks]}"
    print(description)
    assert max(peaks) <= 1.1 * max_memory_bytes, description


def is_out_of_memory(reply: Any) -> bool:
    return isinstance(reply, ReplyError) and reply.code == "OOM"


def execute_concurrently(requests: Sequence[tuple[Connection, Sequence[object]]]) -> list[Any]:
    """Sends each request on its connection before it reads any reply."""
    for connection, request in requests:
        connection.send_command(*request)
    return [connection.read_reply() for connection, _ in requests]


@contextmanager
def record_write_failures(connection: Connection, key: str) -> Iterator[list[str]]:
    """Overwrites `key` every few milliseconds. Yields the list that receives the failures."""
    failures: list[str] = []
    should_stop = threading.Event()

    def write_repeatedly() -> None:
        while not should_stop.wait(0.002):
            try:
                connection.execute("SET", key, 1)
            except (ReplyError, OSError) as error:
                failures.append(repr(error))

    thread = threading.Thread(target=write_repeatedly)
    thread.start()
    try:
        yield failures
    finally:
        should_stop.set()
        thread.join()
        connection.close()
