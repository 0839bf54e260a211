"""Tests what data nodes remember about their logs, and faults of the files that store it."""

import shutil
import time

import pytest

from harness import SITES, wait_until
from harness.machine_image import find_shared_memory_path, restore_shared_memory

pytestmark = pytest.mark.prefers_memory

# Several election timeouts.
UNAVAILABLE_S = 3


def increment_counter(cluster):
    with cluster.create_client() as client:
        return client.execute("INCR", "counter")


def wait_for_witnesses(cluster):
    """Returns once each data node has written its files after a new write."""
    increment_counter(cluster)
    cluster.wait_until_replicated()
    paths = [cluster.directory / f"data-{site}1" / "witness-1" for site in SITES]
    wait_until(lambda: all(path.exists() for path in paths), "each data node has a witness")
    time.sleep(1)  # Each copy gets new sync marks once a second.


def truncate_files(directory):
    for path in directory.iterdir():
        path.write_bytes(path.read_bytes()[:-1])


def copy_files_of_other_node(directory):
    shutil.copytree(directory.with_name("data-c1"), directory, dirs_exist_ok=True)


def replace_directory_by_file(directory):
    shutil.rmtree(directory)
    directory.touch()


@pytest.mark.parametrize(
    "damage_witness",
    [shutil.rmtree, truncate_files, copy_files_of_other_node, replace_directory_by_file],
)
def test_nodes_serve_with_unusable_witness_files(cluster, damage_witness):
    wait_for_witnesses(cluster)
    cluster.kill_nodes(*SITES)
    for name in ("data-a1", "data-b1"):
        damage_witness(cluster.directory / name)
    cluster.start_nodes("a", "b", "log-c1")
    assert increment_counter(cluster) == 2
    cluster.reboot_nodes("data-a1", "data-b1")
    cluster.start_nodes(*SITES)
    assert increment_counter(cluster) == 3


def test_member_reverted_to_state_of_its_witness_waits_for_the_other_holder(cluster, tmp_path):
    wait_for_witnesses(cluster)
    proof_path = find_shared_memory_path(cluster.get_node("log-b1")["pid"])
    directory = cluster.directory / "log-b1"
    cluster.kill_nodes("a", "b")
    proof = proof_path.read_bytes()
    shutil.copytree(directory, tmp_path / "image")
    cluster.start_nodes("log-b1")
    assert increment_counter(cluster) == 2
    cluster.kill_nodes("b", "c")
    shutil.rmtree(directory)
    shutil.move(tmp_path / "image", directory)
    restore_shared_memory(proof_path, proof)
    cluster.start_nodes("a", "b")
    wait_until(
        lambda: any(shard.get("needs_forced_recovery") for shard in cluster.get_status()["shards"]),
        "shard 0 waits",
    )
    time.sleep(UNAVAILABLE_S)
    assert cluster.get_shard()["primary"] is None
    cluster.start_nodes("c")
    assert increment_counter(cluster) == 3
    cluster.wait_until_healthy()
