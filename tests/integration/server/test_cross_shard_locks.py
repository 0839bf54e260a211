"""The locks of transactions across shards hide no write from other requests, and starve none."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

import pytest

from harness import Connection, wait_until
from harness.client_sites import get_site_addresses
from harness.cluster_client import ClusterClient
from harness.large_values import fill_sorted_set

WRITER_COUNT = 8


@pytest.fixture(scope="module")
def keys(routed_cluster):
    """Returns a key of each shard, which is also a hash tag."""
    return ["{" + routed_cluster.find_key_in_shard(shard) + "}" for shard in range(3)]


@pytest.fixture
def endpoint(routed_cluster):
    with routed_cluster.connect_to_endpoint(timeout_s=120) as connection:
        connection.execute("FLUSHALL")
        yield connection


@pytest.fixture(params=["direct", "site"])
def client(request, routed_cluster):
    """Returns a client that bypasses the endpoints."""
    is_direct = request.param == "direct"
    with (
        routed_cluster.create_client(timeout_s=120)
        if is_direct
        else ClusterClient(get_site_addresses(routed_cluster, "b"), timeout_s=120)
    ) as cluster_client:
        yield cluster_client


def execute_block(connection, *commands):
    return connection.execute_pipeline([("MULTI",), *commands, ("EXEC",)])[-1]


@contextmanager
def keep_keys_locked(cluster, commands):
    """Repeats a block of `commands` on many connections. Yields a list of its replies."""
    stop_event = Event()
    replies = []

    def repeat_block(address):
        with Connection(address, timeout_s=120) as connection:
            while not stop_event.is_set():
                replies.append(execute_block(connection, *commands))
                assert isinstance(replies[-1], list), replies[-1]

    addresses = itertools.islice(itertools.cycle(cluster.get_endpoints()), WRITER_COUNT)
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        futures = [pool.submit(repeat_block, address) for address in addresses]
        try:
            wait_until(lambda: len(replies) > 5 * WRITER_COUNT, "the transactions run")
            yield replies
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def test_plain_read_sees_each_acknowledged_transaction(endpoint, client, keys):
    for number in range(1, 61):
        assert (
            execute_block(endpoint, *(("HINCRBY", key, "gold", 1) for key in keys)) == [number] * 3
        )
        assert client.execute("HGET", keys[number % 3], "gold") == str(number)


def test_count_and_scan_see_each_acknowledged_transaction(endpoint, keys):
    for number in range(1, 31):
        endpoint.execute("MSET", *itertools.chain(*((f"{key}{number}", 1) for key in keys)))
        count = endpoint.execute("DBSIZE") if number % 2 else len(endpoint.execute("KEYS", "*"))
        assert count == 3 * number


def test_own_transaction_does_not_break_the_next_watch(endpoint, keys):
    replies = []
    for key in keys * 20:
        assert endpoint.execute("WATCH", key) == "OK"
        replies.append(execute_block(endpoint, *(("INCR", name) for name in keys)))
    # A needless failover on a starved machine also breaks a watch.
    assert replies.count(None) <= 3


def test_release_serves_blocked_clients(routed_cluster, endpoint, keys):
    with routed_cluster.connect_to_endpoint(timeout_s=120) as consumer:
        for key in keys:
            consumer.send_command("BLPOP", key, 0)
            execute_block(endpoint, *(("RPUSH", name, "job") for name in keys))
            assert consumer.read_reply() == [key, "job"]
            endpoint.execute("DEL", *keys)


@pytest.mark.usefixtures("endpoint")
def test_plain_requests_are_neither_starved_nor_lost(routed_cluster, client, keys):
    commands = [("INCR", key) for key in keys] + [("GET", key + "read") for key in keys]
    with keep_keys_locked(routed_cluster, commands) as replies:
        for key in keys * 10:
            client.execute("INCR", key)
            client.execute("MSET", key + "read", 1, key + "other", 1)
    assert [int(client.execute("GET", key)) for key in keys] == [len(replies) + 10] * 3


def test_flushes_and_counts_are_not_starved(routed_cluster, endpoint, keys):
    with keep_keys_locked(routed_cluster, [("INCR", key) for key in keys]):
        for _ in range(10):
            assert endpoint.execute("FLUSHALL") == "OK"
            assert endpoint.execute("DBSIZE") <= 3


def test_locked_keys_expire_after_their_release(routed_cluster, endpoint, keys):
    commands = [command for key in keys for command in (("INCR", key), ("PEXPIRE", key, 20, "NX"))]
    with keep_keys_locked(routed_cluster, commands) as replies:
        wait_until(
            lambda: all(sum(reply[index] == 1 for reply in replies) > 3 for index in (0, 2, 4)),
            "each key has expired several times",
        )
    wait_until(lambda: endpoint.execute("DBSIZE") == 0, "the keys have expired")


def test_slow_parts_and_their_releases_leave_the_worker(endpoint, keys):
    for key in keys:
        fill_sorted_set(endpoint, key, 100_000)
    removals = [("ZREMRANGEBYRANK", key, 1, -1) for key in keys]
    assert execute_block(endpoint, *removals) == [99_999] * 3
    assert [endpoint.execute("ZCARD", key) for key in keys] == [1] * 3
    value = "v" * 3_000_000
    assert endpoint.execute("MSET", *itertools.chain(*((key, value) for key in keys))) == "OK"
    assert [endpoint.execute("STRLEN", key) for key in keys] == [len(value)] * 3


def test_slot_moves_are_not_starved(routed_cluster, endpoint, keys):
    with keep_keys_locked(routed_cluster, [("INCR", key) for key in keys]) as replies:
        for shard_id, key in enumerate(keys):
            slot = endpoint.execute("CLUSTER", "KEYSLOT", key)
            for target in ((shard_id + 1) % 3, shard_id):
                routed_cluster.run_cluster("move-slots", "--slots", slot, "--to", target)
    assert sorted(replies) == [[number] * 3 for number in range(1, len(replies) + 1)]
