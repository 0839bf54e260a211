"""A transaction across shards commits or gets OOM on a nearly full node, and leaves no lock."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import ReplyError, wait_until
from harness.limits import MIB, check_peak_memory

pytestmark = pytest.mark.prefers_memory

VALUE_BYTES = 7_500_000
SCRIPT = f"""
redis.call('MSET', KEYS[1], 1, KEYS[2], 1, KEYS[3], string.rep('x', {VALUE_BYTES}))
return 1
"""


def test_large_release_is_exempt_from_the_limit_of_client_buffers(start_cluster):
    cluster = start_cluster(
        shard_count=2,
        settings={"server.max_client_buffer_size": "2MiB", "server.write_timeout": "20s"},
    )
    home, part = ("{" + cluster.find_key_in_shard(shard_id) + "}" for shard_id in range(2))
    keys = [home + "first", home + "second", part + "large"]
    with cluster.connect_to_endpoint() as client:
        assert client.execute("EVAL", SCRIPT, len(keys), *keys) == 1
        assert client.execute("STRLEN", keys[2]) == VALUE_BYTES


@pytest.mark.soak
def test_large_change_of_a_participant_whose_memory_fills(start_cluster):
    cluster = start_cluster(
        shard_count=2,
        worker_count=1,
        up_arguments=["--data-nodes", 2],
        settings={"data_nodes.max_memory": "128MiB", "server.write_timeout": "20s"},
    )
    home, part = ("{" + cluster.find_key_in_shard(shard_id) + "}" for shard_id in range(2))
    keys = [home + "first", home + "second", part + "large"]
    with cluster.connect_to_endpoint(timeout_s=60) as client:
        for step in range(100):
            writes = [("SET", f"{part}{step}:{index}", os.urandom(20_000)) for index in range(100)]
            is_full = client.execute_pipeline(writes) != ["OK"] * len(writes)
            (reply,) = client.execute_pipeline([("EVAL", SCRIPT, len(keys), *keys)])
            is_refused = isinstance(reply, ReplyError)
            assert reply.code == "OOM" and step > 0 if is_refused else reply == 1
            assert client.execute("STRLEN", keys[2]) == (0 if is_refused else VALUE_BYTES)
            assert client.execute("DEL", *keys) == (0 if is_refused else len(keys))
            if is_full:
                return
    pytest.fail("the participant never reached its memory limit")


# Concurrent clients of one process can read so slowly that the endpoint disconnects one.
@pytest.mark.parametrize("client_count", [1, pytest.param(12, marks=pytest.mark.soak)])
def test_large_reads_stay_within_the_memory_limit(start_cluster, client_count):
    cluster = start_cluster(
        shard_count=3, settings={"data_nodes.max_memory": "256MiB", "server.write_timeout": "20s"}
    )
    values = {f"key{index}": os.urandom(50_000).hex() for index in range(300)}

    def read_values(repeat_count):
        with cluster.connect_to_endpoint(timeout_s=120) as connection:
            (reply,) = connection.execute_pipeline([("MGET", *list(values) * repeat_count)])
        is_refused = isinstance(reply, ReplyError)
        assert reply.code == "OOM" if is_refused else reply == list(values.values()) * repeat_count
        return not is_refused

    with cluster.connect_to_endpoint(timeout_s=120) as client:
        client.execute_pipeline([("SET", *item) for item in values.items()])
        (reply,) = client.execute_pipeline([("DEL", *(f"k{index}" for index in range(1_100_000)))])
        assert "no memory for 1100001 arguments" in reply.message
    wait_until(lambda: read_values(1), "a read of 30 MB succeeds")
    with ThreadPoolExecutor(client_count) as pool:
        assert not read_values(10)
        read_values(3)
        list(pool.map(read_values, [1] * client_count))
    check_peak_memory(cluster, 256 * MIB)
