"""Transactions across shards repeat none of the published bugs of similar systems."""

import itertools
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from graphlib import TopologicalSorter

import pytest

from harness import KEELKV_INSTRUMENTED, SITES, Connection, ReplyError, wait_until
from harness.metrics import get_metrics_address, read_metrics
from harness.transactions import find_shard_keys, wait_until_transactions_end

LONG_TIMEOUT = {"server.write_timeout": "20s"}
ACCOUNTS = [f"account:{index}" for index in range(30)]

pytestmark = pytest.mark.prefers_memory


def make_block(*commands):
    return [("MULTI",), *commands, ("EXEC",)]


@contextmanager
def repeat_in_background(addresses, action):
    """Calls `action` with a connection to each address in a loop, also while that fails."""
    should_stop = threading.Event()

    def run_client(address):
        while not should_stop.wait(0.05):
            with suppress(OSError), Connection(address) as connection:
                while not should_stop.is_set():
                    action(connection)

    with ThreadPoolExecutor(len(addresses)) as executor:
        clients = [executor.submit(run_client, address) for address in addresses]
        try:
            yield
        finally:
            should_stop.set()
    for client in clients:
        client.result()


def execute_until_answered(connection, *command):
    replies = []

    def is_answered():
        replies[:] = connection.execute_pipeline([command])
        return not isinstance(replies[0], ReplyError)

    wait_until(is_answered, f"{command[0]} succeeds", timeout_s=120)
    return replies[0]


def test_full_participant_changes_no_shard(start_cluster):
    # Each node has a copy of one shard, so `maxmemory` stops only the shard with the large value.
    cluster = start_cluster(
        shard_count=3, worker_count=1, settings=LONG_TIMEOUT, up_arguments=["--data-nodes", 3]
    )
    keys = find_shard_keys(cluster)
    with cluster.connect_to_endpoint() as client:
        client.execute("MSET", *itertools.chain(*((key, 1) for key in keys)))
        client.execute("SET", f"{{{keys[0]}}}large", random.randbytes(16 * 2**20))
        client.execute("CONFIG", "SET", "maxmemory", 8 * 2**20)
        wait_until(
            lambda: client.execute_pipeline([("SET", keys[0], 1)]) != ["OK"], "SET is refused"
        )
        assert client.execute("SET", keys[1], 1) == "OK"
        script = "for _, key in ipairs(KEYS) do redis.call('APPEND', key, 2) end"
        for first, second, third in itertools.permutations(keys):
            for request in (
                [("MSET", first, 2, second, 2, third, 2)],
                [("IDEMPOTENT", "token", "MSET", first, 2, second, 2, third, 2)],
                [("EVAL", script, 3, first, second, third)],
                make_block(("APPEND", first, 2), ("APPEND", second, 2), ("APPEND", third, 2)),
            ):
                assert "OOM" in str(client.execute_pipeline(request)[-1]), request
                assert client.execute("MGET", *keys) == ["1"] * 3, request
        assert client.execute("DEL", *keys) == 3
    wait_until_transactions_end(cluster)


def test_front_that_crashes_leaves_all_or_nothing_and_no_lock(start_cluster):
    cluster = start_cluster(shard_count=3, executable=KEELKV_INSTRUMENTED, settings=LONG_TIMEOUT)
    keys = find_shard_keys(cluster)
    with cluster.connect_to_endpoint(site="b", timeout_s=120) as client:
        for point, values in [("front_parts_prepared", None), ("front_execute_answered", "1")]:
            cluster.kill_nodes("data-a1")
            cluster.start_nodes("data-a1", environment={"KEELKV_CRASH_AT": point})
            cluster.wait_until_replicated()
            with cluster.connect_to_endpoint(site="a") as crashing_client:
                execute_until_answered(crashing_client, "GET", keys[0])
                with pytest.raises(ConnectionError):
                    crashing_client.execute("MSET", *itertools.chain(*((key, 1) for key in keys)))
            assert [execute_until_answered(client, "GET", key) for key in keys] == [values] * 3
            execute_until_answered(client, "FLUSHALL")
            assert execute_until_answered(client, "MGET", *keys) == [None] * 3
    cluster.start_nodes("data-a1")
    cluster.wait_until_replicated()
    wait_until_transactions_end(cluster)


def test_transfers_are_whole_after_trims_and_a_reboot_of_all_sites(start_cluster):
    settings = {"snapshots.min_log_size": "64KiB", "snapshots.log_ratio": 0.1}
    cluster = start_cluster(shard_count=3, settings=settings)
    numbers = itertools.count()
    acknowledged_numbers = []

    def transfer(connection):
        number = next(numbers)
        commands = [("RPUSH", account, number) for account in random.sample(ACCOUNTS, 3)]
        # Only the log of this key's shard grows quickly.
        padding = ("SET", "padding", random.randbytes(2000))
        if isinstance(connection.execute_pipeline([padding, *make_block(*commands)])[-1], list):
            acknowledged_numbers.append(str(number))

    def wait_for_transfers():
        count = len(acknowledged_numbers) + 200
        wait_until(lambda: len(acknowledged_numbers) >= count, "transfers succeed", timeout_s=120)

    def has_snapshot(site):
        metrics = read_metrics(get_metrics_address(cluster, f"log-{site}1"))
        return metrics.get("keelkv_log_stored_snapshots_total")

    with repeat_in_background(cluster.get_endpoints() * 3, transfer):
        wait_for_transfers()
        wait_until(lambda: any(map(has_snapshot, SITES)), "a shard has a snapshot", timeout_s=120)
        cluster.reboot_nodes(*SITES)
        cluster.start_nodes(*SITES)
        wait_for_transfers()
    cluster.wait_until_replicated()
    wait_until_transactions_end(cluster)
    with cluster.connect_to_endpoint() as client:
        lists = [execute_until_answered(client, "LRANGE", key, 0, -1) for key in ACCOUNTS]
    counts = Counter(itertools.chain(*lists))
    assert set(counts.values()) == {3} and counts.keys() >= set(acknowledged_numbers)
    # A cycle would show that two transfers have applied in different orders on two shards.
    order = TopologicalSorter()
    for earlier, later in itertools.chain(*map(itertools.pairwise, lists)):
        order.add(later, earlier)
    order.prepare()


def test_mget_shows_no_null_during_reshardings(start_cluster):
    cluster = start_cluster(shard_count=2, settings=LONG_TIMEOUT)
    numbers = itertools.count()
    read_counts = [0]

    def write_all(connection):
        number = next(numbers)
        assert connection.execute("MSET", *itertools.chain(*((key, number) for key in ACCOUNTS)))

    def read_all(connection):
        values = set(connection.execute("MGET", *ACCOUNTS))
        assert len(values) == 1 and None not in values
        read_counts[0] += 1

    with cluster.connect_to_endpoint() as client:
        write_all(client)
    addresses = cluster.get_endpoints()
    with repeat_in_background(addresses[:1], write_all), repeat_in_background(addresses, read_all):
        for shard_count in (4, 2):
            cluster.run_cluster("reshard", "--shards", shard_count)
    assert read_counts[0] > 0
    wait_until_transactions_end(cluster)
