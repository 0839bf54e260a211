"""Helps tests of requests with keys on several shards."""

from harness.local_cluster import LocalCluster
from harness.metrics import get_metrics_address, read_metrics
from harness.waiting import wait_until

PENDING_METRICS = ("keelkv_shard_locks", "keelkv_shard_decisions")


def find_shard_keys(cluster: LocalCluster, prefix: str = "key") -> list[str]:
    """Returns one key of each shard."""
    shards = cluster.get_status()["shards"]
    return [cluster.find_key_in_shard(shard["id"], prefix) for shard in shards]


def wait_until_transactions_end(cluster: LocalCluster) -> None:
    """Waits until no data node has a lock or a decision."""
    names = [node["name"] for node in cluster.get_status()["nodes"] if node["role"] == "data"]

    def is_finished(node_name: str) -> bool:
        metrics = read_metrics(get_metrics_address(cluster, node_name))
        has_copies = "keelkv_shard_loading" in metrics
        return not has_copies or not any(metrics[name] for name in PENDING_METRICS)

    wait_until(lambda: all(map(is_finished, names)), "no lock or decision remains", timeout_s=120)
