"""Tests what data nodes remember about their logs, and faults of the files that store it."""

import shutil
import time

import pytest

from harness import wait_until
from harness.machine_image import MachineImage

pytestmark = pytest.mark.prefers_memory


def increment_counter(cluster):
    with cluster.create_client() as client:
        return client.execute("INCR", "counter")


def wait_until_excluded(cluster, index):
    def is_excluded():
        status = cluster.get_status()
        logs = [status.get("cluster"), *status["shards"]]
        return all(log and log["log_members"][index]["is_excluded"] for log in logs)

    wait_until(is_excluded, f"member {index} is excluded")


def truncate_files(directory):
    for path in directory.iterdir():
        path.write_bytes(path.read_bytes()[:-1])


def copy_files_of_other_node(directory):
    shutil.copytree(directory.with_name("data-a1"), directory, dirs_exist_ok=True)


def replace_directory_by_file(directory):
    shutil.rmtree(directory)
    directory.touch()


@pytest.mark.parametrize(
    "damage_witness",
    [shutil.rmtree, truncate_files, copy_files_of_other_node, replace_directory_by_file],
)
def test_rebooted_site_without_usable_witness_waits_for_third_site(cluster, damage_witness):
    cluster.kill_nodes("c")
    wait_until_excluded(cluster, 2)
    count = increment_counter(cluster)
    cluster.reboot_nodes("b")
    damage_witness(cluster.directory / "data-b1")
    cluster.start_nodes("b")
    wait_until(lambda: cluster.get_shard().get("needs_forced_recovery"), "the shard waits")
    time.sleep(2)  # This is several election timeouts.
    assert cluster.get_shard()["primary"] is None
    cluster.start_nodes("c")
    assert increment_counter(cluster) == count + 1
    cluster.wait_until_healthy()


def test_stale_witness_of_intact_member_loses_no_write(cluster, tmp_path):
    cluster.kill_nodes("log-c1")
    wait_until_excluded(cluster, 2)
    shutil.copytree(cluster.directory / "data-b1", tmp_path / "stale")
    cluster.kill_nodes("log-a1")
    cluster.start_nodes("log-c1")
    count = increment_counter(cluster)
    cluster.kill_nodes("a", "c")
    cluster.reboot_nodes("b")
    shutil.copytree(tmp_path / "stale", cluster.directory / "data-b1", dirs_exist_ok=True)
    cluster.start_nodes("a", "b")
    time.sleep(3)  # Sites a and b may elect a primary, or wait.
    cluster.start_nodes("c")
    assert increment_counter(cluster) == count + 1


def test_member_reverted_together_with_its_witness_loses_writes_and_reports_them(cluster, tmp_path):
    """This is the limit that the guarantees state as an assumption."""
    increment_counter(cluster)
    cluster.kill_nodes("log-c1")
    wait_until_excluded(cluster, 2)
    shutil.copytree(cluster.directory / "data-b1", tmp_path / "witness")
    image = MachineImage(cluster, "log-b1", tmp_path / "image")
    cluster.kill_nodes("data-a1", "log-a1")
    cluster.start_nodes("log-c1")
    assert increment_counter(cluster) == 2
    time.sleep(1)  # Log-c1 stores that the write has committed.
    cluster.kill_nodes("c")
    cluster.reboot_nodes("b")
    image.restore_disk()
    shutil.copytree(tmp_path / "witness", cluster.directory / "data-b1", dirs_exist_ok=True)
    cluster.start_nodes("a", "b")
    assert increment_counter(cluster) == 2
    cluster.start_nodes("c")
    wait_until(
        lambda: any("quarantined" in item["message"] for item in cluster.get_status()["problems"]),
        "log-c1 quarantines the lost write",
    )
