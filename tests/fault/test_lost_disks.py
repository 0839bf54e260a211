"""Wiped, rolled-back, corrupt and full disks under load lose no acknowledged write."""

import random
import shutil
import time
from pathlib import Path

import pytest

from harness import SITES, ReplyError

DATA_NODES = [f"data-{site}1" for site in SITES]
LOG_NODES = [f"log-{site}1" for site in SITES]
# Several election timeouts.
UNAVAILABLE_S = 3
FLIPPED_BIT_COUNT = 8


def get_disk(cluster, node):
    return Path(cluster.get_node(node)["directory"])


def copy_disk(cluster, node, destination):
    cluster.pause_nodes(node)
    shutil.copytree(get_disk(cluster, node), destination)
    cluster.resume_nodes(node)


def restore_disk(cluster, node, source):
    shutil.rmtree(get_disk(cluster, node))
    shutil.move(source, get_disk(cluster, node))


def rebuild_data_nodes_without(cluster, load, *log_nodes):
    """Makes every data node rebuild while `log_nodes` are down."""
    cluster.kill_nodes(*log_nodes, *DATA_NODES)
    cluster.start_nodes(*DATA_NODES)
    load.wait_for_progress()
    cluster.start_nodes(*log_nodes)


@pytest.mark.parametrize("takes_snapshot", [False, True], ids=["log", "snapshot"])
def test_every_data_node_is_wiped(start_cluster, start_load, takes_snapshot):
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster)
    for _ in range(2):
        if takes_snapshot:
            cluster.run_cluster("snapshot")
            assert all(shard["trim_lsn"] > 0 for shard in cluster.get_status()["shards"])
        cluster.wipe_nodes(*DATA_NODES)
        cluster.start_nodes(*DATA_NODES)
        load.wait_for_progress()
    load.finish()


@pytest.mark.parametrize("takes_snapshot", [False, True], ids=["log", "snapshot"])
def test_each_log_node_is_wiped_in_turn(start_cluster, start_load, takes_snapshot):
    cluster = start_cluster(shard_count=2)
    load = start_load(cluster)
    for node in LOG_NODES:
        if takes_snapshot:
            cluster.run_cluster("snapshot")
        cluster.wipe_nodes(node)
        cluster.start_nodes(node)
        load.wait_for_progress()
        cluster.wait_until_healthy()
    rebuild_data_nodes_without(cluster, load, "log-a1")
    load.finish()


def test_site_returns_empty_after_the_log_was_trimmed(start_cluster, start_load):
    """Site a also holds the controller."""
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster)
    assert cluster.get_status()["cluster"]["controller"] == "data-a1"
    cluster.wipe_nodes("a")
    load.wait_for_progress()
    cluster.run_cluster("snapshot")
    cluster.start_nodes("a")
    cluster.wait_until_healthy()
    rebuild_data_nodes_without(cluster, load, "log-b1")
    load.finish()


def test_replica_behind_the_trim_point_never_goes_backwards(start_cluster, start_load):
    cluster = start_cluster()
    load = start_load(cluster)
    for site in ("b", "c"):
        cluster.isolate_site(site)
        load.wait_for_progress()
        cluster.run_cluster("snapshot")
        cluster.heal_network()
        cluster.wait_until_healthy()
    load.finish()


def test_every_machine_loses_power(start_cluster, start_load):
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster)
    for _ in range(2):
        cluster.reboot_nodes(*SITES)
        cluster.start_nodes(*SITES)
        load.wait_for_progress()
        cluster.run_cluster("snapshot")
    load.finish()


@pytest.mark.parametrize("stop_method", ["kill_nodes", "reboot_nodes"])
def test_log_node_is_restored_from_old_copy(start_cluster, start_load, tmp_path, stop_method):
    cluster = start_cluster(shard_count=2)
    load = start_load(cluster)
    copy_disk(cluster, "log-b1", tmp_path / "old")
    load.wait_for_progress()
    getattr(cluster, stop_method)("log-b1")
    restore_disk(cluster, "log-b1", tmp_path / "old")
    cluster.start_nodes("log-b1")
    cluster.wait_until_healthy()
    rebuild_data_nodes_without(cluster, load, "log-a1")
    load.finish()


@pytest.mark.parametrize("damage", ["rolled_back", "rolled_back_and_rebooted", "wiped"])
def test_damaged_log_node_waits_for_the_only_other_holder(
    start_cluster, start_load, tmp_path, damage
):
    cluster = start_cluster(shard_count=2)
    load = start_load(cluster)
    cluster.kill_nodes("c")
    copy_disk(cluster, "log-b1", tmp_path / "old")
    # Only sites a and b have these writes.
    load.wait_for_progress()
    cluster.kill_nodes("a")
    (cluster.reboot_nodes if damage == "rolled_back_and_rebooted" else cluster.kill_nodes)("b")
    restore_disk(cluster, "log-b1", tmp_path / "old")
    if damage == "wiped":
        cluster.wipe_nodes("log-b1")
    write_count = load.recorder.acknowledged_write_counts.total()
    cluster.start_nodes("b", "c")
    time.sleep(UNAVAILABLE_S)
    assert load.recorder.acknowledged_write_counts.total() == write_count
    problems = cluster.get_status()["problems"]
    assert any("log-a1" in problem["message"] for problem in problems), problems
    cluster.start_nodes("a")
    load.finish()


def flip_bits(path, generator):
    """Flips bits in the part of the file that has been written."""
    data = bytearray(path.read_bytes())
    written_size = len(data.rstrip(b"\0"))
    for _ in range(FLIPPED_BIT_COUNT if written_size else 0):
        data[generator.randrange(written_size)] ^= 1 << generator.randrange(8)
    with path.open("r+b") as file:
        file.write(data)


@pytest.mark.parametrize("pattern", ["journal", "segment-*", "snapshot-*", "manifest-*"])
def test_bits_flip_on_one_log_node(start_cluster, start_load, pattern):
    cluster = start_cluster(shard_count=2)
    load = start_load(cluster)
    cluster.run_cluster("snapshot")
    load.wait_for_progress()
    # A clean stop writes the journal's records to segments.
    (cluster.kill_nodes if pattern == "journal" else cluster.terminate_node)("log-b1")
    paths = sorted(get_disk(cluster, "log-b1").glob(pattern))
    assert paths
    for path in paths:
        flip_bits(path, random.Random(0))
    cluster.start_nodes("log-b1")
    # The data node in site b reads from the damaged log node first.
    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes("data-b1")
    load.wait_for_progress()
    cluster.start_nodes("data-a1", "data-c1")
    cluster.wait_until_healthy()
    rebuild_data_nodes_without(cluster, load, "log-a1")
    load.finish()


def test_disks_fill_and_a_snapshot_frees_them(start_cluster, start_load):
    settings = {
        "log_nodes.max_disk_size": "200MiB",
        "snapshots.min_log_size": "100GiB",
        "controller.trim_when_disk_is_low": "false",
    }
    cluster = start_cluster(settings=settings)
    load = start_load(cluster)
    value = random.Random(0).randbytes(1 << 20)
    refused_write_count = 0
    with cluster.create_client(timeout_s=120) as client:
        for _ in range(400):
            try:
                client.execute("SET", "filler", value)
            except ReplyError:
                messages = [problem["message"] for problem in cluster.get_status()["problems"]]
                # Two full disks leave no quorum.
                refused_write_count += sum("disk is full" in message for message in messages) >= 2
                cluster.run_cluster("snapshot")
    # The values are twice the size of a disk, so writes must also have resumed after a refusal.
    assert refused_write_count >= 2
    # The last write may have filled the disks without being refused, and automatic trims are off.
    cluster.run_cluster("snapshot")
    load.finish()
