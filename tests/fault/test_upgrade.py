"""The rolling upgrade from the previous release, which scripts/build-previous-release builds."""

import json
from pathlib import Path

import pytest

from harness import KEELKV, backup, run_keelkv, wait_until
from harness.paths import PREVIOUS_KEELKV
from history.connection import CONNECTION_LOST
from history.linearizability import check_history
from history.operations import Action, Outcome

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


def check_no_outcome_is_uncertain(operations):
    """The recorder also sends to a node that is exiting, which must not execute those requests."""
    for operation in operations:
        if operation.outcome == Outcome.UNKNOWN and operation.action != Action.EXPIRE:
            assert operation.result == CONNECTION_LOST, operation
            operation.outcome = Outcome.REFUSED
    assert not check_history(operations)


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
    check_no_outcome_is_uncertain(load.finish())
    assert [phase["unknown_writes"] for phase in load.game_report["measurements"]] == [0]


def test_finalization_needs_every_process_and_then_refuses_old_ones(previous_cluster, tmp_path):
    cluster = previous_cluster
    archive = ["--archive", tmp_path / "archive"]

    def get_refusal():
        result = cluster.run_cluster("finalize-upgrade", address=cluster.address, check=False)
        assert result.returncode != 0
        return result.stderr.strip()

    backup.write_keys(cluster, "before")
    for name in NODE_NAMES[:-2]:
        restart_node(cluster, name, KEELKV)
    assert get_refusal().endswith("before finalizing: data-c1, log-c1")
    cluster.kill_nodes("c")
    assert "data-c1 is unreachable" in get_refusal()
    cluster.start_nodes("c")
    cluster.wait_until_healthy()
    with backup.run_backup(cluster, archive, executable=PREVIOUS_KEELKV):
        backup.wait_until_archived(archive)
        assert get_refusal().endswith("before finalizing: backup")
    backup.run_backup_once(cluster, archive)
    with cluster.connect_to_primary() as primary:
        key = cluster.find_key_in_shard(0)
        requests = [("MIGRATION", "SWAP", key, "", "state"), ("MIGRATION", "BEGIN", key, 1)]
        assert all("finalize" in str(reply) for reply in primary.execute_pipeline(requests))
    cluster.run_cluster("finalize-upgrade")

    # The log nodes remember the version without any data node of this release.
    cluster.reboot_nodes(*NODE_NAMES)
    arguments = ["--config", cluster.directory / "keelkv.toml", "--name", "log-a1"]
    result = run_keelkv("log-node", *arguments, executable=PREVIOUS_KEELKV, check=False)
    assert "has format version 4" in result.stderr
    cluster.start_nodes("log-a1", "log-b1", "log-c1")
    cluster.executable = PREVIOUS_KEELKV
    cluster.start_nodes("data-a1")
    log_path = next(cluster.directory.rglob("log-a1.log"))
    refusal = 'node "data-a1" has protocol versions 3-3'
    wait_until(lambda: refusal in log_path.read_text(), "the log node refuses the data node")

    cluster.kill_nodes("data-a1")
    cluster.executable = KEELKV
    cluster.start_nodes("data-a1", "data-b1", "data-c1")
    cluster.wait_until_healthy()
    backup.write_keys(cluster, "after")
    backup.run_backup_once(cluster, archive)
    assert backup.count_archived_keys(archive) == backup.count_keys(cluster) == 40
