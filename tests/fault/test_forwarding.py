"""A gateway forwards every kind of request, and hides the failure of a primary in another site."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from threading import Event

import pytest

from harness import Connection, ReplyError, wait_until
from harness.client_sites import get_site_addresses
from harness.info import read_info
from harness.large_values import fill_sorted_set
from harness.local_cluster import SITES
from harness.metrics import get_metrics_address, read_metrics
from harness.paths import KEELKV_INSTRUMENTED
from harness.resp import encode_command


def find_gateway(cluster, site, key="key"):
    """Returns the address that serves `key` to the clients of `site`."""
    with Connection(get_site_addresses(cluster, site)[0]) as connection:
        slot = connection.execute("CLUSTER", "KEYSLOT", key)
        rows = connection.execute("CLUSTER", "SLOTS")
    return next(f"{node[0]}:{node[1]}" for first, last, node in rows if first <= slot <= last)


def list_replica_sites(cluster):
    primary_site = cluster.get_site(cluster.wait_for_primary()["node"])
    return [site for site in SITES if site != primary_site]


def read_gateway_counter(cluster, site, name):
    metrics = read_metrics(get_metrics_address(cluster, f"data-{site}1"))
    return metrics[f"keelkv_gateway_{name}_total"]


def count_blocked_clients(connection):
    return int(read_info(connection, "clients")["blocked_clients"])


@pytest.fixture(scope="module")
def key(shared_cluster):
    """A key of shard 0, which is also a hash tag."""
    return "{" + shared_cluster.find_key_in_shard(0) + "}"


@pytest.fixture(params=["replica", "primary"])
def connect(request, shared_cluster, key):
    """A function that connects to a site port of the emptied shard 0."""
    sites = list_replica_sites(shared_cluster)
    site = sites[0] if request.param == "replica" else (set(SITES) - set(sites)).pop()
    gateway_address = find_gateway(shared_cluster, site, key)
    with ExitStack() as cleanup:

        def open_connection(address=gateway_address):
            return cleanup.enter_context(Connection(address))

        open_connection().execute("FLUSHALL")
        yield open_connection


@pytest.fixture
def direct(shared_cluster):
    with shared_cluster.connect_to_primary() as connection:
        yield connection


def test_local_and_forwarded_replies_keep_their_order(connect, key):
    steps = [
        (("HSET", key, "f", 1), 1),
        (("PING",), "PONG"),
        (("MULTI",), "OK"),
        (("HINCRBY", key, "f", 1), "QUEUED"),
        (("ECHO", "x"), "QUEUED"),
        (("EXEC",), [2, "x"]),
        (("HGETALL", key), ["f", "2"]),
        (("CLIENT", "SETNAME", "n"), "OK"),
        (("IDEMPOTENT", key + "t", "HINCRBY", key, "g", 1), 1),
        (("IDEMPOTENT", key + "t", "HINCRBY", key, "g", 1), 1),
        (("FLUSHTOKENS",), "OK"),
        (("EVAL", "return redis.call('HDEL', KEYS[1], 'g')", 1, key), 1),
        (("DBSIZE",), 1),
    ]
    client = connect()
    assert client.execute_pipeline([step[0] for step in steps]) == [step[1] for step in steps]
    replies = client.execute_pipeline([("HGETALL", key), ("HELLO", 3), ("HGETALL", key)])
    assert replies[::2] == [["f", "2"], {"f": "2"}]
    client.socket.sendall(f"CLIENT REPLY SKIP\r\nDEL {key}\r\nINCR '{key}'\r\n*x\r\n".encode())
    assert client.read_reply() == 1
    assert "Protocol error" in str(client.read_reply())


def test_transaction_with_a_connection_command_is_refused(connect, key):
    commands = [("MULTI",), ("SET", key, 1), ("CLIENT", "SETNAME", "n"), ("EXEC",), ("GET", key)]
    *_, error, value = connect().execute_pipeline(commands)
    assert error.code == "EXECABORT" and "site address" in error.message and value is None


def test_watch_sees_other_writers_until_it_ends(connect, direct, key):
    client = connect()
    for commands, expected in [
        ([], None),
        ([("UNWATCH",)], [2]),
        ([("MULTI",), ("DISCARD",)], [2]),
    ]:
        client.execute("WATCH", key)
        direct.execute("SET", key, 1)
        replies = client.execute_pipeline([*commands, ("MULTI",), ("INCR", key), ("EXEC",)])
        assert replies[-1] == expected


def test_blocked_command_ends_with_an_element_an_unblock_or_a_disconnect(connect, direct, key):
    client, operator = connect(), connect()
    client_id = client.execute("CLIENT", "ID")

    def block():
        client.send_command("BLPOP", key, 0)
        wait_until(
            lambda: "flags=b" in operator.execute("CLIENT", "LIST", "ID", client_id), "BLPOP blocks"
        )

    block()
    direct.execute("RPUSH", key, "first")
    assert client.read_reply() == [key, "first"]
    block()
    assert operator.execute("CLIENT", "UNBLOCK", client_id) == 1
    assert client.read_reply() is None
    block()
    client.close()
    wait_until(lambda: count_blocked_clients(direct) == 0, "the primary drops the command")
    assert direct.execute_pipeline([("RPUSH", key, "second"), ("LLEN", key)]) == [1, 1]


def test_messages_and_events_keep_their_order(connect, direct, key):
    subscriber, client = connect(), connect()
    direct.execute("CONFIG", "SET", "notify-keyspace-events", "E$")
    try:
        subscriber.execute("SUBSCRIBE", "__keyevent@0__:set")
        direct.execute("SET", key, 1)
        assert subscriber.read_reply() == ["message", "__keyevent@0__:set", key]
    finally:
        direct.execute("CONFIG", "SET", "notify-keyspace-events", "")
    assert subscriber.execute("SUBSCRIBE", "news")[0] == "subscribe"
    script = "redis.call('PUBLISH', 'news', 'first') return redis.call('INCR', KEYS[1])"
    client.execute_pipeline([("EVAL", script, 1, key), ("PUBLISH", "news", "second")])
    assert [subscriber.read_reply()[2] for _ in range(2)] == ["first", "second"]
    assert subscriber.execute("PING") == ["pong", ""]


def test_primary_authorizes_scripts_as_the_gateways_user(connect, direct, key):
    direct.execute("ACL", "SETUSER", "game", "reset", "on", ">secret", "+@all", f"~{key}own")
    client = connect()
    script = "return redis.call('SET', ARGV[1], 1)"
    commands = [("EVAL", script, 1, key + "own", key + name) for name in ("own", "other")]
    replies = client.execute_pipeline([commands[1], ("AUTH", "game", "secret"), *commands])
    assert replies[:3] == ["OK"] * 3 and "ACL failure" in replies[3].message


def test_large_requests_replies_and_commands_pass(connect, key):
    client = connect()
    value = "".join(f"{index:08}" for index in range(1 << 20))
    assert client.execute_pipeline([("SET", key, value), ("GET", key)]) == ["OK", value]
    fill_sorted_set(client, key + "board", 50_000)
    commands = [("ZUNIONSTORE", key + "next", 1, key + "board"), ("ZCARD", key + "next")]
    assert client.execute_pipeline(commands) == [50_000] * 2


def test_client_that_does_not_read_stops_only_its_own_session(connect, key):
    slow_client, client = connect(), connect()
    value = "x" * 250_000
    client.execute("SET", key, value)
    request = encode_command("GET", key) + encode_command("INCR", key + "count")
    slow_client.socket.sendall(request * 400)
    slow_client.socket.shutdown(socket.SHUT_WR)
    wait_until(lambda: client.execute("GET", key + "count"), "the pipeline starts")
    counts = [int(client.execute("GET", key + "count")) for _ in range(100)]
    assert counts[-1] < 200
    assert all(
        (slow_client.read_reply(), slow_client.read_reply()) == (value, count)
        for count in range(1, 401)
    )


def increment_until_stopped(address, name, stop_event):
    """Checks every reply of pipelines without tokens, and returns the final value."""
    value = 0
    commands = [("GET", name), ("SETNX", name, 0), ("INCR", name)]
    commands += [("MULTI",), ("INCR", name), ("EXEC",)]
    with Connection(address) as connection:
        connection.execute("SET", name, 0, "EX", 1000)
        while not stop_event.is_set():
            expected = [str(value), 0, value + 1, "OK", "QUEUED", [value + 2]]
            assert connection.execute_pipeline(commands) == expected
            value += 2
    return value


def test_counters_stay_exact_and_free_of_errors_while_other_sites_fail(start_cluster):
    # The timeout is long, so that a loaded machine cannot turn a slow failover into an error.
    cluster = start_cluster(settings={"server.write_timeout": "20s"})
    stop_event = Event()
    address = find_gateway(cluster, "a")
    names = [f"counter{index}" for index in range(8)]
    faults = [
        (lambda: cluster.kill_nodes("data-b1"), lambda: cluster.start_nodes("data-b1")),
        (lambda: cluster.pause_nodes("data-b1"), lambda: cluster.resume_nodes("data-b1")),
        (lambda: cluster.isolate_site("b"), cluster.heal_network),
    ]
    with ThreadPoolExecutor(len(names)) as pool, Connection(address) as connection:
        futures = [pool.submit(increment_until_stopped, address, n, stop_event) for n in names]
        try:
            for inject, repair in faults:
                cluster.run_cluster("failover", "--shard", 0, "--to", "data-b1")
                connection.execute("WATCH", "watched")
                inject()
                commands = [("MULTI",), ("SET", "watched", 1), ("EXEC",)]
                assert connection.execute_pipeline(commands)[-1] is None
                repair()
                cluster.wait_until_healthy()
        finally:
            stop_event.set()
        values = [str(future.result()) for future in futures]
        assert connection.execute_pipeline([("GET", name) for name in names]) == values
    assert read_gateway_counter(cluster, "a", "resent_requests") > 0
    assert read_gateway_counter(cluster, "a", "failed_requests") == 0


def test_gateway_without_a_primary_tells_sent_writes_from_unsent_ones(cluster):
    site, other_site = list_replica_sites(cluster)
    with Connection(find_gateway(cluster, site)) as connection:
        connection.execute("SET", "key", 1)
        cluster.pause_nodes(other_site, *(set(SITES) - {site, other_site}))
        replies = connection.execute_pipeline([("GET", "key"), ("INCR", "key")])
        assert [reply.code for reply in replies] == ["CLUSTERDOWN", "UNCERTAIN"]
        with pytest.raises(ReplyError, match="CLUSTERDOWN"):
            connection.execute("INCR", "key")


@pytest.mark.parametrize("replica_index", [0, 1])
def test_request_that_crashes_each_primary_leaves_one_copy(start_cluster, replica_index):
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED,
        environment={"KEELKV_CRASH_AT": "server_token_replayed"},
        settings={"server.write_timeout": "20s"},
    )
    site = list_replica_sites(cluster)[replica_index]
    request = ("IDEMPOTENT", "{key}token", "INCR", "key")
    with Connection(find_gateway(cluster, site)) as connection:
        assert connection.execute(*request) == 1
        # The connection closes if the gateway is itself the second primary.
        with suppress(ConnectionError):
            assert connection.execute_pipeline([request])[0].code == "CLUSTERDOWN"
    assert any(cluster.get_node(f"data-{name}1")["pid"] for name in SITES)
    with cluster.create_client() as client:
        assert client.execute("GET", "key") == "1"


def test_early_reply_is_visible_at_once_and_needs_the_gateways_member(start_cluster):
    cluster = start_cluster(site_delay_ms=10)
    site = list_replica_sites(cluster)[0]
    with Connection(find_gateway(cluster, site)) as client, cluster.connect_to_primary() as reader:

        def count_early_replies():
            first_count = read_gateway_counter(cluster, site, "early_replies")
            for _ in range(10):
                assert client.execute("INCR", "key") == int(reader.execute("GET", "key"))
            return read_gateway_counter(cluster, site, "early_replies") - first_count

        wait_until(count_early_replies, "a reply leaves before the primary reports its commit")
        cluster.kill_nodes(f"log-{site}1")
        assert count_early_replies() == 0
