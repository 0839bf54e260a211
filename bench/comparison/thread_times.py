"""Divides the time of the servers' event loops into computing, kernel work and waiting."""

import os
import statistics
import time
from dataclasses import dataclass
from pathlib import Path

THREAD_HEADER = (
    "  for each kind of thread: count, % in user space, in the kernel, waiting for a core, asleep"
    " | busy % of the median, the 90th percentile and the busiest thread"
)
# A kind whose threads together use less of a core is omitted.
MIN_CORE_COUNT = 0.1


@dataclass
class ThreadSample:
    time_s: float
    # By kind and thread ID: the seconds in user space, in the kernel and on run queues.
    seconds_by_thread: dict[tuple[str, str], list[float]]


def sample_threads(pids_by_role: dict[str, list[int]]) -> ThreadSample:
    seconds_by_thread = {}
    for role, pids in pids_by_role.items():
        for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
            try:
                stat, schedstat = ((task / name).read_text() for name in ("stat", "schedstat"))
            except (FileNotFoundError, ProcessLookupError):
                continue  # The thread has ended.
            name, _, fields = stat.partition("(")[2].rpartition(")")
            seconds = [int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields.split()[11:13]]
            seconds.append(int(schedstat.split()[1]) / 1e9)
            seconds_by_thread[f"{role}/{name.rstrip('-0123456789')}", task.name] = seconds
    return ThreadSample(time.monotonic(), seconds_by_thread)


def format_thread_times(start: ThreadSample, end: ThreadSample) -> str:
    percentages_by_kind: dict[str, list[list[float]]] = {}
    for key in sorted(start.seconds_by_thread.keys() & end.seconds_by_thread.keys()):
        pairs = zip(start.seconds_by_thread[key], end.seconds_by_thread[key])
        percentages = [100 * (last - first) / (end.time_s - start.time_s) for first, last in pairs]
        percentages_by_kind.setdefault(key[0], []).append(percentages)
    lines = []
    for kind, rows in percentages_by_kind.items():
        busy_percentages = sorted(user + kernel for user, kernel, _ in rows)
        if sum(busy_percentages) < 100 * MIN_CORE_COUNT:
            continue
        means = [statistics.mean(column) for column in zip(*rows)]
        quantiles = [busy_percentages[round(rank * (len(rows) - 1))] for rank in (0.5, 0.9, 1)]
        columns = [[len(rows), *means, max(100 - sum(means), 0)], quantiles]
        text = "|".join(" ".join(f"{value:.0f}" for value in column) for column in columns)
        lines.append(f"  {kind} {text}")
    return "\n".join(lines)
