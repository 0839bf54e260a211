"""While a site is down, a log node of another site can reboot, whatever is left of its disk."""

import time
import urllib.error
import urllib.request

import pytest

from harness import wait_until
from harness.machine_image import MachineImage
from harness.metrics import read_metrics

# Several election timeouts.
UNAVAILABLE_S = 2
MISSED_WRITE_COUNT = 32
MISSED_WRITE_BYTES = 4 << 20


def wait_until_excluded(cluster, node):
    def is_excluded():
        status = cluster.get_status()
        logs = [status["cluster"], *status["shards"]]
        members = [member for log in logs for member in log["log_members"]]
        return sum(member["node"] == node and member["is_excluded"] for member in members) == len(
            logs
        )

    wait_until(is_excluded, f"every log has excluded {node}")


def get_metrics_address(cluster, node):
    return cluster.get_node(node)["metrics_address"]


def read_readiness(address):
    """Returns the status code and the body of /ready, or (0, "") if the node does not listen."""
    try:
        with urllib.request.urlopen(f"http://{address}/ready") as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return 0, ""


@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
def test_log_nodes_reboot_while_site_is_unreachable(start_cluster, start_load, tmp_path, disk):
    cluster = start_cluster(shard_count=2)
    load = start_load(cluster)
    cluster.kill_nodes("c")
    for node in ("log-b1", "log-a1"):
        image = MachineImage(cluster, node, tmp_path / node) if disk == "old" else None
        load.wait_for_progress()
        cluster.run_cluster("snapshot")
        wait_until_excluded(cluster, "log-c1")
        cluster.terminate_node(node)
        cluster.reboot_nodes(node)
        if image:
            image.restore_disk()
        if disk == "empty":
            cluster.wipe_nodes(node)
        cluster.start_nodes(node)
        load.wait_for_progress()
        wait_until(
            lambda: read_readiness(get_metrics_address(cluster, node))[0] == 200, f"{node} is ready"
        )
    cluster.start_nodes("c")
    cluster.wait_until_healthy()
    load.finish()


def test_unreachable_site_returns_after_second_site_has_failed(cluster, start_load):
    load = start_load(cluster)
    cluster.kill_nodes("a")
    load.wait_for_progress()
    wait_until_excluded(cluster, "log-a1")
    cluster.kill_nodes("c")
    cluster.start_nodes("a")
    load.wait_for_progress()

    # Site c lacks those writes, although it still believes that no commit can bypass it.
    cluster.kill_nodes("a")
    cluster.wipe_nodes("log-b1")
    cluster.start_nodes("log-b1", "c")
    time.sleep(UNAVAILABLE_S)
    assert cluster.get_shard()["primary"] is None
    wait_until(
        lambda: read_readiness(get_metrics_address(cluster, "data-b1"))
        == (503, "shard 0 has no primary\n")
        and read_readiness(get_metrics_address(cluster, "log-b1"))
        == (503, "2 logs are recovering\n"),
        "both nodes of site b say why they are not ready",
    )
    cluster.start_nodes("a")
    load.finish()


@pytest.mark.parametrize("surviving_site", ["a", "c"])
def test_site_returns_rebooted_while_second_site_is_down(cluster, start_load, surviving_site):
    """Site a has the primary."""
    last_site = "c" if surviving_site == "a" else "a"
    load = start_load(cluster)
    cluster.reboot_nodes("b", last_site)
    start_ns = time.monotonic_ns()
    cluster.start_nodes("b")
    time.sleep(UNAVAILABLE_S)
    end_ns = time.monotonic_ns()
    cluster.start_nodes(last_site)
    load.wait_for_progress()
    cluster.wait_until_healthy()
    operations = [
        operation for operation in load.finish() if start_ns < operation.start_ns < end_ns
    ]
    assert operations
    assert not [
        write for write in operations if write.has_changed_state() and write.end_ns < end_ns
    ]


@pytest.mark.prefers_memory
def test_site_fails_while_rebooted_log_node_catches_up(start_cluster):
    cluster = start_cluster(
        site_delay_ms=20,
        settings={
            "snapshots.min_log_size": "100GiB",
            "snapshots.max_rebuild_size_per_second": "32MiB",
        },
    )
    metrics_address = get_metrics_address(cluster, "log-b1")
    cluster.reboot_nodes("log-b1")
    with cluster.create_client() as client:
        for index in range(MISSED_WRITE_COUNT):
            client.execute("SET", "key", bytes([index]) * MISSED_WRITE_BYTES)
        cluster.start_nodes("log-b1")
        wait_until(lambda: read_readiness(metrics_address)[0] == 200, "log-b1 votes")
        assert (
            read_metrics(metrics_address)["keelkv_log_size_bytes"]
            < (MISSED_WRITE_COUNT - 1) * MISSED_WRITE_BYTES
        )
        cluster.kill_nodes("a")
        cluster.wait_for_primary(other_than="data-a1")
        assert client.execute("GETRANGE", "key", 0, 0) == chr(MISSED_WRITE_COUNT - 1)
