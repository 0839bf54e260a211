"""Summarizes the local reads of a measurement."""

from collections import Counter

from harness import LocalCluster
from harness.metrics import get_metrics_address, read_metrics

LOCAL_READ_HEADER = (
    "  possibly local reads: % local, without promise, marked, announced, unconfirmed, unsupported"
    " | commit delay per marked record in us, % late, % delayed writes, dismissals"
)
OUTCOMES = ("", "_without_promise", "_marked", "_announced", "_unconfirmed", "_unsupported")


def read_local_read_counters(cluster: LocalCluster) -> Counter[str]:
    counters: Counter[str] = Counter()
    for node in cluster.get_status()["nodes"]:
        if node["role"] == "data" and node["pid"]:
            for name, value in read_metrics(get_metrics_address(cluster, node["name"])).items():
                counters[name.removeprefix("keelkv_local_read").removesuffix("_total")] += int(
                    value
                )
    return counters


def format_local_reads(cluster: LocalCluster) -> str:
    """Includes the warmup, because a scrape during the measurement would delay requests."""
    counters = read_local_read_counters(cluster)
    counts = [counters[f"s{outcome}"] for outcome in OUTCOMES]
    shares = " ".join(f"{100 * count / max(sum(counts), 1):.1f}" for count in counts)
    record_count = max(counters["_marked_records"], 1)
    return (
        f"  {sum(counts)}: {shares}|{counters['_commit_delay_microseconds'] / record_count:.0f}"
        f" {100 * counters['_late_acknowledgements'] / record_count:.2f}"
        f" {100 * counters['_delayed_writes'] / record_count:.2f} {counters['_dismissals']}"
    )
