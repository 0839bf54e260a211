"""The upgrade from the previous release, whose executable scripts/test-upgrade builds."""

import os
from pathlib import Path

import pytest

from harness import KEELKV, wait_until


@pytest.fixture
def previous_cluster(start_cluster):
    executable = Path(os.environ["KEELKV_PREVIOUS_EXECUTABLE"])
    return start_cluster(shard_count=3, executable=executable)


def test_restart_with_this_release_keeps_every_write(previous_cluster, start_load):
    cluster = previous_cluster
    load = start_load(cluster)
    cluster.run_cluster("snapshot")
    load.wait_for_progress()
    cluster.stop_cluster()
    cluster.executable = KEELKV
    cluster.start_cluster()
    assert Path(f"/proc/{cluster.get_node('data-a1')['pid']}/exe").samefile(KEELKV)
    load.wait_for_progress()
    cluster.wait_until_healthy()
    # The new log node refills from files that the previous release wrote.
    cluster.wipe_nodes("log-a1")
    cluster.start_nodes("log-a1")
    cluster.wait_until_healthy()
    cluster.run_cluster("reshard", "--shards", 4)
    cluster.run_cluster("snapshot")
    load.finish()


def test_node_of_the_previous_release_is_refused(previous_cluster):
    cluster = previous_cluster
    cluster.terminate_node("log-a1")
    cluster.executable = KEELKV
    cluster.start_nodes("log-a1")
    log_path = next(cluster.directory.rglob("log-a1.log"))
    advice = "start them all with the same release"
    wait_until(lambda: advice in log_path.read_text(), "the new node names the mismatch")
