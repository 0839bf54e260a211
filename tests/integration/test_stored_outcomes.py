"""Snapshots and logs with the outcomes of an endpoint's requests are loaded and restored."""

from harness import run_keelkv

DATA_NODES = ("data-a1", "data-b1", "data-c1")
KEYS = [f"counter:{index}" for index in range(50)]


def increment_counters(connection, expected_value):
    """Each receipt carries the reply of a read."""
    commands = [command for key in KEYS for command in (("EXISTS", key), ("INCR", key))]
    assert connection.execute_pipeline(commands)[1::2] == [expected_value] * len(KEYS)


def test_outcomes_are_loaded_from_a_snapshot_and_skipped_by_a_restore(start_cluster, tmp_path):
    settings = {"server.write_timeout": "20s"}
    cluster = start_cluster(shard_count=2, settings=settings)
    with cluster.connect_to_endpoint("cluster", "a") as connection:
        increment_counters(connection, 1)
        cluster.run_cluster("snapshot")
        # These receipts name an origin that only the snapshot defines.
        increment_counters(connection, 2)
    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes(*DATA_NODES)
    with cluster.connect_to_endpoint("cluster", "a") as connection:
        increment_counters(connection, 3)

    archive = ("--archive", tmp_path / "archive")
    run_keelkv("backup", "run", "--config", cluster.directory / "keelkv.toml", *archive, "--once")
    run_keelkv("backup", "history", *archive)
    restored_cluster = start_cluster(settings=settings)
    run_keelkv("restore", *archive, "--address", restored_cluster.address)
    with restored_cluster.connect_to_endpoint("cluster", "a") as connection:
        increment_counters(connection, 4)
