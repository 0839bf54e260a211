"""Both endpoints execute a request with keys of several shards atomically."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from threading import Event

import pytest

from harness import ENDPOINT_KINDS, Connection, ReplyError, encode_command, wait_until
from harness.info import read_info
from harness.large_values import fill_sorted_set

TRANSFER = """
if tonumber(redis.call('GET', KEYS[1])) < tonumber(ARGV[1]) then return 0 end
redis.call('DECRBY', KEYS[1], ARGV[1])
return redis.call('INCRBY', KEYS[2], ARGV[1])
"""


@pytest.fixture(scope="module")
def keys(routed_cluster):
    """Returns a key of each shard, which is also a hash tag."""
    return ["{" + routed_cluster.find_key_in_shard(shard) + "}" for shard in range(3)]


@pytest.fixture(params=[*ENDPOINT_KINDS, "router"])
def connect(request, routed_cluster):
    address = (
        routed_cluster.get_router("b")["address"]
        if request.param == "router"
        else routed_cluster.get_endpoints(request.param, "b")[0]
    )
    with ExitStack() as cleanup:

        def open_connection():
            return cleanup.enter_context(Connection(address, timeout_s=120))

        assert open_connection().execute_pipeline([("FLUSHALL",), ("FLUSHTOKENS",)]) == ["OK"] * 2
        yield open_connection


def make_block(*commands):
    return [("MULTI",), *commands, ("EXEC",)]


def execute_block(client, *commands):
    return client.execute_pipeline(make_block(*commands))[-1]


def check_steps(client, steps):
    assert client.execute_pipeline([step[0] for step in steps]) == [step[1] for step in steps]


def test_commands_keep_their_order_with_those_of_one_slot(connect, keys):
    a, b, c = keys
    check_steps(
        connect(),
        [
            (("SET", b, "early"), "OK"),
            (("MSET", a, 1, b, 2, c, 3, a + "2", 4, b, 5), "OK"),
            (("INCR", b), 6),
            (("MGET", c, "missing", a, b, a + "2", c), ["3", None, "1", "6", "4", "3"]),
            (("SET", c, "late"), "OK"),
            (("EXISTS", a, b, "missing", a), 3),
            (("MSETNX", "new", 1, c, 2), 0),
            (("MGET", "new", c), [None, "late"]),
            (("RENAME", a, b + "moved"), "OK"),
            (("MGET", a, a + "2"), [None, "4"]),
            (("DEL", a, b, b + "moved", c, b), 3),
            (("EXISTS", a, a + "2", b, c), 1),
        ],
    )


def test_malformed_commands_get_their_own_errors(connect, keys):
    a, b, _ = keys
    client = connect()
    commands = [("MSET", a, 1, b), ("RENAME", a, b), ("IDEMPOTENT", a, "NOSUCH", b), ("MGET", a, b)]
    replies = client.execute_pipeline(commands)
    assert [reply.code for reply in replies[:3]] == ["ERR"] * 3 and replies[3] == [None, None]
    assert execute_block(client, ("SET", a, 1), ("NOSUCH",), ("SET", b, 1)).code == "EXECABORT"
    assert execute_block(client, ("SET", a, 1), ("IDEMPOTENT", b)).code == "EXECABORT"
    assert client.execute("EXISTS", a, b) == 0


def test_block_mixes_every_kind_of_command(connect, keys):
    a, b, c = keys
    client, subscriber = connect(), connect()
    subscriber.execute("SUBSCRIBE", "news")
    replies = execute_block(
        client,
        ("PING",),
        ("RPUSH", a, "x", "y"),
        ("CLIENT", "SETNAME", "mixed"),
        ("INCR", a),
        ("MSET", b, 1, c + "text", 2),
        ("PUBLISH", "news", "committed"),
        ("LMOVE", a, c, "LEFT", "LEFT"),
        ("LRANGE", c, 0, -1),
        ("BLPOP", b + "empty", 0),
        ("EVAL", "return redis.call('INCR', KEYS[1])", 1, b),
        ("MGET", b, c + "text"),
        ("CLIENT", "GETNAME"),
    )
    assert replies.pop(3).code == "WRONGTYPE" and isinstance(replies.pop(4), int)
    assert replies == ["PONG", 2, "OK", "OK", "x", ["x"], None, 2, ["2", "2"], "mixed"]
    assert subscriber.read_reply() == ["message", "news", "committed"]
    assert execute_block(client, ("SPUBLISH", a, 1), ("SPUBLISH", b, 1)) == [0, 0]
    assert execute_block(client, ("SPUBLISH", a, 1), ("INCR", b)) == [0, 3]


def test_replies_follow_the_protocol_and_the_reply_mode(connect, keys):
    a, b, c = keys
    client = connect()
    client.socket.sendall(f"CLIENT REPLY SKIP\r\nMSET {a} 1 {b} 2\r\nHSET {c} f v\r\n".encode())
    assert client.read_reply() == 1
    reads = [("MGET", a, "missing", b), ("HGETALL", c)]
    assert execute_block(client, *reads) == [["1", None, "2"], ["f", "v"]]
    assert execute_block(client, ("HELLO", 3), ("INCR", a), *reads).code == "EXECABORT"
    client.execute("HELLO", 3)
    assert execute_block(client, *reads) == [["1", None, "2"], {"f": "v"}]
    assert execute_block(client, ("INCR", a), ("INCR", b), ("HGETALL", c)) == [2, 3, {"f": "v"}]


def test_watch_covers_keys_of_all_shards_until_it_ends(connect, keys):
    a, b, c = keys
    client, writer = connect(), connect()
    for watches in ([(a, b, c + "2")], [(a,), (b,)], [(b,)], [(c + "2", a), (b,), (a,)]):
        commands = [("WATCH", *names) for names in watches]
        for block in ([("SET", c, 1)], [("MSET", a, 1, c, 1)], [("GET", b), ("GET", c)], []):
            for ending in ([], [("MGET", a, b), ("MSET", a + "3", 1, c + "3", 1)], [("UNWATCH",)]):
                assert client.execute_pipeline(commands) == ["OK"] * len(commands)
                writer.execute("SET", b, 1)
                reply = client.execute_pipeline([*ending, *make_block(*block)])[-1]
                assert (reply is None) == (ending != [("UNWATCH",)])
            # Only a needless failover of a starved machine makes this conflict.
            wait_until(
                lambda: client.execute_pipeline(commands + make_block(*block))[-1] is not None,
                "a block without a conflict executes",
            )
            writer.execute("SET", b, 1)
            assert execute_block(client, ("SET", b, 2)) == ["OK"]


def test_watch_of_many_keys_sees_a_change_of_the_last(connect):
    names = [f"watched:{index}" for index in range(3000)]
    client = connect()
    assert client.execute("WATCH", *names) == "OK"
    connect().execute("SET", names[-1], 1)
    assert execute_block(client, ("SET", "result", 1)) is None


def test_token_of_any_slot_precedes_a_broken_watch(connect, keys):
    a, b, c = keys
    client = connect()
    for expected in (["OK", 1, 1], ["DUPLICATE", 1, 1]):
        assert execute_block(client, ("IDEMPOTENT", c + "t"), ("INCR", a), ("INCR", b)) == expected
    assert client.execute_pipeline([("IDEMPOTENT", c + "u", "INCR", a)] * 2) == [2, 2]
    assert client.execute_pipeline([("IDEMPOTENT", "v", "DEL", a, b)] * 2) == [2, 2]
    for token, expected in ((c + "t", ["DUPLICATE", 1, 1]), (c + "new", None)):
        client.execute_pipeline([("WATCH", a, b), ("SET", b, 7)])
        assert execute_block(client, ("IDEMPOTENT", token), ("INCR", a), ("INCR", b)) == expected
    assert client.execute("MGET", a, b) == [None, "7"]


def test_script_runs_on_a_shard_that_has_not_loaded_it(connect, routed_cluster, keys):
    client = connect()
    client.execute("MSET", keys[0], 10, keys[1], 10, keys[2], 10)
    assert client.execute_pipeline([("EVALSHA", "0" * 40, 2, *keys[:2])])[0].code == "NOSCRIPT"
    client.execute("SCRIPT", "FLUSH")
    with routed_cluster.connect_to_primary(0) as primary:
        sha = primary.execute("SCRIPT", "LOAD", TRANSFER)
    assert client.execute("EVALSHA", sha, 2, keys[1], keys[2], 3) == 13
    assert execute_block(client, ("EVALSHA", sha, 2, keys[2], keys[0], 13), ("GET", keys[2])) == [
        23,
        "0",
    ]


def test_script_with_undeclared_keys_keeps_its_position_in_a_pipeline(connect, keys, request):
    a, b, c = keys
    # Each worker remembers the scripts that have done this.
    script = f"""-- {request.node.name}
        redis.call('INCR', KEYS[1] or ARGV[1])
        return redis.pcall('INCR', ARGV[1]) + redis.call('INCR', ARGV[2])"""
    client = connect()
    steps = []
    for count in range(1, 4):
        steps += [(("INCR", a), 2 * count - 1), (("EVAL", script, 1, a, b, c), 2 * count)]
        steps += [(("GET", a), str(2 * count))]
    check_steps(client, steps)
    assert client.execute("EVAL", script + " ", 0, b, c) == 9
    block = [("INCR", a), ("EVAL", script + "  ", 1, a, b, c)]
    assert client.execute_pipeline([*make_block(*block), ("GET", a)])[-2:] == [[7, 11], "8"]
    chain = "local k = ARGV[1] for i = 1, 40 do k = redis.call('GET', k) end return k"
    client.execute_pipeline([("SET", f"link{index}", f"link{index + 1}") for index in range(40)])
    with pytest.raises(ReplyError, match="declare its keys"):
        client.execute("EVAL", chain, 0, "link0")


def test_only_one_shard_may_have_large_values(connect, keys):
    a, b, c = keys
    client = connect()
    for key in (b, c):
        fill_sorted_set(client, key, 100_000)
    script = "redis.call('SET', KEYS[1], 1) return redis.call('ZCARD', KEYS[2])"
    assert client.execute("EVAL", script, 2, a, b) == 100_000
    with pytest.raises(ReplyError, match="at most 1048576 bytes.*nothing was executed"):
        client.execute("EVAL", script, 3, a + "2", b, c)
    assert execute_block(client, ("ZCARD", b), ("ZCARD", c), ("INCR", a + "2")) == [100_000] * 2 + [
        1
    ]


def test_only_one_shard_may_have_large_changes(connect, keys):
    a, b, c = keys
    client, value = connect(), "x" * (9 << 20)
    assert client.execute("MSET", a, 1, b, value) == "OK"
    with pytest.raises(ReplyError, match="8388608 bytes.*nothing was executed"):
        client.execute("MSET", a, value, b, 2, c, value)
    assert client.execute_pipeline([("STRLEN", key) for key in keys]) == [1, len(value), 0]


def test_denied_key_on_any_shard_changes_nothing(connect, keys):
    a, b, c = keys
    operator, client = connect(), connect()
    rules = ("reset", "on", "nopass", "+@all", f"~{a}*", f"~{b}*")
    operator.execute("ACL", "SETUSER", "limited", *rules)
    client.execute("AUTH", "limited", "any")
    script = "redis.call('SET', KEYS[1], 1) return redis.call('GET', ARGV[1])"
    commands = [("MSET", a, 1, c, 1), ("MGET", a, c), ("IDEMPOTENT", b, "SET", c, 1)]
    assert [reply.code for reply in client.execute_pipeline(commands)] == ["NOPERM"] * 3
    operator.execute("SET", c, "secret")
    with pytest.raises(ReplyError, match="ACL failure"):
        client.execute("EVAL", script, 2, a + "script", b, c)
    client.execute_pipeline([("MULTI",), ("SET", a, 1), ("SET", b, 1)])
    operator.execute("ACL", "SETUSER", "limited", "resetkeys", f"~{a}*")
    assert "NOPERM" in client.execute_pipeline([("EXEC",)])[0].message
    assert operator.execute("MGET", a, b, c) == [None, None, "secret"]


def test_tracking_client_learns_of_changes_on_every_shard(connect, keys):
    client, writer = connect(), connect()
    client.execute_pipeline([("HELLO", 3), ("CLIENT", "TRACKING", "ON")])
    for write in (("MSET", *(word for key in keys for word in (key, 1))), ("DEL", *keys)):
        client.send_command("MGET", *keys)
        while client.read_reply()[0] == "invalidate":
            pass
        writer.execute(*write)
        invalidated_keys = set()
        while invalidated_keys != set(keys):
            invalidated_keys.update(client.read_reply()[1] or keys)


def test_statistics_and_monitors_show_the_commands_of_the_client(connect, keys):
    a, b, _ = keys
    client, monitor = connect(), connect()

    def count_calls():
        fields = read_info(client, "commandstats")
        return [
            int(fields.get(f"cmdstat_{name}", "calls=0").split(",")[0].removeprefix("calls="))
            for name in ("msetnx", "touch")
        ]

    first_counts = count_calls()
    monitor.execute("MONITOR")
    wait_until(
        lambda: client.execute("GET", a) or client.execute("GET", b) or monitor.has_input(0.1),
        "the monitor gets lines",
    )
    client.execute_pipeline([("MSETNX", a, 1, b, 2), ("TOUCH", a, b)])
    wait_until(lambda: all(map(int.__gt__, count_calls(), first_counts)), "the calls are counted")
    lines = []

    def has_both_lines():
        client.execute_pipeline([("MSETNX", a, 1, b, 2), ("TOUCH", a, b)])
        while monitor.has_input(0.1):
            lines.append(monitor.read_reply())
        return all(any(name in line for line in lines) for name in ('"MSETNX"', '"TOUCH"'))

    wait_until(has_both_lines, "the monitor shows both commands")
    assert not [line for line in lines if "KEELKV" in line]


def test_request_with_100000_keys(connect):
    names = [f"many:{index}" for index in range(100_000)]
    client = connect()
    assert client.execute("MSET", *(word for name in names for word in (name, name))) == "OK"
    assert client.execute("MGET", *names) == names
    assert client.execute("DEL", *names, "missing") == len(names)


def test_request_with_too_many_arguments_is_refused(routed_cluster, keys):
    with routed_cluster.connect_to_endpoint(timeout_s=120) as client:
        client.execute("SET", keys[0], 1)
        commands = [("DEL", *keys[:2], *["x"] * (1 << 21)), ("GET", keys[0])]
        error, value = client.execute_pipeline(commands)
        assert ("the limit is 2097152" in error.message, value) == (True, "1")


def test_consecutive_reads_keep_their_own_replies(connect, keys):
    client = connect()
    large_value = "x" * (3 << 20)
    client.execute_pipeline([("SET", f"read:{index}", index) for index in range(40)])
    steps = [(("GET", f"read:{index % 40}"), str(index % 40)) for index in range(3000)]
    steps[1500:1500] = [(("PING",), "PONG"), (("SET", keys[1], large_value), "OK")]
    steps[1600:1600] = [(("GET", keys[1]), large_value), (("HGETALL", "missing"), [])]
    check_steps(client, steps)
    replies = client.execute_pipeline([("LLEN", f"read:{index}") for index in range(40)])
    assert {reply.code for reply in replies} == {"WRONGTYPE"}


def test_request_of_a_client_that_leaves_is_whole_and_frees_its_keys(connect, keys):
    observer = connect()
    keys = [key + "left" for key in keys]
    for count in range(60):
        client = connect()
        client.send_command("MSET", *(word for key in keys for word in (key, count)))
        if count % 2 == 0:
            client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1] + [0] * 7))
        client.close()
        assert len(set(observer.execute("MGET", *keys))) == 1
    assert observer.execute("MSET", *(word for key in keys for word in (key, "last"))) == "OK"


def test_reads_never_see_a_part_of_a_write(connect, keys):
    a, b, c = keys
    stop_event = Event()
    connect().execute("MSET", a, 100, b, 100, c, 100)

    def transfer_amounts(client, source, target):
        while not stop_event.is_set():
            client.execute("EVAL", TRANSFER, 2, source, target, 1)
            assert len(execute_block(client, ("DECR", target), ("INCR", source))) == 2

    with ThreadPoolExecutor() as pool:
        pairs = [(a, b), (b, c), (c, a)]
        futures = [pool.submit(transfer_amounts, connect(), *pair) for pair in pairs]
        try:
            reader = connect()
            for _ in range(20):
                assert sum(map(int, reader.execute("MGET", *keys))) == 300
                assert sum(map(int, execute_block(reader, *(("GET", key) for key in keys)))) == 300
        finally:
            stop_event.set()
        for future in futures:
            future.result()


@pytest.mark.parametrize("hot_key_count", [1, 2])
def test_contention_is_only_a_delay(routed_cluster, keys, hot_key_count):
    hot_keys = [f"{key}hot{hot_key_count}" for key in keys[1 : 1 + hot_key_count]]
    addresses = routed_cluster.get_endpoints("cluster")
    with ExitStack() as cleanup:
        clients = [
            cleanup.enter_context(Connection(addresses[index % len(addresses)], timeout_s=300))
            for index in range(500)
        ]
        for index, client in enumerate(clients):
            names = [f"player:{hot_key_count}:{index}", *hot_keys[:: 1 if index % 2 else -1]]
            block = make_block(*(("INCR", name) for name in names))
            client.socket.sendall(b"".join(encode_command(*command) for command in block))
        replies = [[client.read_reply() for _ in block][-1] for client in clients]
    assert sorted(replies) == [[1] + [count] * hot_key_count for count in range(1, 501)]
