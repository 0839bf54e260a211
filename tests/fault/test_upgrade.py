"""The rolling upgrade from the previous release, which scripts/build-previous-release builds."""

import json
from pathlib import Path

import pytest

from harness import KEELKV
from harness.paths import PREVIOUS_KEELKV

NODE_NAMES = [f"{role}-{site}1" for site in "abc" for role in ("log", "data")]


@pytest.fixture
def previous_cluster(start_cluster):
    return start_cluster(shard_count=3, executable=PREVIOUS_KEELKV)


def restart_node(cluster, name, executable):
    cluster.terminate_node(name)
    cluster.executable = executable
    cluster.start_nodes(name)
    assert Path(f"/proc/{cluster.get_node(name)['pid']}/exe").samefile(executable)
    cluster.wait_until_healthy()


def get_cluster_version(cluster):
    return json.loads(cluster.run_cluster("status", "--json").stdout)["cluster"]["version"]


def test_rolling_upgrade_with_a_rollback_fails_no_write(previous_cluster, start_load):
    cluster = previous_cluster
    load = start_load(cluster)
    for name in NODE_NAMES:
        restart_node(cluster, name, KEELKV)
        load.wait_for_progress()
    assert get_cluster_version(cluster) == 1
    cluster.run_cluster("snapshot")
    for executable in (PREVIOUS_KEELKV, KEELKV):
        for name in ("log-b1", "data-b1"):
            restart_node(cluster, name, executable)
            load.wait_for_progress()
    cluster.run_cluster("finalize-upgrade")
    assert get_cluster_version(cluster) == 2
    load.wait_for_progress()
    load.finish()
