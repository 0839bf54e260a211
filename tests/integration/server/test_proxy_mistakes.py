"""Neither the endpoints nor the router repeat the published bugs of Redis proxies."""

import os
from contextlib import ExitStack

import pytest

from harness import ENDPOINT_KINDS, Connection, ReplyError, encode_command, wait_until
from harness.info import read_info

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


def test_stopped_script_shifts_no_reply(connect, routed_cluster):
    keys = [routed_cluster.find_key_in_shard(shard_id) for shard_id in range(3)]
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
