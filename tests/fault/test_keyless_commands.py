"""Commands without keys give results during a resharding that they could also give without one.

Each `time.sleep` is a slow client's pause between its commands to two primaries.
"""

import contextlib
import itertools
import time

import pytest

from harness import KEELKV_INSTRUMENTED, Connection, ReplyError, find_key_in_slots, wait_until
from harness.client_sites import find_gateway, get_site_addresses

pytestmark = pytest.mark.prefers_memory

DATA_NODES = ("data-a1", "data-b1", "data-c1")
KEYS = [f"key{index}" for index in range(2000)]
MAX_READ_GAP_S = 0.25


def make_library(version):
    return f"#!lua name=game\nredis.register_function('version', function() return {version} end)"


def list_primaries(cluster):
    with Connection(cluster.address) as connection:
        ranges = connection.execute("CLUSTER", "SLOTS")
    return list(dict.fromkeys(f"{host}:{port}" for _, _, (host, port, *_), *_ in ranges))


def execute_on_each(addresses, *command):
    replies = []
    for address in addresses:
        with Connection(address) as connection:
            replies.append(connection.execute(*command))
    return replies


def write_keys(addresses):
    for address in addresses:
        with Connection(address) as connection:
            connection.execute_pipeline([("SET", key, 1) for key in KEYS])


def test_flushes_cover_slots_that_are_moving_to_a_flushed_shard(start_cluster):
    cluster = start_cluster(shard_count=2)
    target, source = primaries = list_primaries(cluster)
    write_keys(primaries)
    execute_on_each(primaries, "FUNCTION", "LOAD", make_library(1))
    sha, _ = execute_on_each(primaries, "SCRIPT", "LOAD", "return 1")
    flushes = [("FLUSHALL",), ("SCRIPT", "FLUSH"), ("FUNCTION", "DELETE", "game")]
    with Connection(target) as first, Connection(source) as second:
        assert first.execute_pipeline(flushes) == ["OK"] * 3
        first.execute("KEELKV", "RESHARD", 1)
        time.sleep(0.5)
        assert second.execute_pipeline(flushes) == ["OK"] * 3
    cluster.run_cluster("reshard", "--shards", 1)
    with cluster.connect_to_primary() as primary:
        queries = [("DBSIZE",), ("SCRIPT", "EXISTS", sha), ("FUNCTION", "LIST")]
        assert primary.execute_pipeline(queries) == [0, [0], []]


def test_flush_of_one_shard_keeps_the_keys_of_the_other(start_cluster):
    cluster = start_cluster(shard_count=2)
    target, source = primaries = list_primaries(cluster)
    write_keys(primaries)
    expected_counts = execute_on_each([source], "DBSIZE")
    execute_on_each([target], "FLUSHALL")
    cluster.run_cluster("reshard", "--shards", 1)
    assert execute_on_each(list_primaries(cluster), "DBSIZE") == expected_counts


@pytest.mark.parametrize("subject", ["library", "keys"])
def test_command_for_every_listed_primary_covers_a_new_shard(cluster, subject):
    version = 0
    while len(primaries := list_primaries(cluster)) == 1:
        if version == 1:
            execute_on_each(primaries, "KEELKV", "RESHARD", 2)
        version += 1
        if subject == "keys":
            write_keys(primaries)
        time.sleep(0.1)
        replace_library = ("FUNCTION", "LOAD", "REPLACE", make_library(version))
        try:
            execute_on_each(primaries, *(("FLUSHALL",) if subject == "keys" else replace_library))
        except ReplyError as error:
            # The topology has listed the new shard between the connection and its command.
            assert subject == "keys" and "slots have moved since this connection" in str(error)
            execute_on_each(list_primaries(cluster), "FLUSHALL")
    cluster.run_cluster("reshard", "--shards", 2)
    if subject == "keys":
        assert execute_on_each(list_primaries(cluster), "DBSIZE") == [0, 0]
    else:
        assert execute_on_each(list_primaries(cluster), "FCALL", "version", 0) == [version] * 2


def test_scan_of_one_shard_after_another_returns_every_key(start_cluster):
    cluster = start_cluster(shard_count=2)
    primaries = list_primaries(cluster)
    write_keys(primaries)
    scanned_keys = []
    with Connection(primaries[0]) as target, Connection(primaries[1]) as source:
        for connection in (target, source):
            cursor = None
            while cursor != "0":
                cursor, keys = connection.execute("SCAN", cursor or 0, "COUNT", 30)
                if not scanned_keys:
                    target.execute("KEELKV", "RESHARD", 1)
                scanned_keys += keys
                time.sleep(0.01)
    assert sorted(scanned_keys) == sorted(KEYS)


def test_steady_reader_of_every_shard_gets_the_total_or_an_error(start_cluster):
    """Every two consecutive replies form a total, so some total spans each move."""
    cluster = start_cluster(shard_count=2)
    primaries = list_primaries(cluster)
    write_keys(primaries)
    queries = [("DBSIZE",), ("KEYS", "*"), ("SCAN", 0, "COUNT", 2 * len(KEYS))]

    def read_key_counts(connection):
        """Returns the count that each of `queries` gives, or None for one that was refused."""
        counts = []
        for reply, count_keys in zip(
            connection.execute_pipeline(queries), (int, len, lambda page: len(page[1]))
        ):
            is_refused = isinstance(reply, ReplyError)
            assert not is_refused or "read every shard again" in str(reply)
            counts.append(None if is_refused else count_keys(reply))
        return counts

    with Connection(primaries[0]) as target, Connection(primaries[1]) as source:
        previous_time = time.monotonic()
        previous_counts = initial_counts = read_key_counts(source)
        target.execute("KEELKV", "RESHARD", 1)
        deadline = time.monotonic() + 60
        for connection in itertools.cycle((target, source)):
            assert time.monotonic() < deadline, "the readers have stopped the resharding"
            start_time = time.monotonic()
            counts = read_key_counts(connection)
            if time.monotonic() - previous_time < MAX_READ_GAP_S:
                for pair in zip(previous_counts, counts):
                    assert None in pair or sum(pair) == len(KEYS)
            if connection is source and None not in counts and max(counts) < initial_counts[0]:
                break
            previous_time, previous_counts = start_time, counts


def test_scan_that_continues_after_slots_have_moved_fails(cluster):
    write_keys(list_primaries(cluster))
    with cluster.connect_to_primary() as primary:
        cursor, _ = primary.execute("SCAN", 0)
        cluster.run_cluster("reshard", "--shards", 2)
        with pytest.raises(ReplyError, match="slots have moved"):
            primary.execute("SCAN", cursor)
        cursor, first_keys = primary.execute("SCAN", 0)
        cursor, other_keys = primary.execute("SCAN", cursor, "COUNT", len(KEYS))
        assert (cursor, len(first_keys + other_keys)) == ("0", primary.execute("DBSIZE"))


def test_older_connection_is_told_once_that_slots_have_moved(cluster):
    commands = [("DBSIZE",), ("KEYS", "*"), ("SCAN", 0), ("FLUSHALL",), ("FLUSHDB",)]
    addresses = [list_primaries(cluster)[0], get_site_addresses(cluster, "b")[0]]
    with contextlib.ExitStack() as stack:
        connections = [
            (stack.enter_context(Connection(address)), command)
            for address in addresses
            for command in commands
        ]
        informed = stack.enter_context(Connection(addresses[0]))
        cluster.run_cluster("reshard", "--shards", 2)
        cluster.wait_until_replicated()
        for connection, command in connections:
            with pytest.raises(ReplyError, match="slots have moved since this connection"):
                connection.execute(*command)
            connection.execute(*command)
        informed.execute("CLUSTER", "SLOTS")
        assert informed.execute("DBSIZE") == 0


@pytest.mark.parametrize("closes_first_connection", [False, True])
def test_only_the_first_shard_refuses_unless_a_slow_client_has_passed_it(
    start_cluster, closes_first_connection
):
    cluster = start_cluster(shard_count=2)
    cluster.wait_until_replicated()

    def expect_refusal(connection, *command):
        with pytest.raises(ReplyError, match="slots have moved since this connection"):
            connection.execute(*command)

    with contextlib.ExitStack() as stack:
        slow, counting, flushing, stale = (
            [
                stack.enter_context(Connection(find_gateway(cluster, site, slot)))
                for slot in (0, 16383)
            ]
            for site in "abbb"
        )
        slow[0].execute("DBSIZE")
        flushing[0].execute("FLUSHALL")
        if closes_first_connection:
            slow[0].close()
        cluster.run_cluster("reshard", "--shards", 3)
        # The repetition returns only when the node of site b has the final map.
        stale[0].execute("KEELKV", "RESHARD", 3)
        cluster.wait_until_replicated()

        expect_refusal(flushing[0], "FLUSHALL")
        assert [connection.execute("FLUSHALL") for connection in flushing] == ["OK", "OK"]

        expect_refusal(counting[0], "DBSIZE")
        counting[0].execute("DBSIZE")
        expect_refusal(slow[1], "DBSIZE")
        expect_refusal(stale[1], "KEYS", "*")


SERVED_KEY = find_key_in_slots(range(0, 512))
FROZEN_KEY = find_key_in_slots(range(16384 - 512, 16384))


@pytest.fixture
def frozen_cluster(start_cluster):
    """Returns a cluster whose two keys are 10, and in which the slot of FROZEN_KEY stays frozen."""
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED, environment={"KEELKV_ENABLE": "move_target_ignores_finish"}
    )
    with cluster.connect_to_primary() as primary:
        primary.execute_pipeline([("SET", key, 10) for key in (SERVED_KEY, FROZEN_KEY)])
        primary.execute("KEELKV", "RESHARD", 2)

        def is_frozen():
            return isinstance(primary.execute_pipeline([("GET", FROZEN_KEY)])[0], ReplyError)

        wait_until(is_frozen, f"the slot of {FROZEN_KEY} is frozen")
    return cluster


def test_replica_counts_the_keys_of_a_frozen_slot(frozen_cluster):
    frozen_cluster.wait_until_replicated()
    with frozen_cluster.connect_to_replica() as replica:
        slot = replica.execute("CLUSTER", "KEYSLOT", FROZEN_KEY)
        queries = [
            ("EXISTS", FROZEN_KEY),
            ("KEYS", "*"),
            ("SCAN", 0),
            ("DBSIZE",),
            ("CLUSTER", "COUNTKEYSINSLOT", slot),
        ]
        replies = replica.execute_pipeline([("MULTI",), *queries, ("EXEC",)])[-1]
    assert replies == [1, [SERVED_KEY, FROZEN_KEY], ["0", [SERVED_KEY, FROZEN_KEY]], 2, 1]


def test_replica_expires_no_key_of_a_frozen_slot(start_cluster):
    """The target may own the slot already, and may have removed the deadlines."""
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED, environment={"KEELKV_ENABLE": "move_target_ignores_finish"}
    )
    hash_key = f"{{{FROZEN_KEY}}}hash"
    with cluster.connect_to_primary() as primary, cluster.connect_to_replica() as replica:
        primary.execute("SET", FROZEN_KEY, 1)
        primary.execute("HSET", hash_key, "expiring", 1, "lasting", 1)
        primary.execute("KEELKV", "RESHARD", 2)
        # The deadlines are renewed until the freeze refuses that.
        renewal = [
            ("PEXPIRE", FROZEN_KEY, 3000),
            ("HPEXPIRE", hash_key, 3000, "FIELDS", 1, "expiring"),
        ]
        wait_until(
            lambda: isinstance(primary.execute_pipeline(renewal)[0], ReplyError),
            "the slot is frozen",
        )
        # The expiry of this key raises the watermark above both deadlines.
        primary.execute("SET", SERVED_KEY, 1, "PX", 2000)
        wait_until(lambda: primary.execute("GET", SERVED_KEY) is None, "the served key expires")
        cluster.wait_until_replicated()
        replica.execute("CLUSTER", "SLOTS")  # KEYS is also refused if the new shard is unknown.
        for query in (("GET", FROZEN_KEY), ("HGETALL", hash_key), ("KEYS", "*"), ("DBSIZE",)):
            with pytest.raises(ReplyError):
                replica.execute(*query)


def test_script_that_needs_a_frozen_slot_changes_nothing(frozen_cluster):
    with frozen_cluster.connect_to_primary() as primary:
        for call in ("call('DBSIZE')", "pcall('FLUSHALL')", f"call('INCR', '{FROZEN_KEY}')"):
            command = ("EVAL", f"redis.call('DECR', KEYS[1]) redis.{call}", 1, SERVED_KEY)
            for request in (
                [command],
                [("IDEMPOTENT", SERVED_KEY, *command)],
                [("MULTI",), ("DECR", SERVED_KEY), command, ("EXEC",)],
            ):
                reply = primary.execute_pipeline(request)[-1]
                assert primary.execute("GET", SERVED_KEY) == "10"
                assert reply.code == "CLUSTERDOWN"


def test_move_without_progress_is_a_problem(frozen_cluster):
    def is_reported():
        return "made no progress" in frozen_cluster.run_cluster("status", check=False).stdout

    wait_until(is_reported, "the status names the move")


def test_scripts_with_keyless_commands_succeed_throughout_a_resharding(cluster):
    script = "redis.call('DECR', KEYS[1]) redis.call('DBSIZE') return redis.call('INCR', KEYS[2])"
    keys = [f"{{{SERVED_KEY}}}{name}" for name in "ab"]
    transfer_count = 0
    with cluster.connect_to_primary() as primary:
        primary.execute("KEELKV", "RESHARD", 2)
        while primary.execute("CLUSTER", "SLOTS")[0][1] != 8191:
            transfer_count += 1
            assert primary.execute("EVAL", script, 2, *keys) == transfer_count
        # The slot of this undeclared key has moved away.
        script = f"redis.call('DECR', KEYS[1]) redis.call('INCR', '{FROZEN_KEY}')"
        with pytest.raises(ReplyError, match="non local key"):
            primary.execute("EVAL", script, 1, keys[0])
        assert primary.execute("GET", keys[0]) == str(-transfer_count)
