"""Tests what data nodes remember about their logs, and faults of the files that store it."""

import re
import shutil
import time
from pathlib import Path

import pytest

from harness import SITES, wait_until

pytestmark = pytest.mark.prefers_memory


def increment_counter(cluster):
    with cluster.create_client() as client:
        return client.execute("INCR", "counter")


def wait_for_witnesses(cluster):
    """Returns once each data node has written its files after a new write."""
    increment_counter(cluster)
    cluster.wait_until_replicated()
    paths = [cluster.directory / f"data-{site}1" / "witness-1" for site in SITES]
    wait_until(lambda: all(path.exists() for path in paths), "each data node has a witness")
    time.sleep(1)  # Each copy stores its observations twice a second.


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
    cluster.start_nodes("a", "b")
    assert increment_counter(cluster) == 2
    cluster.reboot_nodes("data-a1", "data-b1")
    cluster.start_nodes(*SITES)
    assert increment_counter(cluster) == 3


def test_member_reverted_to_state_of_its_witness_loses_writes_and_reports_them(cluster, tmp_path):
    """This is the limit that the guarantees state as an assumption."""
    wait_for_witnesses(cluster)
    mappings = Path(f"/proc/{cluster.get_node('log-b1')['pid']}/maps").read_text()
    proof_path = Path(re.findall(r"/dev/shm/keelkv-restart-proof\S+", mappings)[0])
    directory = cluster.directory / "log-b1"
    cluster.kill_nodes("a", "b")
    proof = proof_path.read_bytes()
    shutil.copytree(directory, tmp_path / "image")
    cluster.start_nodes("log-b1")
    assert increment_counter(cluster) == 2
    time.sleep(1)  # Log-c1 stores that the write has committed.
    cluster.kill_nodes("b", "c")
    shutil.rmtree(directory)
    shutil.move(tmp_path / "image", directory)
    proof_path.write_bytes(proof)
    cluster.start_nodes("a", "b")
    assert increment_counter(cluster) == 2
    cluster.start_nodes("c")
    wait_until(
        lambda: any("quarantined" in item["message"] for item in cluster.get_status()["problems"]),
        "log-c1 quarantines the lost write",
    )
