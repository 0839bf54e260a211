"""Any value that the store accepts can be moved, snapshotted and restored."""

import pytest

from harness import find_key_in_slots, run_keelkv

MIB = 1 << 20
DATA_NODES = ("data-a1", "data-b1", "data-c1")
# The first move of a resharding takes this slot.
KEY = find_key_in_slots(range(16384 - 512, 16384))
# With this name, the large element needs a record of over 64 MiB.
LONG_KEY = f"{{{KEY}}}" + "n" * 100_000


def back_up_and_restore(cluster, archive_directory, restored_cluster):
    archive = ("--archive", archive_directory)
    run_keelkv("backup", "run", "--config", cluster.directory / "keelkv.toml", *archive, "--once")
    run_keelkv("restore", *archive, "--address", restored_cluster.address)


def check_value(cluster, elements):
    with cluster.create_client() as client:
        is_equal = client.execute("LRANGE", LONG_KEY, 0, -1) == elements
    assert is_equal


def test_list_with_the_largest_element_is_moved_snapshotted_and_restored(start_cluster, tmp_path):
    settings = {"server.write_timeout": "30s"}
    cluster = start_cluster(settings=settings)
    elements = ["a" * 9000, "b" * (64 * MIB - 100)]
    with cluster.create_client() as client:
        for element in elements:
            client.execute("RPUSH", KEY, element)
        client.execute("RENAME", KEY, LONG_KEY)

    cluster.run_cluster("reshard", "--shards", 2, "--timeout", 60)
    cluster.run_cluster("snapshot")
    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes(*DATA_NODES)
    check_value(cluster, elements)

    restored_cluster = start_cluster(settings=settings)
    back_up_and_restore(cluster, tmp_path / "archive", restored_cluster)
    check_value(restored_cluster, elements)


def describe_stream(cluster):
    with cluster.connect_to_primary() as connection:
        connection.execute("HELLO", 3)
        stream = connection.execute("XINFO", "STREAM", KEY, "FULL", "COUNT", 0)
    for consumer in stream["groups"][0]["consumers"]:
        del consumer["seen-time"], consumer["active-time"]
    return stream


@pytest.mark.parametrize(
    "deletion",
    [("XDEL", "2-0", "500-0", "1000-0"), ("XTRIM", "MAXLEN", 10), ("XTRIM", "MAXLEN", 0)],
)
def test_stream_whose_pending_entries_exceed_a_record_is_restored(
    start_cluster, tmp_path, deletion
):
    cluster, restored_cluster = start_cluster(), start_cluster()
    # Each pending entry stores the name of its group twice.
    group = "g" * 40_000
    with cluster.connect_to_primary() as connection:
        connection.execute_pipeline([("XADD", KEY, index + 1, "f", index) for index in range(1000)])
        connection.execute("XGROUP", "CREATE", KEY, group, 0)
        for consumer in range(20):
            connection.execute(
                "XREADGROUP", "GROUP", group, consumer, "COUNT", 50, "STREAMS", KEY, ">"
            )
        connection.execute(deletion[0], KEY, *deletion[1:])
    back_up_and_restore(cluster, tmp_path / "archive", restored_cluster)
    assert describe_stream(restored_cluster) == describe_stream(cluster)
