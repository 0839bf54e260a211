"""Neither the endpoints nor the router repeat the published bugs of Redis proxies."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import ENDPOINT_KINDS, Connection, ReplyError, encode_command, wait_until
from harness.info import read_info
from harness.keyspace import add_keys
from harness.transactions import find_shard_keys

MIB = 2**20


@pytest.fixture(scope="module", params=[*ENDPOINT_KINDS, "router"])
def address(request, routed_cluster):
    return routed_cluster.get_entry_addresses(request.param)[0]


@pytest.fixture
def connect(routed_cluster, address):
    with ExitStack() as cleanup:

        def open_connection():
            return cleanup.enter_context(Connection(address))

        cleanup.enter_context(routed_cluster.connect_to_endpoint()).execute("FLUSHALL")
        yield open_connection


@pytest.fixture(scope="module")
def shard_keys(routed_cluster):
    return find_shard_keys(routed_cluster)


def test_stopped_script_shifts_no_reply(connect, shard_keys):
    keys = shard_keys
    clients = [connect() for _ in range(6)]
    for index, client in enumerate(clients):
        if index == 0:
            client.send_command("EVAL", "while true do end", 1, keys[0])
        for key in keys:
            client.send_command("EVAL_RO", "return ARGV[1]", 1, key, f"{index}:{key}")
    assert "Script stopped" in str(clients[0].read_reply())
    for index, client in enumerate(clients):
        for key in keys:
            reply = client.read_reply()
            is_refused = isinstance(reply, ReplyError) and reply.code == "UNAVAILABLE"
            assert reply == f"{index}:{key}" or is_refused


def test_pipeline_of_one_key_keeps_its_order(connect):
    client = connect()
    numbers = range(1, 10_001)
    assert client.execute_pipeline([("RPUSH", "list", number) for number in numbers]) == [*numbers]
    assert client.execute("LRANGE", "list", 0, -1) == [*map(str, numbers)]


def test_nested_reply_has_arrays_nulls_and_errors(client):
    script = "return {{}, {1, {false, {redis.error_reply('ERR inner')}}}, redis.status_reply('OK')}"
    (empty, (one, (null, (error,))), status), pong = client.execute_pipeline(
        [("EVAL", script, 1, "key"), ("PING",)]
    )
    assert (empty, one, null, str(error), status, pong) == ([], 1, None, "ERR inner", "OK", "PONG")


def test_connection_survives_missing_arguments_and_refusals(connect):
    commands = [["MSET", "a"], ["MSET", "a", 1, "a"], ["MSETNX", "a", 1, "a"], ["MGET"], ["DEL"]]
    commands += [["EVAL", "return 1", 2, "a"], ["EVALSHA", "0", 0], ["BLPOP", "a"], ["SCAN"]]
    commands += [["IDEMPOTENT", "t", "EVALSHA"], ["BLPOP", "a", "b", "x"]]
    client = connect()
    assert all(isinstance(reply, ReplyError) for reply in client.execute_pipeline(commands))
    assert client.execute("MGET", "a") == [None]
    client.socket.sendall(encode_command("BLPOP", "a", "b", 0) + encode_command("MGET", "a", "b"))
    client.close()
    assert connect().execute("DBSIZE") == 0


def test_empty_arguments_pass_when_split_at_any_byte(client):
    commands = [("SET", "", ""), ("GET", ""), ("KEYS", ""), ("DEL", "")]
    data = b"".join(encode_command(*command) for command in commands)
    for index in range(1, len(data)):
        client.socket.sendall(data[:index])
        client.has_input(0.001)
        client.socket.sendall(data[index:])
        assert [client.read_reply() for _ in commands] == ["OK", "", [""], 1]


def test_client_that_does_not_read_takes_bounded_memory(connect):
    client, stalled_client = connect(), connect()
    client.execute("SET", "large", "x" * (MIB // 8))
    client.execute("CONFIG", "RESETSTAT")
    request_count = 2000
    stalled_client.socket.sendall(encode_command("MGET", "large", "large") * request_count)

    def count_calls():
        statistics = read_info(client, "commandstats").get("cmdstat_mget", "calls=0")
        return int(statistics.split(",")[0].removeprefix("calls="))

    wait_until(count_calls, "the first requests have executed")
    for index in range(100):
        assert client.execute("INCR", "{large}counter") == index + 1
    assert count_calls() < request_count / 2


def test_transactions_open_no_connections(client, routed_cluster):
    def count_descriptors():
        return len(os.listdir(f"/proc/{routed_cluster.get_node('data-a1')['pid']}/fd"))

    def run_transactions(count):
        for index in range(count):
            block = [("WATCH", index), ("MULTI",), ("INCR", index), ("EXEC",)]
            assert client.execute_pipeline(block)[2] == "QUEUED"

    run_transactions(30)
    initial_count = count_descriptors()
    run_transactions(200)
    assert count_descriptors() < initial_count + 30


def test_discard_ends_the_watch(connect):
    client = connect()
    client.execute_pipeline([("WATCH", "key"), ("MULTI",), ("DISCARD",)])
    connect().execute("SET", "key", 1)
    assert client.execute_pipeline([("MULTI",), ("INCR", "key"), ("EXEC",)])[2] == [2]


def test_block_has_keyless_commands_in_any_position(connect):
    subscriber = connect()
    subscriber.execute("SUBSCRIBE", "news")
    commands = [("PUBLISH", "news", 1), ("INCR", "key"), ("PUBLISH", "news", 2), ("TIME",)]
    commands += [("SCRIPT", "LOAD", "return 1"), ("INCR", "key"), ("PUBLISH", "news", 3)]
    replies = connect().execute_pipeline([("MULTI",), *commands, ("EXEC",)])[-1]
    assert (len(replies), replies[1], replies[5]) == (len(commands), 1, 2)
    assert [subscriber.read_reply()[2] for _ in range(3)] == ["1", "2", "3"]


def test_blocked_client_outlasts_the_idle_timeout(connect):
    client, idle_client = connect(), connect()
    client.socket.sendall(
        encode_command("CONFIG", "SET", "timeout", 1) + encode_command("BLPOP", "queue", 0)
    )
    try:
        assert client.read_reply() == "OK"
        assert idle_client.socket.recv(1) == b""
    finally:
        replies = connect().execute_pipeline(
            [("CONFIG", "SET", "timeout", 0), ("RPUSH", "queue", 1)]
        )
    assert (replies, client.read_reply()) == (["OK", 1], ["queue", "1"])
    assert client.execute("PING") == "PONG"


def test_only_a_subscriber_that_does_not_read_is_closed(connect):
    publisher, stalled_subscriber, subscriber = connect(), connect(), connect()
    for client in (stalled_subscriber, subscriber):
        client.execute("SUBSCRIBE", "flood")

    def is_one_left():
        publisher.execute("PUBLISH", "flood", "x" * MIB)
        assert len(subscriber.read_reply()[2]) == MIB
        return publisher.execute("PUBSUB", "NUMSUB", "flood") == ["flood", 1]

    wait_until(is_one_left, "the stalled subscriber is closed", interval_s=0)


def test_msetnx_sets_nothing_if_any_shard_has_a_key(client, shard_keys):
    first, second, third = shard_keys
    for existing_key in shard_keys:
        client.execute("SET", existing_key, "old")
        assert client.execute("MSETNX", first, 1, second, 2, third, 3) == 0
        assert client.execute("DEL", *shard_keys) == 1
    assert client.execute("MSETNX", first, 1, second, 2, third, 3) == 1
    assert client.execute("MGET", *shard_keys) == ["1", "2", "3"]


def test_page_of_a_scan_can_be_deleted(client):
    add_keys(client, 200)
    cursor = None
    while cursor != "0":
        cursor, page = client.execute("SCAN", cursor or 0, "COUNT", 50)
        assert not page or client.execute("DEL", *page) == len(page)
    assert client.execute("DBSIZE") == 0


def test_block_across_shards_has_keyless_commands_in_any_position(connect, shard_keys):
    subscriber = connect()
    subscriber.execute("SUBSCRIBE", "news")
    commands = [("PUBLISH", "news", "start")]
    for key in shard_keys:
        commands += [("INCR", key), ("PUBLISH", "news", key)]
    replies = connect().execute_pipeline([("MULTI",), *commands, ("EXEC",)])[-1]
    assert replies[1::2] == [1, 1, 1]
    assert [subscriber.read_reply()[2] for _ in range(4)] == ["start", *shard_keys]


def test_mget_never_shows_a_later_increment_without_an_earlier_one(connect, shard_keys):
    writer, reader = connect(), connect()

    def increment_keys():
        for key in shard_keys * 30:
            writer.execute("INCR", key)

    with ThreadPoolExecutor() as executor:
        increments = executor.submit(increment_keys)
        while not increments.done():
            first, second, third = (
                int(value or 0) for value in reader.execute("MGET", *shard_keys)
            )
            assert first >= second >= third >= first - 1
        increments.result()


def test_replica_never_shows_a_part_that_does_not_commit(routed_cluster, connect, shard_keys):
    client, other_client = connect(), connect()
    for watched_key in shard_keys:
        client.execute("WATCH", watched_key)
        other_client.execute("SET", watched_key, "other")
        writes = [("SET", f"{{{key}}}aborted", 1) for key in shard_keys]
        assert client.execute_pipeline([("MULTI",), *writes, ("EXEC",)])[-1] is None
    client.execute("MSET", *(word for key in shard_keys for word in (key, "last")))
    for shard_id, key in enumerate(shard_keys):
        with routed_cluster.connect_to_replica(shard_id) as replica:
            wait_until(lambda: replica.execute("GET", key) == "last", "the replica has its part")
            assert replica.execute("EXISTS", f"{{{key}}}aborted") == 0
