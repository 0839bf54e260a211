"""Any value that the store accepts can be moved, snapshotted and restored."""

from harness import find_key_in_slots, run_keelkv

MIB = 1 << 20
DATA_NODES = ("data-a1", "data-b1", "data-c1")
# The first move of a resharding takes this slot.
KEY = find_key_in_slots(range(16384 - 512, 16384))
# With this name, the large element needs a record of over 64 MiB.
LONG_KEY = f"{{{KEY}}}" + "n" * 100_000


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

    archive = ("--archive", tmp_path / "archive")
    run_keelkv("backup", "run", "--config", cluster.directory / "keelkv.toml", *archive, "--once")
    restored_cluster = start_cluster(settings=settings)
    run_keelkv("restore", *archive, "--address", restored_cluster.address)
    check_value(restored_cluster, elements)
