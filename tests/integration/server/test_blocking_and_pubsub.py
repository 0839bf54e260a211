"""Tests blocking commands, Pub/Sub and keyspace notifications."""

import socket
import time

import pytest

from harness import ReplyError, wait_until
from harness.info import read_info


def wait_for_blocked_clients(connection, count):
    wait_until(
        lambda: read_info(connection, "clients")["blocked_clients"] == str(count),
        f"{count} clients are blocked",
    )


def test_blocked_clients_are_served_in_order(connect, client, tag):
    waiters = [connect() for _ in range(3)]
    for count, waiter in enumerate(waiters, start=1):
        waiter.send_command("BLPOP", tag, 0)
        wait_for_blocked_clients(client, count)
    assert client.execute_pipeline([("RPUSH", tag, 0, 1, 2), ("LLEN", tag)]) == [3, 0]
    assert [waiter.read_reply()[1] for waiter in waiters] == ["0", "1", "2"]


def test_requests_after_a_blocked_command_wait_for_its_timeout(client, tag):
    assert client.execute_pipeline([("BLPOP", tag, 0.05), ("PING",)]) == [None, "PONG"]


def test_waiter_with_unread_requests_is_closed_when_it_leaves(connect, client, tag):
    waiter = connect()
    waiter.send_command("BLPOP", tag, 0)
    # The first request makes the node stop reading, so the last stays in the kernel.
    for byte_count in (270_000, 1000, 1000):
        waiter.send_command("ECHO", "x" * byte_count)
        time.sleep(0.05)
    waiter.socket.shutdown(socket.SHUT_WR)
    with pytest.raises(ConnectionError):
        waiter.read_reply()
    assert client.execute_pipeline([("RPUSH", tag, "job"), ("LLEN", tag)]) == [1, 1]


def test_waiter_whose_requests_exceed_the_tcp_window_is_closed_when_it_leaves(connect, client, tag):
    waiter = connect()
    waiter.send_command("BLPOP", tag, 0)
    for _ in range(200):
        waiter.send_command("EXISTS", tag + "x" * 100_000)
    waiter.socket.shutdown(socket.SHUT_WR)
    with pytest.raises(ConnectionError):
        waiter.read_reply()
    assert client.execute_pipeline([("RPUSH", tag, "job"), ("LLEN", tag)]) == [1, 1]


def test_disconnected_waiter_consumes_nothing(connect, client, tag):
    waiter = connect()
    waiter.send_command("BLPOP", tag, 0)
    wait_for_blocked_clients(client, 1)
    waiter.close()
    wait_for_blocked_clients(client, 0)
    assert client.execute_pipeline([("RPUSH", tag, "a"), ("LLEN", tag)]) == [1, 1]


def test_stream_reader_on_a_replica_is_woken_by_the_log(shared_cluster, connect, client, tag):
    address = shared_cluster.get_shard(0)["replicas"][0]["address"]
    reader = connect(address)
    reader.execute("READONLY")
    reader.send_command("XREAD", "BLOCK", 0, "STREAMS", f"{tag}stream", "$")
    wait_for_blocked_clients(connect(address), 1)
    client.execute("XADD", f"{tag}stream", "1-1", "field", "value")
    assert reader.read_reply() == [[f"{tag}stream", [["1-1", ["field", "value"]]]]]


def test_blocked_client_is_redirected_after_a_handover(cluster):
    with cluster.connect_to_primary() as waiter, cluster.connect_to_primary() as observer:
        waiter.send_command("BLPOP", "queue", 0)
        wait_for_blocked_clients(observer, 1)
        cluster.run_cluster("failover", "--shard", 0)
        assert waiter.read_reply().code == "MOVED"


def test_only_the_pipeline_of_a_redirected_write_publishes_nothing(shared_cluster, connect, tag):
    subscriber, publisher = connect(), connect()
    subscriber.execute("SUBSCRIBE", tag)
    commands = [
        ("PUBLISH", tag, "before"),
        ("SET", shared_cluster.find_key_in_shard(1), "value"),
        ("PUBLISH", tag, "plain"),
        ("EVAL", "return redis.call('PUBLISH', KEYS[1], 'script')", 1, tag),
        ("MULTI",),
        ("PUBLISH", tag, "block"),
        ("EXEC",),
    ]
    replies = publisher.execute_pipeline(commands)
    assert replies[1].code == "MOVED" and str(replies[2]) == str(replies[1])
    # An error of the command itself is no failure of the cluster.
    publisher.execute_pipeline([("INCRBY", tag, "x"), ("PUBLISH", tag, "after")])
    assert [subscriber.read_reply()[2] for _ in range(2)] == ["before", "after"]


@pytest.mark.parametrize("library_name, code", [("ioredis", "CLUSTERDOWN"), ("redis-py", "MOVED")])
@pytest.mark.parametrize("kind", ["script", "slow_script", "block", "script_in_block"])
def test_publisher_behind_a_redirected_write_is_refused_as_a_whole(
    shared_cluster, connect, tag, kind, library_name, code
):
    subscriber, publisher = connect(), connect()
    subscriber.execute("SUBSCRIBE", tag)
    publisher.execute("CLIENT", "SETINFO", "LIB-NAME", library_name)
    script = "redis.call('INCR', KEYS[1]) redis.call('PUBLISH', KEYS[1], 'changed')"
    commands = {
        "script": [("EVAL", script, 1, tag)],
        "slow_script": [("EVAL", script + " for index = 1, 3000000 do end", 1, tag)],
        "block": [("MULTI",), ("INCR", tag), ("PUBLISH", tag, "changed"), ("EXEC",)],
        "script_in_block": [("MULTI",), ("EVAL", script, 1, tag), ("EXEC",)],
    }[kind]
    redirected_write = ("SET", shared_cluster.find_key_in_shard(1), "value")
    script_without_message = ("EVAL", "return redis.call('INCRBY', KEYS[1], 10)", 1, tag)
    replies = publisher.execute_pipeline([redirected_write, *commands, script_without_message])
    assert replies[-1] == 10 and replies[-2].code == code
    replies = publisher.execute_pipeline([*commands, ("PUBLISH", tag, "end"), ("GET", tag)])
    assert replies[-1] == "11"
    assert [subscriber.read_reply()[2] for _ in range(2)] == ["changed", "end"]


def test_message_reaches_subscribers_on_every_port(shared_cluster, connect, client):
    shards = shared_cluster.get_status()["shards"]
    copies = [copy for shard in shards for copy in [shard["primary"], *shard["replicas"]]]
    subscribers = [connect(copy["address"]) for copy in copies]
    for subscriber in subscribers:
        subscriber.execute("PSUBSCRIBE", "news.*")
    assert client.execute("PUBLISH", "news.today", "text") == 1
    for subscriber in subscribers:
        assert subscriber.read_reply() == ["pmessage", "news.*", "news.today", "text"]
    with pytest.raises(ReplyError, match="only .*SUBSCRIBE"):
        subscribers[0].execute("GET", "key")


def test_shard_channel_is_routed_like_a_key(shared_cluster, connect, client, tag):
    subscriber = connect(shared_cluster.get_shard(0)["replicas"][0]["address"])
    assert subscriber.execute("SSUBSCRIBE", tag) == ["ssubscribe", tag, 1]
    client.execute("SPUBLISH", tag, "text")
    assert subscriber.read_reply() == ["smessage", tag, "text"]
    with pytest.raises(ReplyError, match="MOVED"):
        client.execute("SSUBSCRIBE", shared_cluster.find_key_in_shard(1))


def test_message_does_not_overtake_the_preceding_write(connect, client, tag):
    subscriber, reader = connect(), connect()
    subscriber.execute("SUBSCRIBE", "changes")
    for value in range(20):
        client.send_command("SET", tag, value)
        client.send_command("PUBLISH", "changes", value)
        assert subscriber.read_reply()[2] == reader.execute("GET", tag)


def test_keyspace_events_include_expiry(connect, client, tag):
    client.execute("CONFIG", "SET", "notify-keyspace-events", "KA")
    subscriber = connect()
    subscriber.execute("SUBSCRIBE", f"__keyspace@0__:{tag}")
    client.execute("SET", tag, 1, "PX", 20)
    assert [subscriber.read_reply()[2] for _ in range(3)] == ["set", "expire", "expired"]
