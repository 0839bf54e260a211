"""A client notices nothing when its connection moves to another worker of the endpoint."""

import itertools
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from threading import Event

import pytest

from harness import KEELKV_INSTRUMENTED, Connection, LocalCluster, wait_until
from harness.certificates import CertificateAuthority
from harness.metrics import get_metrics_address, read_metrics
from harness.resp import ReplyError, encode_command


@pytest.fixture(scope="module", params=["plaintext", "tls"])
def authority(request, tmp_path_factory):
    uses_tls = request.param == "tls"
    return CertificateAuthority(tmp_path_factory.mktemp("authority")) if uses_tls else None


@pytest.fixture(scope="module")
def moving_cluster(tmp_path_factory, authority):
    """Each worker passes all its movable connections to the next one at every tick."""
    settings = {"server.write_timeout": "20s"}
    if authority:
        certificate_file, key_file = authority.issue_certificate("node")
        for section in ("security.client_tls", "security.peer_tls"):
            settings[f"{section}.certificate_file"] = certificate_file
            settings[f"{section}.key_file"] = key_file
        settings["security.peer_tls.ca_file"] = authority.certificate_file
    with LocalCluster(
        tmp_path_factory.mktemp("moves") / "cluster",
        shard_count=2,
        worker_count=3,
        executable=KEELKV_INSTRUMENTED,
        settings=settings,
        environment={"KEELKV_ENABLE": "server_move_all_connections"},
    ) as cluster:
        yield cluster


@pytest.fixture
def connect(moving_cluster, authority):
    address = moving_cluster.get_endpoints("standalone", "a")[0]
    tls_context = authority.create_client_context() if authority else None
    with ExitStack() as cleanup:
        yield lambda: cleanup.enter_context(Connection(address, tls_context=tls_context))


def count_moves(cluster):
    metrics = read_metrics(get_metrics_address(cluster, "data-a1"))
    return metrics["keelkv_endpoint_moved_connections_total"]


def wait_for_moves(cluster, send_requests, move_count=4):
    final_count = count_moves(cluster) + move_count

    def has_moved():
        send_requests()
        return count_moves(cluster) >= final_count

    wait_until(has_moved, f"{move_count} connections have moved")


def read_stable_fields(connection):
    fields = dict(field.split("=", 1) for field in connection.execute("CLIENT", "INFO").split())
    names = ("id", "addr", "laddr", "name", "flags", "user", "resp", "lib-name", "lib-ver")
    return {name: fields[name] for name in names}


def test_connection_keeps_its_identity_and_permissions(moving_cluster, connect):
    operator, client = connect(), connect()
    operator.execute("ACL", "SETUSER", "player", "on", ">secret", "~own:*", "+@all")
    client.execute("HELLO", 3, "AUTH", "player", "secret", "SETNAME", "game")
    client.execute("CLIENT", "SETINFO", "LIB-NAME", "library")
    client.execute("HSET", "own:hash", "field", 1)
    expected_fields = read_stable_fields(client)

    wait_for_moves(moving_cluster, lambda: client.execute("GET", "own:key"))

    assert read_stable_fields(client) == expected_fields
    assert client.execute("HGETALL", "own:hash") == {"field": "1"}
    with pytest.raises(ReplyError, match="NOPERM"):
        client.execute("GET", "other")
    operator.execute("ACL", "DELUSER", "player")
    with pytest.raises(ConnectionError):
        wait_until(lambda: client.execute("GET", "own:key"), "the connection closes")


def test_pipelines_keep_their_order_and_each_client_is_listed_once(moving_cluster, connect):
    operator, clients, is_finished = connect(), [connect() for _ in range(12)], Event()
    for client in clients:
        client.execute("CLIENT", "SETNAME", "listed")

    def increment_counters():
        count = 0
        while not is_finished.is_set():
            for index, client in enumerate(clients):
                replies = client.execute_pipeline([("INCR", f"counter:{index}")] * 3)
                assert replies == [count + 1, count + 2, count + 3]
            count += 3

    def check_list():
        assert operator.execute("CLIENT", "LIST").count("name=listed") == len(clients)

    with ThreadPoolExecutor() as executor:
        load = executor.submit(increment_counters)
        try:
            wait_for_moves(moving_cluster, lambda: [check_list() for _ in range(20)], 200)
        finally:
            is_finished.set()
        load.result()


def test_connection_that_always_awaits_a_reply_moves(moving_cluster, connect):
    client, window_size, answered_count = connect(), 50, 0
    for _ in range(window_size):
        client.send_command("INCR", "window")

    def advance_window():
        nonlocal answered_count
        for _ in range(10 * window_size):
            answered_count += 1
            assert client.read_reply() == answered_count
            client.send_command("INCR", "window")

    wait_for_moves(moving_cluster, advance_window, 10)


def test_state_that_belongs_to_a_worker_stays_in_effect(moving_cluster, connect):
    other, watcher, queuer, tracker, subscriber = (connect() for _ in range(5))
    for client in (tracker, subscriber):
        client.execute("HELLO", 3)
    watcher.execute("WATCH", "watched")
    queuer.execute_pipeline([("DEL", "queued"), ("MULTI",)])
    tracker.execute("CLIENT", "TRACKING", "ON")
    subscriber.execute("SUBSCRIBE", "channel")
    queued_count = 0

    def send_requests():
        nonlocal queued_count
        for client in (other, watcher, tracker, subscriber):
            client.execute("GET", "cached")
        assert queuer.execute("INCR", "queued") == "QUEUED"
        queued_count += 1

    wait_for_moves(moving_cluster, send_requests)
    other.execute_pipeline([("SET", "watched", 1), ("SET", "cached", 1), ("PUBLISH", "channel", 1)])

    assert watcher.execute_pipeline([("MULTI",), ("GET", "watched"), ("EXEC",)])[-1] is None
    assert queuer.execute("EXEC")[-1] == queued_count
    assert tracker.read_reply()[0] == "invalidate"
    assert subscriber.read_reply() == ["message", "channel", "1"]


def repeat_during_moves(cluster, action, move_count=30):
    """Calls `action` with a new index each time, until `move_count` connections have moved."""
    indexes = itertools.count()
    wait_for_moves(cluster, lambda: action(next(indexes)), move_count)


def connect_movable_clients(connect, client_count):
    """Only a connection that has used a key moves."""
    clients = [connect() for _ in range(client_count)]
    for client in clients:
        client.execute("GET", "any")
    return clients


def test_partial_requests_and_large_replies_stay_whole(moving_cluster, connect):
    clients = connect_movable_clients(connect, 3)

    def write_and_read(index):
        # The larger values span several TLS records, and exceed the sockets' buffers.
        value = f"{index:08}" * (1, 3_000, 100_000)[index % 3]
        request = encode_command("SET", "large", value) + encode_command("GET", "large")
        split_offset = 1 + index * 7 % (len(request) - 1)
        for client in clients:
            client.socket.sendall(request[:split_offset])
        for client in clients:
            client.socket.sendall(request[split_offset:])
            assert [client.read_reply(), client.read_reply()] == ["OK", value]

    repeat_during_moves(moving_cluster, write_and_read)


def test_watched_transfers_lose_no_update(moving_cluster, connect):
    clients, is_finished = connect_movable_clients(connect, 4), Event()
    keys = ["{a}balance", "{b}balance"]  # They are on different shards.
    clients[0].execute("MSET", keys[0], 0, keys[1], 0)

    def transfer_units(client):
        commit_count = 0
        while not is_finished.is_set():
            client.execute("WATCH", *keys)
            source, target = map(int, client.execute("MGET", *keys))
            writes = [("SET", keys[0], source - 1), ("SET", keys[1], target + 1)]
            reply = client.execute_pipeline([("MULTI",), *writes, ("EXEC",)])[-1]
            assert reply in (None, ["OK", "OK"])
            commit_count += reply is not None
            # The connection can move during this request.
            assert sum(map(int, client.execute("MGET", *keys))) == 0
        return commit_count

    with ThreadPoolExecutor() as executor:
        loads = [executor.submit(transfer_units, client) for client in clients]
        try:
            wait_for_moves(moving_cluster, lambda: None, 30)
        finally:
            is_finished.set()
        total = sum(load.result() for load in loads)
    assert clients[0].execute("MGET", *keys) == [str(-total), str(total)]


def test_messages_of_a_moving_publisher_keep_their_order(moving_cluster, connect):
    publisher, subscriber = connect_movable_clients(connect, 2)

    def publish_batch(index):
        payloads = [f"{index}:{offset}" for offset in range(20)]
        assert subscriber.execute("SUBSCRIBE", "ordered") == ["subscribe", "ordered", 1]
        for payload in payloads:
            publisher.execute_pipeline([("INCR", "published"), ("PUBLISH", "ordered", payload)])
        assert [subscriber.read_reply()[2] for _ in payloads] == payloads
        assert subscriber.execute("UNSUBSCRIBE") == ["unsubscribe", "ordered", 0]
        wait_for_moves(moving_cluster, lambda: subscriber.execute("GET", "published"), 2)

    repeat_during_moves(moving_cluster, publish_batch)


def test_invalidations_follow_a_moving_receiver(moving_cluster, connect):
    receiver, tracker, writer = connect_movable_clients(connect, 3)
    receiver.execute("HELLO", 3)
    tracker.execute("CLIENT", "TRACKING", "ON", "REDIRECT", receiver.execute("CLIENT", "ID"))

    def invalidate_key(index):
        key = f"tracked:{index}"
        tracker.execute("GET", key)
        writer.execute("SET", key, 1)
        receiver.send_command("EXISTS", key)
        replies = [receiver.read_reply(), receiver.read_reply()]
        assert 1 in replies and ["invalidate", [key]] in replies

    repeat_during_moves(moving_cluster, invalidate_key)


def test_blocked_clients_get_each_element_once(moving_cluster, connect):
    producer, *consumers = connect_movable_clients(connect, 4)
    consumer_id = consumers[0].execute("CLIENT", "ID")

    def pass_elements(index):
        elements = [f"{index}:{offset}" for offset in range(len(consumers))]
        for consumer in consumers:
            consumer.send_command("BLPOP", "jobs", 0)
        producer.execute("RPUSH", "jobs", *elements)
        assert sorted(consumer.read_reply()[1] for consumer in consumers) == elements
        consumers[0].send_command("BLPOP", "jobs", 0)
        wait_until(lambda: producer.execute("CLIENT", "UNBLOCK", consumer_id), "the pop blocks")
        assert consumers[0].read_reply() is None

    repeat_during_moves(moving_cluster, pass_elements)


def test_kill_finds_each_moving_client_once(moving_cluster, connect):
    operator = connect()

    def kill_clients(index):
        clients = connect_movable_clients(connect, 6)
        for client in clients:
            client.execute("CLIENT", "SETNAME", f"killed{index}")
        client_ids = [client.execute("CLIENT", "ID") for client in clients]
        wait_for_moves(moving_cluster, lambda: [client.execute("GET", "any") for client in clients])
        for client in clients:
            client.send_command("INCR", "killed")
        assert operator.execute("CLIENT", "KILL", "ID", *client_ids) == len(clients)
        for client in clients:
            with pytest.raises((ConnectionError, ssl.SSLError)):
                assert isinstance(client.read_reply(), int)
                client.read_reply()
        wait_until(
            lambda: f"name=killed{index} " not in operator.execute("CLIENT", "LIST"),
            "no killed client is listed",
        )

    repeat_during_moves(moving_cluster, kill_clients, 60)
