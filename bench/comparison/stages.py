"""Summarizes where the data nodes' requests wait, and what their workers spend time on."""

import re
import time
from collections import Counter
from dataclasses import dataclass

from harness import LocalCluster
from harness.metrics import fetch_page, get_metrics_address

KINDS = ("write", "read")
STAGES = ("socket", "queue", "execute", "gate", "send")
PHASES = ("receive", "execute", "send", "background")
STAGE_HEADER = (
    f"  p50/p99 us of {' '.join(STAGES)}: {' | '.join(KINDS)}"
    f" | cores: {' '.join(PHASES)} | iterations k/s, p50/p99/p99.99 us"
    " | p50/p99 us of commits, of journal syncs"
)


@dataclass
class Scrape:
    time_s: float
    totals: Counter[str]  # Each series, with its labels, is summed over the nodes.


def scrape_nodes(cluster: LocalCluster, node_names: list[str]) -> Scrape:
    totals: Counter[str] = Counter()
    for name in node_names:
        page = fetch_page(get_metrics_address(cluster, name))
        samples = re.findall(
            r"^(keelkv_(?:request_stage|worker|log_sync|commit_seconds)\S+) (\S+)$",
            page,
            re.MULTILINE,
        )
        totals.update({series: float(value) for series, value in samples})
    return Scrape(time.time(), totals)


def compute_quantile(buckets: list[tuple[float, float]], quantile: float) -> float:
    """Interpolates like Prometheus. `buckets` holds upper bounds and cumulative counts."""
    rank = quantile * buckets[-1][1]
    lower_bound = lower_count = 0.0
    for bound, count in buckets:
        if count >= rank and count > 0:
            return lower_bound + (bound - lower_bound) * (rank - lower_count) / (
                count - lower_count
            )
        lower_bound, lower_count = bound, count
    return 0


def format_stages(start: Scrape, end: Scrape) -> str:
    increases = {series: total - start.totals[series] for series, total in end.totals.items()}

    def format_quantiles(prefix: str, *quantiles: float) -> str:
        counts_by_bound: dict[float, float] = {}
        for series, count in increases.items():
            if series.startswith(prefix):
                bound = float(series.split('"')[-2])
                counts_by_bound[bound] = counts_by_bound.get(bound, 0) + count
        buckets = sorted(counts_by_bound.items())
        return "/".join(f"{compute_quantile(buckets, value) * 1e6:.0f}" for value in quantiles)

    def compute_rate(text: str) -> float:
        total = sum(value for series, value in increases.items() if text in series)
        return total / (end.time_s - start.time_s)

    stage_prefix = 'keelkv_request_stage_seconds_bucket{{kind="{}",stage="{}"'
    columns = [
        " ".join(format_quantiles(stage_prefix.format(kind, stage), 0.5, 0.99) for stage in STAGES)
        for kind in KINDS
    ]
    core_counts = [compute_rate(f'phase="{phase}"') for phase in PHASES]
    columns.append(" ".join(f"{count:.1f}" for count in core_counts))
    iteration_rate = compute_rate("keelkv_worker_iteration_seconds_count")
    durations = format_quantiles("keelkv_worker_iteration_seconds_bucket", 0.5, 0.99, 0.9999)
    columns.append(f"{iteration_rate / 1000:.0f} {durations}")
    histograms = ("keelkv_commit_seconds_bucket", "keelkv_log_sync_seconds_bucket")
    columns.append(" ".join(format_quantiles(name, 0.5, 0.99) for name in histograms))
    return "  " + "|".join(columns)
