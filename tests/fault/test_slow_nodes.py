"""A slow data node loses its site's clients, and slow log disks lose their members."""

import os
import signal
import threading
import time
from contextlib import contextmanager

import pytest

from harness import KEELKV_INSTRUMENTED, wait_until
from harness.client_sites import find_gateway, get_site_addresses
from harness.metrics import fetch_page, get_metrics_address

pytestmark = pytest.mark.prefers_memory


def list_problems(cluster):
    return "\n".join(problem["message"] for problem in cluster.get_status()["problems"])


@contextmanager
def throttle_process(pid):
    """Lets the process run a tenth of the time."""
    is_done = threading.Event()

    def stop_repeatedly():
        while not is_done.wait(0.01):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.09)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=stop_repeatedly)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


# Of a site's two data nodes, only the first receives all nodes' delays.
@pytest.mark.parametrize("slow_node", ["data-a1", "data-a2"])
def test_clients_leave_slow_gateway_until_it_recovers(start_cluster, slow_node):
    cluster = start_cluster(shard_count=2, up_arguments=["--data-nodes", 2])
    slot = next(
        shard["slots"][0][0]
        for shard in cluster.get_status()["shards"]
        if slow_node in [copy["node"] for copy in [shard["primary"], *shard["replicas"]]]
    )
    gateway = find_gateway(cluster, "a", slot)
    assert gateway in get_site_addresses(cluster, "a")[:2]
    with throttle_process(cluster.get_node(slow_node)["pid"]):
        wait_until(lambda: find_gateway(cluster, "a", slot) != gateway, "the gateway has moved")
        wait_until(
            lambda: f"{slow_node}: it responds much more slowly" in list_problems(cluster),
            "status names the node",
        )
        assert "more slowly" in fetch_page(get_metrics_address(cluster, slow_node), "/ready")
    wait_until(lambda: find_gateway(cluster, "a", slot) == gateway, "the gateway returns")


def test_members_leave_two_slow_disks(start_cluster):
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED,
        up_arguments=["--log-nodes", 2],
        settings={"controller.replace_lagging_member_after": "4s"},
    )
    slow_nodes = [member["node"] for member in cluster.get_shard()["log_members"]][:2]
    for node in slow_nodes:
        cluster.kill_nodes(node)
        cluster.start_nodes(node, environment={"KEELKV_ENABLE": "log_slow_disk"})
        cluster.wait_until_healthy()
    with cluster.create_client() as client:

        def write_and_list_members():
            client.execute("SET", "key", "x" * 12_000)
            return {member["node"] for member in cluster.get_shard()["log_members"]}

        wait_until(
            lambda: write_and_list_members()
            and all(f"{node}: its disk takes" in list_problems(cluster) for node in slow_nodes),
            "status names both disks",
        )
        wait_until(lambda: write_and_list_members().isdisjoint(slow_nodes), "the members move", 90)
