"""A drained site serves no client and keeps its shards, whatever else restarts."""

import json
import time

import pytest

from harness import wait_until
from harness.client_sites import find_gateway

pytestmark = pytest.mark.prefers_memory


def get_counts(cluster, key):
    status = json.loads(cluster.run_cluster("status", "--json").stdout)
    return {node["name"]: node.get(key) for node in status["nodes"]}


def test_drained_site_stays_empty_through_maintenance(start_cluster, start_load):
    cluster = start_cluster(
        shard_count=6,
        up_arguments=["--data-nodes", 2],
        settings={"controller.replace_node_after": "1s"},
    )
    load = start_load(cluster)
    gateway, copy_counts = find_gateway(cluster, "b"), get_counts(cluster, "shard_count")
    assert "no node" in cluster.run_cluster("drain", "--node", "b", check=False).stderr

    def count_primaries_in_site_b():
        counts = get_counts(cluster, "primary_count")
        return counts["data-b1"] + counts["data-b2"]

    cluster.run_cluster("drain", "--site", "b")
    assert count_primaries_in_site_b() == 0
    assert find_gateway(cluster, "b") != gateway
    assert cluster.run_cluster("status").stdout.count("up, drained") == 3
    load.wait_for_progress()

    cluster.kill_nodes("data-b1")
    time.sleep(3)
    assert get_counts(cluster, "shard_count") == copy_counts
    cluster.start_nodes("data-b1")
    cluster.wait_until_healthy()
    cluster.terminate_node("data-a1")
    load.wait_for_progress()
    wait_until(lambda: count_primaries_in_site_b() == 0, "site b has no primary")
    cluster.start_nodes("data-a1")

    cluster.run_cluster("undrain", "--site", "b")
    wait_until(lambda: count_primaries_in_site_b() > 0, "the primaries return")
    wait_until(lambda: find_gateway(cluster, "b") == gateway, "the gateway returns")
    load.finish()
