"""Gives each event loop of a local cluster its own core."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from comparison.servers import SERVER_CORES, Server, start_keelkv

# A pinned relay thread takes a core from the nodes, and three forward the peak.
PINNED_RELAY_ENVIRONMENT = {"KEELKV_RELAY_THREADS": "3"}


def list_threads(pids: list[int]) -> list[Path]:
    return [thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()]


def is_event_loop(role: str, pid: int, thread: Path) -> bool:
    if role == "data":
        return (thread / "comm").read_text().startswith("worker")
    is_main_thread = int(thread.name) == pid
    return is_main_thread if role == "log" else not is_main_thread


def pin_event_loops(server: Server) -> None:
    """All other threads share the remaining server cores, of which there is at least one."""
    status = server.cluster.get_status()
    processes = [(node["role"], node["pid"]) for node in status["nodes"]]
    cores = list(SERVER_CORES)
    other_threads = []
    for role, pid in [*processes, ("relay", status["relay"]["pid"])]:
        for thread in list_threads([pid]):
            if is_event_loop(role, pid, thread) and len(cores) > 1:
                os.sched_setaffinity(int(thread.name), [cores.pop()])
            else:
                other_threads.append(thread)
    for thread in other_threads:
        os.sched_setaffinity(int(thread.name), cores)


@contextmanager
def start_pinned_keelkv(
    shard_count: int = 1, worker_count: int = 1, **options: Any
) -> Iterator[Server]:
    with start_keelkv(
        shard_count, worker_count, environment=PINNED_RELAY_ENVIRONMENT, **options
    ) as server:
        pin_event_loops(server)
        yield server
