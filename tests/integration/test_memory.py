"""Tests resident memory after churn, the limit on every node with a copy, and the
memory of tokens.
"""

import itertools
import random
import re
from pathlib import Path

import pytest

from harness import ReplyError, wait_until
from harness.info import read_info
from harness.metrics import get_metrics_address, read_metrics

MIB = 1 << 20
KEYS_PER_BATCH = 500


def list_data_nodes(cluster):
    return [
        node["name"] for node in cluster.get_status()["nodes"] if node["name"].startswith("data")
    ]


def read_peak_resident_bytes(cluster, node_name):
    status = Path(f"/proc/{cluster.get_node(node_name)['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) * 1024


def check_peak_memory(cluster, max_memory_bytes):
    peaks = {name: read_peak_resident_bytes(cluster, name) for name in list_data_nodes(cluster)}
    print("peak resident MiB:", {name: size // MIB for name, size in peaks.items()})
    assert max(peaks.values()) <= 1.1 * max_memory_bytes


def set_keys(connection, keys, value):
    connection.execute("MSET", *itertools.chain.from_iterable((key, value) for key in keys))


def list_batch_keys(tag, batch_index):
    return [f"{{{tag}}}:{batch_index}:{index}" for index in range(KEYS_PER_BATCH)]


def fill_until_refused(connection, tag, max_bytes, value_bytes=1000):
    """Returns the keys written before the first OOM, or before `max_bytes` of values."""
    written_keys = []
    while len(written_keys) * value_bytes < max_bytes:
        keys = list_batch_keys(tag, len(written_keys))
        try:
            set_keys(connection, keys, b"x" * value_bytes)
        except ReplyError as error:
            assert error.code == "OOM"
            break
        written_keys += keys
    return written_keys


@pytest.mark.parametrize(
    ("round_bytes", "max_memory_mib"),
    [(50_000_000, 256), pytest.param(400_000_000, 1024, marks=pytest.mark.soak)],
)
def test_resident_memory_follows_the_data_after_churn(start_cluster, round_bytes, max_memory_mib):
    cluster = start_cluster(settings={"data_nodes.max_memory": f"{max_memory_mib}MiB"})
    generator = random.Random(1)
    kept_batches = []
    with cluster.connect_to_primary() as connection:
        for value_bytes in [300, 450, 700, 1000, 1400, 1900, 2500, 3300]:
            value = generator.randbytes(value_bytes // 2).hex()
            batch_count = round_bytes // value_bytes // KEYS_PER_BATCH
            batches = [list_batch_keys(tag, value_bytes) for tag in range(batch_count)]
            for keys in batches:
                set_keys(connection, keys, value)
            for keys in batches:
                generator.shuffle(keys)
                connection.execute("DEL", *keys[KEYS_PER_BATCH // 10 :])
                kept_batches.append((keys[: KEYS_PER_BATCH // 10], value))
    cluster.wait_until_replicated()

    for node_name in list_data_nodes(cluster):
        address = get_metrics_address(cluster, node_name)

        def read_compact_sizes(address=address):
            metrics = read_metrics(address)
            sizes = metrics["keelkv_memory_bytes"], metrics["process_resident_memory_bytes"]
            return sizes if sizes[1] <= 1.2 * sizes[0] + 100 * MIB else None

        sizes = wait_until(read_compact_sizes, f"{node_name} returns its free memory", 60, 0.2)
        print(node_name, "data and resident MiB:", [size // MIB for size in sizes])
        assert read_metrics(address)["keelkv_defragmented_bytes_total"] > 0
    check_peak_memory(cluster, max_memory_mib * MIB)
    with cluster.connect_to_primary() as primary, cluster.connect_to_replica() as replica:
        for connection, (keys, value) in itertools.product([primary, replica], kept_batches):
            assert connection.execute("MGET", *keys) == [value] * len(keys)


def test_every_defragmentation_pass_ends(start_cluster):
    cluster = start_cluster(worker_count=2)
    value = random.Random(1).randbytes(1000)
    batches = [list_batch_keys(tag, 0) for tag in range(120)]
    with cluster.connect_to_primary() as connection:
        for keys in batches:
            set_keys(connection, keys, value)
        for keys in batches:
            connection.execute("DEL", *keys[::2])

    for node_name in list_data_nodes(cluster):
        address = get_metrics_address(cluster, node_name)

        def has_finished_pass(address=address):
            metrics = read_metrics(address)
            return (
                metrics["keelkv_defragmented_bytes_total"] > 0
                and metrics["keelkv_defragmenting_workers"] == 0
            )

        wait_until(has_finished_pass, f"{node_name} finishes a defragmentation pass", 60, 0.2)


def test_full_node_of_a_replica_stops_growth_until_keys_are_deleted(start_cluster):
    max_memory_bytes = 192 * MIB
    cluster = start_cluster(
        shard_count=6,
        worker_count=1,
        settings={"data_nodes.max_memory": "192MiB"},
        up_arguments=["--data-nodes", 2],
    )
    shards_by_replica_node = {}
    for shard in cluster.get_status()["shards"]:
        for replica in shard["replicas"]:
            shards_by_replica_node.setdefault(replica["node"], []).append(shard["id"])
    shard_ids = max(shards_by_replica_node.values(), key=len)
    tags = {shard_id: cluster.find_key_in_shard(shard_id) for shard_id in shard_ids}
    keys_by_shard = {}
    for shard_id, tag in tags.items():
        with cluster.connect_to_primary(shard_id) as connection:
            keys_by_shard[shard_id] = fill_until_refused(connection, tag, 0.6 * max_memory_bytes)
    cluster.wait_until_replicated()
    check_peak_memory(cluster, max_memory_bytes)
    assert sum(map(len, keys_by_shard.values())) * 1024 > 0.6 * max_memory_bytes

    # This empties no slab, so only defragmentation can return the memory.
    with cluster.connect_to_primary(shard_ids[0]) as connection:
        deleted_keys = keys_by_shard[shard_ids[0]][::3]
        assert connection.execute("DEL", *deleted_keys) == len(deleted_keys)
    with cluster.connect_to_primary(shard_ids[1]) as connection:
        for index in range(20):
            command = ("SET", f"{{{tags[shard_ids[1]]}}}:{index}", "x" * MIB)
            wait_until(
                lambda command=command: connection.execute_pipeline([command]) == ["OK"],
                "the other shard grows again",
            )
    check_peak_memory(cluster, max_memory_bytes)


def test_rebuild_of_a_full_node_stays_within_the_limit(start_cluster):
    cluster = start_cluster(settings={"data_nodes.max_memory": "192MiB"})
    generator = random.Random(1)
    with cluster.connect_to_primary() as connection, pytest.raises(ReplyError, match=r"^OOM"):
        for tag in range(1000):
            # Values that do not compress make the snapshot large enough for many loader threads.
            pairs = [(key, generator.randbytes(1000)) for key in list_batch_keys(tag, 0)]
            connection.execute("MSET", *itertools.chain.from_iterable(pairs))
    node_name = cluster.get_shard()["replicas"][0]["node"]
    for _ in range(2):
        cluster.kill_nodes(node_name)
        cluster.start_nodes(node_name)
        address = get_metrics_address(cluster, node_name)
        cluster.wait_until_replicated()
        wait_until(
            lambda address=address: read_metrics(address)["keelkv_memory_bytes"] > 96 * MIB,
            f"{node_name} has its data",
        )
        check_peak_memory(cluster, 192 * MIB)
        cluster.run_cluster("snapshot")


def test_tokens_are_small_counted_and_can_be_purged(start_cluster):
    token_count = 20_000
    cluster = start_cluster()
    addresses = [get_metrics_address(cluster, name) for name in list_data_nodes(cluster)]

    def wait_for_token_count(count):
        wait_until(
            lambda: all(read_metrics(node)["keelkv_shard_tokens"] == count for node in addresses),
            f"every copy has {count} tokens",
        )

    tokens = [f"{{player:1234567}}:{index:036}" for index in range(token_count)]
    commands = [("IDEMPOTENT", token, "INCR", "{player:1234567}:gold") for token in tokens]
    with cluster.connect_to_primary() as connection:
        for first_index in range(0, token_count, 500):
            connection.execute_pipeline(commands[first_index : first_index + 500])
        info = read_info(connection, "memory")
        assert int(info["used_memory"]) < 86 * token_count
        assert 64 <= int(info["used_memory_idempotency_tokens"]) / token_count <= 78
        wait_for_token_count(token_count)
        assert connection.execute(*commands[0]) == 1
        assert connection.execute("FLUSHTOKENS") == "OK"
        wait_for_token_count(0)
        assert read_info(connection, "memory")["used_memory_idempotency_tokens"] == "0"
        assert connection.execute(*commands[0]) == token_count + 1


def test_deletion_with_a_token_works_at_the_limit(start_cluster):
    with start_cluster().connect_to_primary() as connection:
        connection.execute("MSET", "{t}a", 1, "{t}b", 2, "{t}c", 3)
        connection.execute("CONFIG", "SET", "maxmemory", 1)
        wait_until(
            lambda: connection.execute_pipeline([("SET", "{t}c", 3)]) != ["OK"], "SET is refused"
        )
        for _ in range(2):
            assert connection.execute("IDEMPOTENT", "{t}1", "DEL", "{t}a") == 1
        block = [("MULTI",), ("IDEMPOTENT", "{t}2"), ("DEL", "{t}b"), ("EXEC",)]
        assert connection.execute_pipeline(block)[-1] == ["OK", 1]
        script = ("EVAL", "return redis.call('INCR', KEYS[1])", 1, "{t}c")
        for command in [("INCR", "{t}c"), ("GET", "{t}c"), script]:
            with pytest.raises(ReplyError, match=r"^OOM"):
                connection.execute("IDEMPOTENT", "{t}3", *command)
        assert connection.execute("MGET", "{t}a", "{t}b", "{t}c") == [None, None, "3"]
