"""Both endpoints carry every kind of request with keys to every shard."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from threading import Event

import pytest

from harness import ENDPOINT_KINDS, Connection, encode_command, wait_until
from harness.info import read_info
from harness.large_values import fill_sorted_set

SHARD_COUNT = 3


@pytest.fixture(scope="module")
def tags(shared_cluster):
    """Returns a key of each shard, which is also a hash tag."""
    return ["{" + shared_cluster.find_key_in_shard(shard) + "}" for shard in range(SHARD_COUNT)]


@pytest.fixture
def primaries(shared_cluster):
    """Returns a connection to each emptied shard."""
    with ExitStack() as cleanup:
        connections = [
            cleanup.enter_context(shared_cluster.connect_to_primary(shard))
            for shard in range(SHARD_COUNT)
        ]
        for connection in connections:
            connection.execute_pipeline([("FLUSHALL",), ("FLUSHTOKENS",)])
        yield connections


@pytest.fixture(params=ENDPOINT_KINDS)
def connect(request, shared_cluster, primaries):
    address = shared_cluster.get_endpoints(request.param, "b")[0]
    with ExitStack() as cleanup:
        yield lambda: cleanup.enter_context(Connection(address))


def make_block(*commands):
    return [("MULTI",), *commands, ("EXEC",)]


def count_blocked_clients(connection):
    return int(read_info(connection, "clients")["blocked_clients"])


def test_replies_of_all_shards_and_of_the_connection_keep_their_order(connect, tags):
    steps = []
    for count in range(1, 101):
        for key in tags:
            steps += [(("INCR", key), count), (("PING", count), str(count))]
        steps += [(("GET", key), str(count)) for key in tags]
    steps += [(("CLIENT", "SETNAME", "name"), "OK"), (("HSET", "hash", "f", 1), 1)]
    steps += [(("IDEMPOTENT", tags[1] + "token", "INCR", tags[1]), 101)] * 2
    steps += [(("EVAL", "return redis.call('DECR', KEYS[1])", 1, tags[2]), 99)]
    steps += [(("EVAL", "return {1, {false, 'a'}}", 0), [1, [None, "a"]])]
    client = connect()
    assert client.execute_pipeline([step[0] for step in steps]) == [step[1] for step in steps]
    replies = client.execute_pipeline([("HGETALL", "hash"), ("HELLO", 3), ("HGETALL", "hash")])
    assert replies[::2] == [["f", "1"], {"f": "1"}]
    assert client.execute_pipeline([("READONLY",), ("INCR", tags[0])]) == ["OK", 101]
    client.socket.sendall(b"CLIENT REPLY SKIP\r\nDEL hash\r\nINCR hash\r\n*x\r\n")
    assert client.read_reply() == 1
    assert "Protocol error" in str(client.read_reply())


def test_requests_of_a_client_that_closes_at_once_still_execute(connect, tags):
    client = connect()
    client.socket.sendall(b"".join(encode_command("INCR", key) for key in tags * 20))
    client.socket.shutdown(socket.SHUT_WR)
    assert [client.read_reply() for _ in range(60)][-3:] == [20] * 3
    assert client.socket.recv(1) == b""


def test_block_executes_connection_commands_in_any_position(connect, tags):
    increment, get_name = ("INCR", tags[2]), ("CLIENT", "GETNAME")
    commands = [
        *make_block(get_name, increment, ("CLIENT", "SETNAME", "first"), increment, get_name),
        *make_block(("PING",), increment, ("ECHO", "a"), ("EVAL", "return 7", 0), increment),
        *[("WATCH", tags[2]), increment, *make_block(("CLIENT", "SETNAME", "aborted"), increment)],
        *[("WATCH", tags[1]), *make_block(get_name)],
        *make_block(("IDEMPOTENT", tags[2] + "token"), get_name, increment) * 2,
        *make_block(("BLPOP", tags[1], 0), ("HELLO", 3), ("HGETALL", tags[1])),
        *make_block(),
    ]
    replies = [
        reply for reply in connect().execute_pipeline(commands) if reply not in ("OK", "QUEUED")
    ]
    assert replies[-2].pop(1)["proto"] == 3
    assert replies == [
        [None, 1, "OK", 2, "first"],
        ["PONG", 3, "a", 7, 4],
        *[5, None, ["first"]],
        *[["OK", "first", 6], ["DUPLICATE", "first", 6]],
        *[[None, {}], []],
    ]


def test_watch_sees_other_writers_until_it_ends(connect, tags):
    client, writer = connect(), connect()
    key = tags[1]
    for commands, expected in [
        ([], None),
        ([("GET", tags[0]), ("INCR", tags[2])], None),
        ([("UNWATCH",)], [2]),
        ([("UNWATCH",), ("WATCH", key)], [2]),
        ([("MULTI",), ("DISCARD",)], [2]),
        ([("MULTI",), ("NOSUCHCOMMAND",), ("EXEC",)], [2]),
        ([("RESET",)], [2]),
    ]:
        client.execute("WATCH", key)
        writer.execute("SET", key, 1)
        assert client.execute_pipeline([*commands, *make_block(("INCR", key))])[-1] == expected


def test_blocked_command_ends_with_an_element_a_timeout_an_unblock_or_a_disconnect(
    connect, primaries, tags
):
    client, key, primary = connect(), tags[1], primaries[1]
    client_id = client.execute("CLIENT", "ID")

    def block(connection):
        connection.send_command("BLPOP", key, 0)
        wait_until(lambda: count_blocked_clients(primary) == 1, "BLPOP blocks")

    block(client)
    client.send_command("INCR", tags[0])
    # A cluster endpoint does not order a pipeline across slots.
    producer = connect()
    assert [producer.execute("GET", tags[0]), producer.execute("RPUSH", key, "first")] == [None, 1]
    assert [client.read_reply(), client.read_reply()] == [[key, "first"], 1]
    assert client.execute("BLPOP", key, 0.01) is None
    block(client)
    operator = connect()
    wait_until(lambda: operator.execute("CLIENT", "UNBLOCK", client_id), "the endpoint knows")
    assert client.read_reply() is None
    block(client)
    client.close()
    wait_until(lambda: count_blocked_clients(primary) == 0, "the primary drops the command")
    assert primary.execute_pipeline([("RPUSH", key, "second"), ("LLEN", key)]) == [1, 1]


def test_blocked_command_outlasts_the_timeout_of_requests(connect, tags):
    assert connect().execute("XREAD", "BLOCK", 2000, "STREAMS", tags[0], "$") is None


def test_messages_of_scripts_keep_their_order(connect, tags):
    subscriber, client = connect(), connect()
    subscriber.execute("SUBSCRIBE", "news")
    script = "redis.call('PUBLISH', 'news', KEYS[1]) return redis.call('INCR', KEYS[1])"
    commands = [("EVAL", script, 1, key) for key in tags]
    client.execute_pipeline([*commands, ("PUBLISH", "news", "last")])
    assert [subscriber.read_reply()[2] for _ in range(4)] == [*tags, "last"]


def test_each_connection_executes_as_its_own_user(connect, primaries, tags):
    key = tags[2]
    primaries[0].execute("ACL", "SETUSER", "game", "reset", "on", ">secret", "+@all", f"~{key}own")
    client, other_client = connect(), connect()
    script = "return redis.call('SET', ARGV[1], 1)"
    commands = [("EVAL", script, 1, key + "own", key + name) for name in ("own", "other")]
    replies = client.execute_pipeline([commands[1], ("AUTH", "game", "secret"), *commands])
    assert replies[:3] == ["OK"] * 3 and "ACL failure" in replies[3].message
    assert other_client.execute(*commands[1]) == "OK"


def test_user_and_protocol_from_a_block_apply_to_no_other_connection(connect, primaries, tags):
    key = tags[2]
    primaries[0].execute("ACL", "SETUSER", "game", "reset", "on", ">secret", "+@all", f"~{key}own")
    other_client = connect()
    # One of these shares the worker of `other_client`.
    for client in [connect() for _ in range(8)]:
        block = make_block(("HELLO", 3, "AUTH", "game", "secret"), ("EXISTS", key + "own"))
        assert client.execute_pipeline(block)[-1][-1] == 0
        commands = [("WATCH", key), ("HGETALL", key), ("UNWATCH",)]
        assert other_client.execute_pipeline(commands) == ["OK", [], "OK"]


def test_values_of_every_size_pass_in_one_pipeline(connect, tags):
    sizes = [size + offset for size in (2048, 4096, 65536) for offset in range(-80, 10, 9)]
    values = {
        f"{tags[index % SHARD_COUNT]}{index}": f"{index:08}" * (size // 8) + "x" * (size % 8)
        for index, size in enumerate([0, 5 << 20, *sizes, 3 << 20, 1])
    }
    commands = [("SET", *item) for item in values.items()] + [("GET", key) for key in values]
    assert connect().execute_pipeline(commands) == ["OK"] * len(values) + list(values.values())


def test_paused_shard_delays_only_its_own_requests_and_beyond_their_timeout(
    connect, primaries, tags
):
    client = connect()
    fill_sorted_set(client, tags[0], 50_000)
    primaries[0].execute("CLIENT", "PAUSE", 60_000, "WRITE")
    try:
        client.send_command("ZUNIONSTORE", tags[0] + "next", 1, tags[0])
        client.send_command("ZCARD", tags[0] + "next")
        assert connect().execute_pipeline([("INCR", tags[1]), ("ZCARD", tags[0])]) == [1, 50_000]
        assert not client.has_input(timeout_s=2)
    finally:
        primaries[0].execute("CLIENT", "UNPAUSE")
    assert [client.read_reply(), client.read_reply()] == [50_000] * 2


def test_client_that_does_not_read_stops_only_its_own_requests(connect, tags):
    slow_client, client = connect(), connect()
    value, counter = "x" * 250_000, tags[0] + "count"
    client.execute_pipeline([("SET", key, value) for key in tags])
    commands = [*(("GET", key) for key in tags), ("INCR", counter)]
    slow_client.socket.sendall(b"".join(encode_command(*command) for command in commands) * 200)
    slow_client.socket.shutdown(socket.SHUT_WR)
    wait_until(lambda: client.execute("GET", counter), "the pipeline starts")
    assert [int(client.execute("GET", counter)) for _ in range(100)][-1] < 100
    for count in range(1, 201):
        assert [slow_client.read_reply() for _ in commands] == [value, value, value, count]


def test_wait_covers_each_shard_that_the_connection_has_written(shared_cluster, connect, tags):
    client = connect()
    assert client.execute("WAIT", 2, 0) == 2
    assert client.execute_pipeline([("WAIT", "x", 0)])[0].code == "ERR"
    with ExitStack() as cleanup:
        replicas = [
            cleanup.enter_context(shared_cluster.connect_to_replica(shard))
            for shard in range(SHARD_COUNT)
        ]
        for count in range(20):
            index = count % SHARD_COUNT
            assert client.execute_pipeline([("SET", tags[index], count), ("WAIT", 2, 0)])[1] == 2
            assert replicas[index].execute("GET", tags[index]) == str(count)
    assert client.execute("WAITAOF", 1, 2, 0) == [1, 2]


def test_standalone_endpoint_orders_requests_across_shards(shared_cluster, primaries, tags):
    """The writer's counters never exceed an earlier one, so the reader must not see that."""
    stop_event = Event()

    def increment_counters():
        with shared_cluster.connect_to_endpoint("standalone", "a") as writer:
            while not stop_event.is_set():
                writer.execute_pipeline([("INCR", key) for key in tags * 5])

    with ThreadPoolExecutor(1) as pool, shared_cluster.connect_to_endpoint("standalone") as reader:
        future = pool.submit(increment_counters)
        try:
            counts = [0]
            while counts[0] < 60 and not future.done():
                replies = reader.execute_pipeline([("GET", key) for key in reversed(tags)])
                counts = [int(reply or 0) for reply in replies]
                assert counts == sorted(counts)
        finally:
            stop_event.set()
        future.result()


def test_cluster_of_one_shard_accepts_several_slots(cluster):
    for kind in ENDPOINT_KINDS:
        with cluster.connect_to_endpoint(kind, "b") as client, Connection(client.address) as other:
            steps = [
                (("MSET", "a", 1, "b", 2), "OK"),
                (("INCR", "b"), 3),
                (("RENAME", "b", "c"), "OK"),
                (("MGET", "a", "b", "c"), ["1", None, "3"]),
                (("EVAL", "return redis.call('INCRBY', KEYS[1], #KEYS)", 2, "a", "c"), 3),
                (("RPUSH", "list", "job"), 1),
                (("BLMOVE", "list", "target", "LEFT", "LEFT", 0), "job"),
                (("BLPOP", "list", "target", 0), ["target", "job"]),
            ]
            assert client.execute_pipeline([step[0] for step in steps]) == [s[1] for s in steps]
            block = make_block(("INCR", "a"), ("DEL", "c", "b"))
            client.execute_pipeline([("WATCH", "x"), ("WATCH", "y", "z")])
            other.execute("SET", "y", 1)
            assert client.execute_pipeline(block)[-1] is None
            assert client.execute_pipeline([("WATCH", "x", "y"), *block])[-1] == [4, 1]
            client.send_command("BLPOP", "list", "target", 0)
            other.execute("RPUSH", "target", "late")
            assert client.read_reply() == ["target", "late"]
