"""Tests `keelkv router`: its sessions across a change of the endpoint, its limits and its process.

A router reaches its first endpoint through a proxy, which then drops the replies. A busy machine
can cause further changes of the endpoint, so the tests assert only what holds with those too.
"""

import itertools
import signal
import socket
import struct
import sys
import threading
from contextlib import ExitStack, suppress

import pytest

from harness import Connection, LocalCluster, ReplyError, wait_until
from harness.certificates import CertificateAuthority
from harness.metrics import read_metrics
from harness.ports import PortRange
from harness.processes import is_process_running, run_keelkv
from harness.resp import encode_command, is_listening, split_address
from harness.router import RouterProcess, connect_to_unix_socket, find_active_node

SETTINGS = {"server.write_timeout": "20s"}


class DroppingProxy:
    """Forwards connections to `target` until it is told to drop one direction."""

    def __init__(self, address, target):
        self.address = address
        self._target = split_address(target)
        self._dropped_direction = None
        self._sockets = [socket.create_server(split_address(address))]
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def drop_replies(self):
        self._dropped_direction = "replies"

    def drop_requests(self):
        self._dropped_direction = "requests"

    def close(self):
        for entry in self._sockets:
            with suppress(OSError):
                entry.shutdown(socket.SHUT_RDWR)
            entry.close()

    def _accept_connections(self):
        with suppress(OSError):
            while True:
                client = self._sockets[0].accept()[0]
                server = socket.create_connection(self._target)
                self._sockets += [client, server]
                for arguments in ((client, server, "requests"), (server, client, "replies")):
                    arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self._forward, args=arguments, daemon=True).start()

    def _forward(self, source, destination, direction):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if direction != self._dropped_direction:
                    destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)


class Setup:
    """Starts routers and connections for one test, and ends them."""

    def __init__(self, cluster, directory, addresses):
        self.cluster = cluster
        self.cleanup = ExitStack()
        self._log_files = (directory / f"router{index}.log" for index in itertools.count())
        self.take_address = lambda: next(addresses)

    def start_router(self, *options, address=None, endpoints=None, expects_endpoint=True):
        endpoints = endpoints or self.cluster.get_endpoints("cluster", "a")
        router = RouterProcess(
            next(self._log_files), endpoints, address or self.take_address(), *options
        )
        self.cleanup.enter_context(router)
        if expects_endpoint:
            router.wait_for_endpoint()
        return router

    def start_proxied_router(self, kind="cluster"):
        self.proxy = DroppingProxy(self.take_address(), self.cluster.get_endpoints(kind)[0])
        self.cleanup.callback(self.proxy.close)
        self.metrics_address = self.take_address()
        self.router = self.start_router(
            "--metrics-address", self.metrics_address, endpoints=[self.proxy.address]
        )
        wait_until(lambda: is_listening(self.metrics_address), "the router serves its metrics")

    def change_endpoint(self):
        self.proxy.drop_replies()
        wait_until(
            lambda: find_active_node(self.metrics_address) not in (None, "data-a1"),
            "the router has left its endpoint",
        )

    def connect(self, address=None):
        return self.cleanup.enter_context(Connection(address or self.router.address))

    def connect_directly(self):
        return self.connect(self.cluster.get_endpoints("cluster", "c")[0])


@pytest.fixture(scope="module")
def router_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("router") / "cluster"
    with LocalCluster(directory, shard_count=2, settings=SETTINGS) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def addresses():
    with PortRange() as ports:
        yield (f"127.0.0.1:{port}" for port in itertools.count(ports.base_port))


@pytest.fixture
def setup(router_cluster, tmp_path, addresses):
    result = Setup(router_cluster, tmp_path, addresses)
    with result.cleanup:
        yield result


def send_pipeline(client, commands):
    client.socket.sendall(b"".join(encode_command(*command) for command in commands))


def assert_closed(client):
    with pytest.raises(ConnectionError):
        client.read_reply()


def read_messages(subscriber, publisher, *publish_command):
    """Publishes until that message arrives, because none does while a subscription is renewed."""
    messages = []

    def is_delivered():
        publisher.execute(*publish_command)
        with suppress(TimeoutError):
            while not messages or messages[-1][-1] != publish_command[-1]:
                messages.append(subscriber.read_reply())
            return True
        return False

    subscriber.set_timeout(0.2)
    wait_until(is_delivered, f"{publish_command} is delivered")
    return messages


# --- Resumption ---


@pytest.mark.parametrize("kind", ["cluster", "standalone"])
def test_pipeline_whose_replies_are_lost_executes_once_and_in_order(setup, kind):
    setup.start_proxied_router(kind)
    client = setup.connect()
    commands, expected_replies = [], []
    for value in range(20):
        for key in (f"{kind}:{index}" for index in range(4)):
            commands += [("GET", key), ("INCR", key), ("LPOP", f"{{{key}}}:empty"), ("PING",)]
            expected_replies += [str(value) if value else None, value + 1, None, "PONG"]
    setup.proxy.drop_replies()
    assert client.execute_pipeline(commands) == expected_replies
    assert client.execute("GET", f"{kind}:0") == "20"


@pytest.mark.parametrize("kind", ["cluster", "standalone"])
@pytest.mark.parametrize("read_count", [1, 2])
def test_pipeline_of_large_reads_and_writes_is_accepted_before_its_replies_are_read(
    setup, kind, read_count
):
    setup.start_proxied_router(kind)
    client, key, value = setup.connect(), f"interleaved:{kind}", "v" * 100_000
    client.execute("SET", key, value)
    send_pipeline(client, ([("GET", key)] * read_count + [("SET", key, value)]) * 300)
    for expected_reply in ([value] * read_count + ["OK"]) * 300:
        assert client.read_reply() == expected_reply


@pytest.mark.parametrize("kind", ["cluster", "standalone"])
@pytest.mark.parametrize("first_step", range(4))
def test_transaction_across_shards_whose_reply_is_lost_executes_once(setup, kind, first_step):
    setup.start_proxied_router(kind)
    client = setup.connect()
    a, b = (setup.cluster.find_key_in_shard(shard, f"{kind}{first_step}:") for shard in (0, 1))
    script = "redis.call('INCR', ARGV[1]) return redis.call('INCR', KEYS[1])"
    # The first transaction of the pipeline is the one that the router resends after its execution.
    steps = [
        [("MULTI",), ("INCR", a), ("INCR", b), ("EXEC",)],
        [("EVAL", script, 2, b, a, a)],
        [("EVAL", f"{script} -- {kind}{first_step}", 1, a, b)],
        [("IDEMPOTENT", a, "INCR", b), ("INCR", a)],
    ]
    commands = []
    for step in steps[first_step:] + steps[:first_step]:
        commands += [*step, ("MGET", a, b)]
    setup.proxy.drop_replies()
    replies = client.execute_pipeline(commands)
    values = [reply for command, reply in zip(commands, replies) if command[0] == "MGET"]
    assert values == [[str(count)] * 2 for count in range(1, 5)]


def test_executed_block_with_watches_of_several_shards_is_no_conflict(setup):
    setup.start_proxied_router()
    client = setup.connect()
    a, b = (setup.cluster.find_key_in_shard(shard, "spread") for shard in (0, 1))
    client.execute_pipeline([("WATCH", a, b), ("MULTI",), ("INCR", b)])
    setup.proxy.drop_replies()
    assert (client.execute("EXEC"), client.execute("GET", b)) in (([1], "1"), (None, None))


def test_resend_shortens_the_timeout_only_of_a_blocking_command(setup):
    setup.start_proxied_router()
    client, consumer = setup.connect(), setup.connect()
    setup.proxy.drop_requests()
    consumer.send_command("BLPOP", "expiring", 0.05)
    assert client.execute_pipeline([("SET", "number", 5), ("GET", "number")]) == ["OK", "5"]
    assert consumer.read_reply() is None


def test_read_of_all_shards_whose_reply_is_lost_precedes_the_next_write(setup):
    setup.start_proxied_router()
    client = setup.connect()
    setup.proxy.drop_replies()
    commands = [("KEYS", "later*"), ("SET", "later", 1), ("KEYS", "later*")]
    assert client.execute_pipeline(commands) == [[], "OK", ["later"]]


def test_flush_whose_reply_is_lost_is_not_repeated(setup):
    setup.start_proxied_router()
    client, other_client = setup.connect(), setup.connect_directly()
    other_client.execute("SET", "flushed", 1)
    setup.proxy.drop_replies()
    client.send_command("FLUSHALL")
    wait_until(lambda: not other_client.execute("GET", "flushed"), "the key is flushed")
    other_client.execute("SET", "flushed", 2)
    reply = client.read_reply()
    assert reply == "OK" or reply.code == "UNCERTAIN"
    assert other_client.execute("GET", "flushed") == "2"


def test_evalsha_whose_reply_is_lost_copies_its_script_and_executes_once(setup):
    setup.start_proxied_router()
    client, key = setup.connect(), setup.cluster.find_key_in_shard(1, "copied")
    with setup.cluster.connect_to_primary(0) as primary:
        sha = primary.execute("SCRIPT", "LOAD", "return redis.call('INCRBY', KEYS[1], 3)")
    setup.proxy.drop_replies()
    assert client.execute_pipeline([("EVALSHA", sha, 1, key)] * 2) == [3, 6]


def test_topology_names_only_the_router(setup):
    setup.start_proxied_router()
    client = setup.connect()
    slots = client.execute("CLUSTER", "SLOTS")
    assert slots[0][:2] == [0, 16383] and len(slots) == 1
    assert tuple(slots[0][2][:2]) == split_address(setup.router.address)
    setup.change_endpoint()
    assert client.execute("CLUSTER", "SLOTS") == slots


def test_ticket_outlasts_the_password_but_not_the_user(setup):
    operator = setup.connect_directly()
    setup.start_proxied_router()
    clients = {name: setup.connect() for name in ("rotated", "disabled")}
    for name, client in clients.items():
        operator.execute("ACL", "SETUSER", name, "on", ">old", "+@all", "~allowed*")
        client.execute("HELLO", 3, "AUTH", name, "old", "SETNAME", f"{name}-client")
    operator.execute("ACL", "SETUSER", "rotated", "resetpass", ">new")
    operator.execute("ACL", "SETUSER", "disabled", "off")
    setup.change_endpoint()

    hello = clients["rotated"].execute("HELLO")
    assert hello["proto"] == 3
    assert clients["rotated"].execute("CLIENT", "GETNAME") == "rotated-client"
    assert clients["rotated"].execute("ACL", "WHOAMI") == "rotated"
    with pytest.raises(ReplyError, match="NOPERM"):
        clients["rotated"].execute("GET", "forbidden")
    operator.execute("ACL", "DELUSER", "rotated", "disabled")
    for client in clients.values():
        assert_closed(client)


def test_open_block_continues_and_rejected_block_stays_rejected(setup):
    setup.start_proxied_router()
    client, rejected = setup.connect(), setup.connect()
    assert client.execute_pipeline([("MULTI",), ("INCR", "block")]) == ["OK", "QUEUED"]
    assert client.execute("INCR", "block") == "QUEUED"
    assert isinstance(rejected.execute_pipeline([("MULTI",), ("INCR",)])[1], ReplyError)
    setup.change_endpoint()
    assert client.execute_pipeline([("INCR", "block"), ("EXEC",)]) == ["QUEUED", [1, 2, 3]]
    assert rejected.execute("INCR", "block") == "QUEUED"
    with pytest.raises(ReplyError, match="EXECABORT|UNCERTAIN"):
        rejected.execute("EXEC")
    assert client.execute("GET", "block") == "3"


@pytest.mark.parametrize("command", ["incr", "multi"])
def test_executed_block_is_not_reported_as_refused(setup, command):
    operator, key = setup.connect_directly(), f"revoked:{command}"
    operator.execute("ACL", "SETUSER", key, "on", "nopass", "+@all", "~*")
    setup.start_proxied_router()
    client = setup.connect()
    client.execute("AUTH", key, "any")
    setup.proxy.drop_replies()
    send_pipeline(client, [("MULTI",), ("INCR", key), ("EXEC",)])
    wait_until(lambda: operator.execute("GET", key), "the block executes", interval_s=0)
    # Usually the router has yet to resend the block, and continues only after the change.
    setup.router.process.send_signal(signal.SIGSTOP)
    operator.execute("ACL", "SETUSER", key, f"-{command}")
    setup.router.process.send_signal(signal.SIGCONT)
    reply = [client.read_reply() for _ in range(3)][-1]
    assert reply == [1] or reply.code == "UNCERTAIN"
    assert operator.execute("GET", key) == "1"


def test_state_is_kept_while_a_command_for_all_shards_waits(setup):
    setup.start_proxied_router()
    client = setup.connect()
    client.execute("SET", "waited", 1)
    # There are only two replicas, so WAIT lasts for its whole timeout.
    send_pipeline(client, [("CLIENT", "SETNAME", "kept"), ("WAIT", 9, 500)])
    assert client.read_reply() == "OK"
    setup.change_endpoint()
    client.read_reply()
    assert client.execute("CLIENT", "GETNAME") == "kept"


def test_watch_is_not_forgotten_and_executed_block_is_no_conflict(setup):
    setup.start_proxied_router()
    loser, winner = setup.connect(), setup.connect()
    loser.execute("WATCH", "lost")
    setup.connect_directly().execute("SET", "lost", "other")
    winner.execute_pipeline([("WATCH", "won"), ("MULTI",), ("INCR", "won")])
    setup.proxy.drop_replies()
    reply = winner.execute("EXEC")
    assert (reply, winner.execute("GET", "won")) in (([1], "1"), (None, None))
    assert loser.execute_pipeline([("MULTI",), ("SET", "lost", "mine"), ("EXEC",)])[-1] is None
    assert loser.execute("GET", "lost") == "other"


def test_blocked_pop_keeps_its_element_and_blocked_read_its_position(setup):
    producer = setup.connect_directly()
    setup.start_proxied_router()
    consumer, reader = setup.connect(), setup.connect()
    consumer.send_command("BLPOP", "jobs", 0)
    reader.send_command("XREAD", "BLOCK", 0, "STREAMS", "events", "$")
    observer = setup.connect()
    wait_until(lambda: observer.execute("CLIENT", "LIST").count("flags=b") == 2, "both block")
    setup.proxy.drop_replies()
    producer.execute("RPUSH", "jobs", "first", "second")
    producer.execute("XADD", "events", "1-1", "field", "value")
    assert consumer.read_reply() == ["jobs", "first"]
    assert reader.read_reply() == [["events", [["1-1", ["field", "value"]]]]]
    assert producer.execute("LRANGE", "jobs", 0, -1) == ["second"]


def test_pop_of_a_closed_client_takes_no_element(setup):
    setup.start_proxied_router()
    observer = setup.connect()
    with Connection(setup.router.address) as consumer:
        consumer.execute("CLIENT", "SETNAME", "leaving")
        consumer.send_command("BLPOP", "kept", 0)
        wait_until(lambda: "flags=b" in observer.execute("CLIENT", "LIST"), "the pop blocks")
    wait_until(lambda: "name=leaving" not in observer.execute("CLIENT", "LIST"), "it is closed")
    assert observer.execute_pipeline([("RPUSH", "kept", "x"), ("LLEN", "kept")]) == [1, 1]


def test_subscriptions_are_renewed(setup):
    publisher = setup.connect_directly()
    setup.start_proxied_router()
    subscriber = setup.connect()
    churn = [(name, f"old{index}") for index in range(999) for name in ("SUBSCRIBE", "UNSUBSCRIBE")]
    kept = [("SUBSCRIBE", "news"), ("PSUBSCRIBE", "p*"), ("SSUBSCRIBE", "shard")]
    subscriber.execute_pipeline(kept + churn)
    setup.change_endpoint()
    assert subscriber.execute("SUBSCRIBE", "last") == ["subscribe", "last", 3]
    assert read_messages(subscriber, publisher, "PUBLISH", "news", "1")[-1] == [
        "message",
        "news",
        "1",
    ]
    assert read_messages(subscriber, publisher, "PUBLISH", "pa", "2")[-1][:2] == ["pmessage", "p*"]
    assert read_messages(subscriber, publisher, "SPUBLISH", "shard", "3")[-1][0] == "smessage"


def test_subscription_that_a_pipelined_reset_has_ended_stays_ended(setup):
    setup.start_proxied_router()
    subscriber = setup.connect()
    subscriber.execute("SUBSCRIBE", "old")
    subscriber.execute_pipeline([("RESET",), ("SUBSCRIBE", "new")])
    setup.change_endpoint()
    assert subscriber.execute("SUBSCRIBE", "last") == ["subscribe", "last", 2]


def test_monitor_is_renewed(setup):
    setup.start_proxied_router()
    monitor, client = setup.connect(), setup.connect()
    monitor.execute("MONITOR")
    setup.change_endpoint()

    def is_reported():
        client.execute("GET", "monitored")
        return monitor.has_input(0.2) and "monitored" in monitor.read_reply()

    wait_until(is_reported, "the monitor gets a command")


def test_message_whose_reply_is_lost_is_not_published_again(setup):
    subscriber = setup.connect_directly()
    subscriber.execute("SUBSCRIBE", "once")
    setup.start_proxied_router()
    client = setup.connect()
    client.execute("PING")
    setup.proxy.drop_replies()
    assert client.execute("PUBLISH", "once", "first") in (0, 1)
    messages = read_messages(subscriber, client, "PUBLISH", "once", "last")
    assert messages.count(["message", "once", "first"]) <= 1


@pytest.mark.parametrize("is_redirected", [False, True])
def test_tracking_client_is_invalidated_and_keeps_tracking(setup, is_redirected):
    writer = setup.connect_directly()
    setup.start_proxied_router()
    client = receiver = setup.connect()
    if is_redirected:
        receiver = setup.connect()
    receiver.execute("HELLO", 3)

    def try_enable_tracking():
        """The receiver gets another ID with each change of the endpoint."""
        options = ["REDIRECT", receiver.execute("CLIENT", "ID")] if is_redirected else []
        command = ("CLIENT", "TRACKING", "ON", "BCAST", "PREFIX", "cached:", *options)
        return client.execute_pipeline([command]) == ["OK"]

    wait_until(try_enable_tracking, "the client tracks keys")
    setup.change_endpoint()
    for key in ("cached:1", "cached:2"):
        writer.execute("SET", key, "new")
        assert receiver.read_reply()[-1] in (None, ["cached:1"], [key])
    while True:
        writer.execute("SET", "cached:3", "new")
        if receiver.read_reply()[-1] == ["cached:3"]:
            break


def test_subscriber_of_invalidations_is_closed_because_its_id_changes(setup):
    setup.start_proxied_router()
    receiver = setup.connect()
    receiver.execute("SUBSCRIBE", "__redis__:invalidate")
    setup.change_endpoint()
    assert_closed(receiver)


def test_stored_reply_of_a_tracking_client_is_invalidated(setup):
    setup.start_proxied_router()
    client = setup.connect()
    client.execute("HELLO", 3)
    client.execute("CLIENT", "TRACKING", "ON")
    # These keep the other endpoints' feeds open, whose opening would invalidate all keys too.
    for address in setup.cluster.get_endpoints()[1:] * 2:
        setup.connect(address).execute("CLIENT", "TRACKING", "ON")
    writer = setup.connect_directly()
    writer.execute("SET", "{stored}", "old")
    setup.proxy.drop_replies()
    send_pipeline(client, [("GET", "{stored}"), ("INCR", "{stored}:count")])
    wait_until(lambda: writer.execute("GET", "{stored}:count"), "both execute", interval_s=0)
    writer.execute("SET", "{stored}", "new")
    while client.read_reply() != "old":
        pass
    while (message := client.read_reply()) == 1:
        pass
    assert message in (["invalidate", None], ["invalidate", ["{stored}"]])


def test_muted_requests_stay_muted_and_execute_once(setup):
    setup.start_proxied_router()
    client, skipping = setup.connect(), setup.connect()
    send_pipeline(client, [("CLIENT", "REPLY", "OFF"), ("INCR", "muted")])
    skipping.send_command("CLIENT", "REPLY", "SKIP")
    observer = setup.connect()
    wait_until(lambda: observer.execute("GET", "muted") == "1", "the first increment")
    setup.proxy.drop_replies()
    send_pipeline(client, [("INCR", "muted"), ("CLIENT", "REPLY", "ON")])
    assert client.read_reply() == "OK"
    skipping.send_command("INCR", "muted")
    assert skipping.execute("GET", "muted") == "3"


# --- Limits ---


def test_values_of_sizes_near_each_buffer_limit(setup):
    client = setup.connect(setup.start_router().address)
    for limit in (1 << 16, 1 << 17, 1 << 19, 1 << 20, 1 << 23):
        for size in (limit - 40, limit - 1, limit, limit + 1):
            value = "v" * size
            assert client.execute_pipeline([("SET", "sized", value), ("GET", "sized")]) == [
                "OK",
                value,
            ]


def test_stalled_and_malformed_clients_affect_no_other(setup):
    metrics_address = setup.take_address()
    setup.router = setup.start_router("--metrics-address", metrics_address, "--max-memory=16MiB")
    client, stalled, malformed, greedy = (setup.connect() for _ in range(4))
    value = "v" * 500_000
    client.execute("SET", "stall", value)
    send_pipeline(stalled, [("GET", "stall")] * 30)
    malformed.socket.sendall(b"PING\r\n*1\r\n#\r\n")
    with suppress(ConnectionError):
        greedy.send_command("SET", "greedy", "v" * (32 << 20))
    assert greedy.read_reply().code == "OOM"
    assert malformed.read_reply() == "PONG"
    assert malformed.read_reply().message.startswith("ERR Protocol error")
    assert client.execute("EXISTS", "greedy") == 0
    # The sessions take turns, so the stalled one's 15 MB could have passed during these.
    assert all(client.execute("GET", "stall") == value for _ in range(40))
    assert read_metrics(metrics_address)["keelkv_router_buffered_bytes"] < 8 << 20
    assert all(stalled.read_reply() == value for _ in range(30))


def test_endpoint_disconnects_a_router_that_violates_the_protocol(setup):
    # An oversized frame, an unknown type, and an acknowledgement before Attach.
    for frame in (struct.pack("<I", 1 << 30), b"\1\0\0\0\x63", b"\3\0\0\0\2\1\0"):
        link = setup.connect_directly()
        assert link.execute("KEELKV", "ROUTE", 1) == "OK"
        link.socket.sendall(frame)
        while link.socket.recv(1 << 16):
            pass
    client = setup.connect(setup.start_router().address)
    with pytest.raises(ReplyError, match="first request of a router's own connection"):
        client.execute("KEELKV", "ROUTE", 1)
    with pytest.raises(ReplyError, match="only version 1"):
        setup.connect_directly().execute("KEELKV", "ROUTE", 2)


def test_request_without_an_endpoint_is_refused_and_log_names_the_cause(setup):
    router = setup.start_router(
        endpoints=[setup.cluster.address, setup.take_address()], expects_endpoint=False
    )
    with pytest.raises(ReplyError, match="UNAVAILABLE no endpoint .* nothing was executed"):
        setup.connect(router.address).execute("INCR", "refused")
    wait_until(lambda: "needs a cluster endpoint" in router.log_file.read_text(), "the warning")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--listen", "0.0.0.0:1"], "neither a loopback address"),
        (["--listen", "nowhere"], "is not HOST:PORT"),
        (["--listen", "/" + "x" * 200], "exceeds 107 bytes"),
        (["--listen", "127.0.0.1:1", "--max-memory", "1KiB"], "is below 4"),
    ],
)
def test_invalid_option_is_named(setup, options, message):
    result = run_keelkv("router", "--address", setup.take_address(), *options, check=False)
    assert result.returncode == 1 and message in result.stderr


# --- The process ---


def test_unix_socket_replaces_the_file_of_a_dead_router(setup, tmp_path_factory):
    path = tmp_path_factory.mktemp("unix") / "s"
    for value in (1, 2):
        endpoints = setup.cluster.get_endpoints("standalone")
        with setup.start_router(address=str(path), endpoints=endpoints):
            with connect_to_unix_socket(path) as client:
                client.sendall(b"INCR unix\r\n")
                assert client.recv(100) == b":%d\r\n" % value


def test_new_router_takes_over_while_the_old_one_keeps_its_clients(setup):
    old = setup.start_router()
    old_client = setup.connect(old.address)
    old_client.execute("MULTI")
    other_kind = setup.start_router(
        address=old.address, endpoints=setup.cluster.get_endpoints("standalone")
    )
    assert other_kind.wait_for_exit() == 1
    assert "another cluster or kind" in other_kind.log_file.read_text()

    new = setup.start_router(address=old.address)
    wait_until(lambda: "has taken over" in old.log_file.read_text(), "the old router notices")
    assert old_client.execute_pipeline([("INCR", "takeover"), ("EXEC",)]) == ["QUEUED", [1]]
    new_client = setup.connect(new.address)
    assert new_client.execute("INCR", "takeover") == 2
    old_client.close()
    assert old.wait_for_exit() == 0
    assert new_client.execute("INCR", "takeover") == 3


def test_stop_answers_the_received_requests(setup):
    router = setup.start_router()
    idle, busy = setup.connect(router.address), setup.connect(router.address)
    idle.execute("PING")
    send_pipeline(busy, [("INCR", "stop")] * 100)
    assert busy.read_reply() == 1
    router.process.send_signal(signal.SIGTERM)
    assert [busy.read_reply() for _ in range(99)] == list(range(2, 101))
    assert_closed(idle)
    assert router.wait_for_exit() == 0


def test_program_gets_the_address_and_signals_and_dies_with_the_router(setup, tmp_path):
    script = (
        "import os, signal, sys; signal.signal(signal.SIGTERM, lambda *_: sys.exit(7)); "
        "print('program', os.getpid(), os.environ['KEELKV_ROUTER_ADDRESS'], 'ready', flush=True); "
        "signal.pause()"
    )
    for signal_number, expected_status in ((signal.SIGTERM, 7), (signal.SIGKILL, -9)):
        router = setup.start_router("--", sys.executable, "-c", script)
        wait_until(lambda: f"{router.address} ready" in router.log_file.read_text(), "the program")
        pid = int(router.log_file.read_text().partition("program ")[2].split()[0])
        router.process.send_signal(signal_number)
        assert router.wait_for_exit() == expected_status
        wait_until(lambda: not is_process_running(pid), "the program ends")
    missing = setup.start_router("--", tmp_path / "missing")
    assert missing.wait_for_exit() == 1 and "No such file" in missing.log_file.read_text()


def test_router_with_a_program_takes_no_listener_and_can_select_a_port(setup):
    running = setup.start_router()
    command = ["router", "--address", *setup.cluster.get_endpoints(), "--listen"]
    result = run_keelkv(*command, running.address, "--", "true", check=False)
    assert result.returncode == 1 and "in use" in result.stderr
    assert setup.connect(running.address).execute("PING") == "PONG"
    result = run_keelkv(*command, "127.0.0.1:0", "--", "printenv", "KEELKV_ROUTER_ADDRESS")
    assert split_address(result.stdout.strip())[1] > 0


def test_local_routers_use_tls_and_pass_credentials_on(start_cluster, tmp_path):
    authority = CertificateAuthority(tmp_path / "authority")
    certificate_file, key_file = authority.issue_certificate("node")
    (tmp_path / "password").write_text("secret")
    cluster = start_cluster(
        settings={
            **SETTINGS,
            "security.password_file": tmp_path / "password",
            "security.client_tls.certificate_file": certificate_file,
            "security.client_tls.key_file": key_file,
            "security.client_tls.ca_file": authority.certificate_file,
        },
        up_arguments=["--routers", "standalone"],
    )
    metrics_address = cluster.get_router("b")["metrics_address"]
    wait_until(lambda: find_active_node(metrics_address), "the router has an endpoint")
    with cluster.connect_to_router("b") as client, cluster.connect_to_router("b") as anonymous:
        client.execute("AUTH", "secret")
        assert client.execute("INCR", "key") == 1
        anonymous.execute_pipeline([("AUTH", "wrong")])
        cluster.kill_nodes("data-b1")
        assert client.execute("INCR", "key") == 2
        with pytest.raises(ReplyError, match="NOAUTH"):
            anonymous.execute("GET", "key")
        cluster.pause_nodes("router-b")
        assert cluster.get_router("b")["is_paused"]
        cluster.resume_nodes("router-b")
        assert client.execute("INCR", "key") == 3
    cluster.kill_nodes("router-b")
    assert cluster.get_router("b")["pid"] is None and cluster.get_router("a")["pid"]
    cluster.start_nodes("router-b")
    wait_until(lambda: find_active_node(metrics_address), "the router has an endpoint")
    with cluster.connect_to_router("b") as client:
        assert client.execute_pipeline([("AUTH", "secret"), ("GET", "key")]) == ["OK", "3"]
