"""Tests checked histories in which a large write is running nearly all the time."""

import time
from datetime import datetime, timezone

import pytest

from harness import KEELKV_INSTRUMENTED, find_key_in_slots, run_keelkv, wait_until
from history.rollover import RolloverLoad, check_states, list_reads, parse_observation

pytestmark = pytest.mark.prefers_memory

# Resharding from one shard to two moves this slot.
TAG = "{" + find_key_in_slots(range(16_000, 16_384)) + "}"


@pytest.fixture
def start_rollovers(start_cluster):
    loads = []

    def start(cluster):
        loads.append(RolloverLoad(cluster, TAG))
        loads[-1].start()
        return loads[-1]

    yield start
    for load in loads:
        load.stop()


def test_primary_crashes_at_each_step(start_cluster, start_rollovers):
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED)
    load = start_rollovers(cluster)
    for point in ("shard_group_begun", "shard_fragment_committed", "shard_group_committed"):
        node = cluster.get_shard()["replicas"][-1]["node"]
        cluster.kill_nodes(node)
        cluster.start_nodes(node, environment={"KEELKV_CRASH_AT": point})

        def has_crashed():
            cluster.run_cluster("failover", "--shard", 0, "--to", node, "--timeout", 1, check=False)
            return cluster.get_node(node)["pid"] is None

        wait_until(has_crashed, f"{node} crashes at {point}")
        cluster.start_nodes(node)
        load.wait_for_progress()
        cluster.wait_until_replicated()
    load.finish()
    assert "rebuilding this copy" not in cluster.read_process_logs(10_000)


def test_cluster_restarts_from_a_snapshot_and_a_trimmed_log(cluster, start_rollovers):
    load = start_rollovers(cluster)
    cluster.run_cluster("snapshot")
    assert cluster.get_shard()["trim_lsn"] > 0
    load.wait_for_progress()
    cluster.kill_nodes("data-a1", "data-b1", "data-c1")
    cluster.start_nodes("data-a1", "data-b1", "data-c1")
    load.finish()
    assert "rebuilding this copy" not in cluster.read_process_logs(10_000)


def test_slot_moves(cluster, start_rollovers):
    load = start_rollovers(cluster)
    cluster.run_cluster("reshard", "--shards", 2)
    load.finish()
    with cluster.connect_to_primary(1) as connection:
        assert connection.execute("EXISTS", f"{TAG}destination") == 1


def test_restore_gives_a_state_of_the_history(start_cluster, start_rollovers, tmp_path):
    cluster = start_cluster()
    load = start_rollovers(cluster)
    load.finish()
    archive = ["--archive", tmp_path / "archive"]
    run_keelkv("backup", "run", "--config", cluster.directory / "keelkv.toml", *archive, "--once")

    rollover = [seen for seen in load.observations if seen.client == "rollover"][2]
    middle_s = (rollover.start_s + rollover.end_s) / 2 + time.time() - time.monotonic()
    middle = datetime.fromtimestamp(middle_s, timezone.utc).isoformat(timespec="milliseconds")
    target = start_cluster()
    run_keelkv("restore", *archive, "--address", target.address, "--time", middle)
    with target.connect_to_primary() as connection:
        restored = parse_observation("restore", 0, connection.execute_pipeline(list_reads(TAG)))
    assert restored.version in (rollover.version - 1, rollover.version)
    # A write that is open at the restored time never happened, so later versions do not bind it.
    check_states(
        [restored, *(seen for seen in load.observations if seen.version <= restored.version)]
    )


def test_missing_destination_lock_is_found(start_cluster, start_rollovers):
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED, environment={"KEELKV_ENABLE": "bug_skip_destination_lock"}
    )
    load = start_rollovers(cluster)
    with pytest.raises(AssertionError, match="never existed"):
        load.finish()
