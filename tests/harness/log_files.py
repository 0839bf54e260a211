"""Observes the files of a cluster's log nodes."""

import os
import time

from harness.local_cluster import LocalCluster
from harness.metrics import read_metrics
from harness.waiting import wait_until

SEGMENT_BYTES = 16 << 20
POLL_INTERVAL_S = 0.2


def wait_until_files_are_deleted(cluster: LocalCluster, timeout_s: float) -> None:
    """Waits until the running log nodes have deleted what the trim of shard 0 made obsolete."""
    nodes = [n for n in cluster.get_status()["nodes"] if n["role"] == "log" and n["pid"]]

    def has_deleted_files(directory: str, metrics_address: str) -> bool:
        names = os.listdir(directory)
        log_bytes = read_metrics(metrics_address)["keelkv_log_size_bytes"]
        segment_count = sum(name.startswith("segment-0-") for name in names)
        snapshot_count = sum(name.startswith("snapshot-0-") for name in names)
        return segment_count <= log_bytes / SEGMENT_BYTES + 3 and snapshot_count == 1

    def is_complete() -> bool:
        time.sleep(POLL_INTERVAL_S)
        return all(has_deleted_files(node["directory"], node["metrics_address"]) for node in nodes)

    wait_until(is_complete, "the trimmed files are deleted", timeout_s)
