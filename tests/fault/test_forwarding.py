"""A gateway forwards every kind of request, and hides the failure of a primary in another site."""

import os
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from threading import Event

import pytest

from harness import Connection, ReplyError, wait_until
from harness.client_sites import get_site_addresses
from harness.info import read_info
from harness.large_values import fill_sorted_set
from harness.limits import MIB, check_peak_memory, is_out_of_memory, record_write_failures
from harness.local_cluster import SITES
from harness.metrics import get_metrics_address, read_metrics
from harness.paths import KEELKV, KEELKV_INSTRUMENTED, RELEASED_KEELKV
from harness.resp import encode_command

pytestmark = pytest.mark.prefers_memory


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
    """Returns a key of shard 0, which is also a hash tag."""
    return "{" + shared_cluster.find_key_in_shard(0) + "}"


@pytest.fixture(params=["replica", "primary"])
def connect(request, shared_cluster, key):
    """Returns a function that connects to a site port of the emptied shard 0."""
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


def test_transaction_with_connection_commands_replies_as_on_a_direct_address(connect, direct, key):
    def make_block(*commands):
        return [("MULTI",), *commands, ("EXEC",)]

    def execute_blocks(client):
        replies = client.execute_pipeline([("FLUSHALL",), ("FLUSHTOKENS",), *commands])
        return [reply for reply in replies if reply not in ("OK", "QUEUED")]

    direct.execute("ACL", "SETUSER", "no_incr", "on", "nopass", "+@all", "-incr", "~*", "&*")
    increment, get_name = ("INCR", key), ("CLIENT", "GETNAME")
    script = ("EVAL", "return redis.pcall('INCR', KEYS[1]).err and 'denied'", 1, key)
    commands = [
        *make_block(get_name, increment, ("CLIENT", "SETNAME", "first"), increment, get_name),
        *[("WATCH", key), increment, *make_block(("CLIENT", "SETNAME", "aborted"), increment)],
        *[("WATCH", key), *make_block(get_name)],
        *make_block(("IDEMPOTENT", key + "token"), get_name, increment) * 2,
        *make_block(("AUTH", "no_incr", ""), script),
        script,
        *make_block(("HGETALL", key + "hash"), ("HELLO", 3), ("HGETALL", key + "hash")),
        *make_block(("HGETALL", key + "hash"), ("SUBSCRIBE", "channel")),
    ]
    for client in (connect(), connect(direct.address)):
        replies = execute_blocks(client)
        assert replies[-2].pop(1)["id"] == client.execute("CLIENT", "ID")
        assert replies == [
            [None, 1, "OK", 2, "first"],
            *[3, None, ["first"]],
            *[["OK", "first", 4], ["DUPLICATE", "first", 4]],
            *[["OK", "denied"], "denied"],
            *[[[], {}], [{}, ["subscribe", "channel", 1]]],
        ]

    client = connect()
    client.execute_pipeline([("AUTH", "no_incr", ""), ("MULTI",), ("DEL", key), get_name])
    direct.execute("ACL", "SETUSER", "no_incr", "-client")
    error, value = client.execute_pipeline([("EXEC",), ("GET", key)])
    assert (error.code, value) == ("EXECABORT", "4")


def test_commands_of_a_transaction_follow_its_auth_and_subscribe(connect, direct, key):
    direct.execute("ACL", "SETUSER", "no_set", "on", "nopass", "+@all", "-set", "~*", "&*")
    commands = [("AUTH", "no_set", ""), ("SET", key, 1), ("SUBSCRIBE", "channel"), ("PING",)]
    for client in (connect(), connect(direct.address)):
        replies = client.execute_pipeline([("MULTI",), *commands, ("EXEC",)])[-1]
        assert (replies[1].code, replies[3]) == ("NOPERM", ["pong", ""])
    assert direct.execute("GET", key) is None


def test_transaction_behind_a_blocked_command_follows_revocation_and_disconnection(
    connect, direct, key
):
    direct.execute("ACL", "SETUSER", "revoked", "on", "nopass", "+@all", "~*", "&*")
    client, leaving_client, observer = connect(), connect(), connect()
    list_leaving_client = ("CLIENT", "LIST", "ID", leaving_client.execute("CLIENT", "ID"))
    for connection in (client, leaving_client):
        connection.execute("AUTH", "revoked", "")
        for command in [("BLPOP", key, 0), ("MULTI",), ("GET", key), ("SUBSCRIBE", "a"), ("EXEC",)]:
            connection.send_command(*command)
    wait_until(lambda: count_blocked_clients(direct) == 2, "both clients block")
    leaving_client.close()
    wait_until(lambda: not observer.execute(*list_leaving_client), "the session ends")
    direct.execute("ACL", "SETUSER", "revoked", "resetchannels")
    direct.execute("RPUSH", key, 1)
    assert "NOPERM" in str([client.read_reply() for _ in range(5)][-1])


def test_user_that_is_deleted_during_a_transaction_crashes_no_node(connect, direct, key):
    script = "local stop = os.clock() + 0.5 while os.clock() < stop do end"
    for client in (connect(), connect(direct.address)):
        direct.execute("ACL", "SETUSER", "deleted", "on", "nopass", "+@all", "~*")
        client.execute_pipeline(
            [("AUTH", "deleted", ""), ("MULTI",), ("EVAL", script, 1, key), ("ACL", "WHOAMI")]
        )
        client.send_command("EXEC")
        direct.execute("ACL", "DELUSER", "deleted")
        with suppress(ConnectionError):
            client.read_reply()
        assert connect(client.address).execute("EXISTS", key) == 0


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


def test_long_read_ends_with_its_client(connect, direct, key):
    fill_sorted_set(direct, key, 300_000)
    reader = connect()
    reader.send_command("ZINTERCARD", 70_000, *[key] * 70_000)  # This would take minutes.
    reader.socket.shutdown(socket.SHUT_WR)
    assert "was cancelled" in reader.read_reply().message


def test_blocking_pop_of_a_closed_client_is_not_resent(cluster):
    site = list_replica_sites(cluster)[0]
    consumer, observer = (Connection(find_gateway(cluster, site)) for _ in range(2))
    producer = cluster.connect_to_primary()
    consumer.send_command("BLPOP", "key", 0)
    wait_until(lambda: count_blocked_clients(observer) == 1, "the consumer blocks")
    cluster.isolate_site(site)
    wait_until(lambda: count_blocked_clients(observer) == 0, "the stream ends")
    wait_until(lambda: count_blocked_clients(producer) == 0, "the primary drops the stream")
    consumer.socket.shutdown(socket.SHUT_WR)
    producer.execute("RPUSH", "key", "job")
    cluster.heal_network()
    assert b"job" not in consumer.socket.recv(1000)
    assert producer.execute("LRANGE", "key", 0, -1) == ["job"]


def test_unsent_blocking_pop_of_a_closed_client_is_not_sent(start_cluster):
    cluster = start_cluster(settings={"server.write_timeout": "20s"})
    site = list_replica_sites(cluster)[0]
    consumer, observer = (Connection(find_gateway(cluster, site)) for _ in range(2))
    producer = cluster.connect_to_primary()
    observer.send_command("BLPOP", "other", 0)
    wait_until(lambda: count_blocked_clients(consumer) == 1, "the observer blocks")
    cluster.isolate_site(site)
    wait_until(lambda: count_blocked_clients(consumer) == 0, "the stream ends")
    consumer.send_command("BLPOP", "key", 0)
    consumer.socket.shutdown(socket.SHUT_WR)
    producer.execute("RPUSH", "key", "job")
    cluster.heal_network()
    assert consumer.socket.recv(1000) == b""
    assert producer.execute("LRANGE", "key", 0, -1) == ["job"]


@pytest.mark.parametrize("uses_gateway", [False, True])
def test_paused_blocking_pop_of_a_closed_client_is_not_executed(connect, direct, key, uses_gateway):
    consumer = connect() if uses_gateway else connect(direct.address)
    direct.execute("RPUSH", key, "job")
    direct.execute("CLIENT", "PAUSE", 5000, "WRITE")
    try:
        consumer.send_command("BLPOP", key, 0)
        consumer.socket.shutdown(socket.SHUT_WR)
        assert consumer.socket.recv(1000) == b""
    finally:
        direct.execute("CLIENT", "UNPAUSE")
    assert direct.execute("LRANGE", key, 0, -1) == ["job"]


def test_killed_client_gets_the_element_that_was_popped_for_it(start_cluster):
    cluster = start_cluster(site_delay_ms=20)
    address = find_gateway(cluster, list_replica_sites(cluster)[0])
    consumer, operator, producer = (
        Connection(address),
        Connection(address),
        cluster.connect_to_primary(),
    )
    consumer_id = consumer.execute("CLIENT", "ID")
    consumer.send_command("BLPOP", "key", 0)
    wait_until(lambda: count_blocked_clients(operator) == 1, "the consumer blocks")
    producer.send_command("RPUSH", "key", "job")
    assert operator.execute("CLIENT", "KILL", "ID", consumer_id) == 1
    assert producer.read_reply() == 1
    assert (b"job" in consumer.socket.recv(1000)) + producer.execute("LLEN", "key") == 1


def test_resent_blocking_commands_keep_their_deadlines(start_cluster):
    cluster = start_cluster(settings={"server.write_timeout": "20s"})
    site = list_replica_sites(cluster)[0]
    consumer, reader, observer = (Connection(find_gateway(cluster, site)) for _ in range(3))
    start_time = time.monotonic()
    consumer.send_command("BLPOP", "queue", 1000)
    consumer.send_command("BLPOP", "queue", 2000)
    reader.send_command("XREAD", "BLOCK", 1_000_000, "STREAMS", "stream", "$")
    wait_until(lambda: count_blocked_clients(observer) == 2, "both clients block")
    blocking_time = time.monotonic()
    monitors = [Connection(cluster.get_node(f"data-{name}1")["address"]) for name in SITES]
    assert [monitor.execute("MONITOR") for monitor in monitors] == ["OK"] * len(SITES)
    deducted_s = {"BLPOP": 0, "XREAD": 0}

    def record_deduction(line):
        for name, timeout in re.findall(r'"(BLPOP|XREAD)" "\w+" "([\d.]+)"', line):
            timeout_s = float(timeout) / (1000 if name == "XREAD" else 1)
            deducted_s[name] = max(deducted_s[name], 1000 - timeout_s)

    def read_min_deduction():
        """Returns the seconds that both commands have lost in their resends to any primary."""
        for monitor in monitors:
            monitor.set_timeout(0.01)
            with suppress(TimeoutError):
                while True:
                    record_deduction(monitor.read_reply())
        return min(deducted_s.values())

    # The second resend must not deduct the time before the first one again.
    for _ in range(2):
        time.sleep(0.5)
        min_elapsed_s = time.monotonic() - blocking_time - 0.01
        node = f"data-{list_replica_sites(cluster)[-1]}1"
        cluster.run_cluster("failover", "--shard", 0, "--to", node)
        wait_until(lambda: read_min_deduction() >= min_elapsed_s, "both timeouts are reduced")
        assert max(deducted_s.values()) <= time.monotonic() - start_time
        cluster.wait_until_healthy()
    observer.execute("RPUSH", "queue", "first", "second")
    observer.execute("XADD", "stream", "1-1", "field", "value")
    assert [consumer.read_reply() for _ in range(2)] == [["queue", "first"], ["queue", "second"]]
    assert reader.read_reply() == [["stream", [["1-1", ["field", "value"]]]]]


def test_resent_stream_reads_keep_their_positions(cluster):
    address = find_gateway(cluster, list_replica_sites(cluster)[0])
    # The requests of the earlier connection are resent first.
    writer, reader = Connection(address), Connection(address)
    commands = [("XREAD", "BLOCK", 0, "STREAMS", "key", "$"), ("XLEN", "key")]
    writer.execute("XADD", "key", "1000000-1", "field", "old")
    reader.socket.sendall(b"".join(encode_command(*command) for command in commands))
    wait_until(lambda: count_blocked_clients(writer) == 1, "the reader blocks")
    cluster.pause_nodes(cluster.wait_for_primary()["node"])
    writer.execute("XADD", "key", "1000000-2", "field", "new")
    assert reader.read_reply() == [["key", [["1000000-2", ["field", "new"]]]]]
    assert reader.read_reply() == 2


@pytest.mark.parametrize("upgraded_role", ["gateway", "primary"])
def test_gateway_and_primary_of_different_releases_work_together(start_cluster, upgraded_role):
    cluster = start_cluster(executable=RELEASED_KEELKV["0.4.0"])
    primary_name = "data-b1"
    cluster.executable = KEELKV
    for name in [primary_name] if upgraded_role == "primary" else ["data-a1", "data-c1"]:
        cluster.terminate_node(name)
        cluster.start_nodes(name)
        cluster.wait_until_healthy()
    # This also makes it the preferred node, if a restart has already made it the primary.
    cluster.run_cluster("failover", "--shard", 0, "--to", primary_name)
    wait_until(lambda: cluster.wait_for_primary()["node"] == primary_name, "the handover ends")
    direct, value = cluster.connect_to_primary(), "x" * (5 * MIB)
    for site in "ac":
        client, consumer = (Connection(find_gateway(cluster, site)) for _ in range(2))
        assert client.execute_pipeline([("SET", "key", value), ("GET", "key")]) == ["OK", value]
        consumer.send_command("BLPOP", "queue", 0)
        wait_until(lambda: count_blocked_clients(client) == 1, "the consumer blocks")
        consumer.close()
        wait_until(lambda: count_blocked_clients(direct) == 0, "the primary drops the command")
        assert client.execute_pipeline([("RPUSH", "queue", site), ("LPOP", "queue")]) == [1, site]
        assert read_gateway_counter(cluster, site, "resent_requests") == 0


def test_terminated_gateway_loses_no_popped_element(start_cluster):
    cluster = start_cluster(site_delay_ms=10)
    site = list_replica_sites(cluster)[0]
    address = find_gateway(cluster, site)
    consumers = [Connection(address) for _ in range(900)]
    for consumer in consumers:
        consumer.send_command("BLPOP", "key", 0)
    producer = cluster.connect_to_primary()
    wait_until(lambda: count_blocked_clients(producer) == 900, "the consumers block")
    push_count = pop_count = 0
    with ThreadPoolExecutor() as pool:
        termination = pool.submit(cluster.terminate_node, f"data-{site}1")
        while not termination.done():
            producer.send_command("RPUSH", "key", push_count)
            push_count += 1
            time.sleep(0.005)
    assert all(isinstance(producer.read_reply(), int) for _ in range(push_count))
    for consumer in consumers:
        with suppress(ConnectionError), consumer:
            pop_count += isinstance(consumer.read_reply(), list)
    assert pop_count > 0
    assert pop_count + producer.execute("LLEN", "key") == push_count


def test_moved_gateway_redirects_blocked_requests_and_finishes_running_ones(start_cluster):
    cluster = start_cluster(up_arguments=["--data-nodes", 2])
    node = cluster.get_shard()["replicas"][0]["node"]
    consumer, writer = (Connection(find_gateway(cluster, cluster.get_site(node))) for _ in range(2))
    consumer.send_command("BLPOP", "key", 0)
    wait_until(lambda: count_blocked_clients(writer) == 1, "the consumer blocks")
    cluster.connect_to_primary().execute("CLIENT", "PAUSE", 4000, "WRITE")
    writer.send_command("INCR", "counter")
    cluster.run_cluster("remove-node", "--name", node)
    assert consumer.read_reply().code == "MOVED"
    assert writer.read_reply() == 1


def test_receipts_leave_room_for_deletions_on_full_disks(start_cluster):
    cluster = start_cluster(
        settings={"log_nodes.max_disk_size": "128MiB", "log.journal_size": "16MiB"}
    )
    client = Connection(find_gateway(cluster, list_replica_sites(cluster)[0]), decode=False)
    for index in range(1000):
        if is_out_of_memory(*client.execute_pipeline([("SET", index, os.urandom(500_000))])):
            break
    else:
        pytest.fail("the disks never filled")
    for _ in range(400):
        client.execute_pipeline([("GETEX", 0, "EX", 1000)])
    assert client.execute("DEL", 2) == 1


def test_large_reply_stays_within_the_memory_limit(start_cluster):
    cluster = start_cluster(settings={"data_nodes.max_memory": "512MiB"})
    primary = cluster.connect_to_primary()
    size = primary.execute("SETRANGE", "key", 190 * MIB, "x")
    replica_sites = list_replica_sites(cluster)
    with record_write_failures(primary, "probe") as failures:
        for site in SITES:
            reader = Connection(find_gateway(cluster, site), decode=False)
            [reply] = reader.execute_pipeline([("GET", "key")])
            # The primary's own gateway would need a third copy of the value.
            assert len(reply) == size if site in replica_sites else is_out_of_memory(reply)
            time.sleep(0.3)
    check_peak_memory(cluster, 512 * MIB)
    assert not failures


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


@pytest.mark.xfail(reason="journal/resent-crash.md", raises=pytest.fail.Exception, strict=False)
def test_request_that_crashes_its_primary_leaves_two_copies(start_cluster):
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED,
        environment={"KEELKV_CRASH_AT": "server_token_replayed"},
        settings={"server.write_timeout": "20s"},
    )
    gateways = [Connection(find_gateway(cluster, site)) for site in list_replica_sites(cluster)]
    request = ("IDEMPOTENT", "{key}token", "INCR", "key")
    assert gateways[0].execute(*request) == 1
    try:
        gateways[0].execute_pipeline([request])
        assert [gateway.execute("PING") for gateway in gateways] == ["PONG"] * 2
    except OSError as error:
        pytest.fail(f"a second copy has stopped: {error}")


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


@pytest.mark.xfail(
    reason="an early reply needs the gateway's member", raises=pytest.fail.Exception, strict=False
)
def test_write_takes_one_round_trip_while_the_gateways_member_is_paused(start_cluster):
    """The mark is not strict, because a handover to the gateway's site saves the round trip."""
    site_delay_ms = 10
    cluster = start_cluster(site_delay_ms=site_delay_ms, settings={"log.lease_duration": "2s"})
    cluster.wait_until_healthy()
    site = list_replica_sites(cluster)[0]
    latencies_ms = []
    with Connection(find_gateway(cluster, site)) as client:
        client.execute("INCR", "key")
        cluster.pause_nodes(f"log-{site}1")
        for _ in range(10):
            start_time = time.monotonic()
            client.execute("INCR", "key")
            latencies_ms.append(1000 * (time.monotonic() - start_time))
    cluster.resume_nodes(f"log-{site}1")
    if min(latencies_ms) >= 4 * site_delay_ms:
        pytest.fail(f"every write took at least two round trips: {latencies_ms} ms")
