"""Tests malformed input, buffer limits, the memory limit and shutdown."""

import os
import signal
import socket
import threading

import pytest

from harness import Connection, ReplyError, encode_command, wait_until
from harness.info import read_info

MIB = 1 << 20


@pytest.mark.parametrize(
    "request_bytes",
    [b"*1\r\n$x\r\n", b"*1\r\n$99999999999\r\n", b"*9999999999\r\n", b'"open\r\n'],
)
def test_malformed_request_is_answered_after_earlier_writes(client, tag, request_bytes):
    client.socket.sendall(encode_command("SET", tag, 1) + request_bytes)
    assert client.read_reply() == "OK"
    assert "Protocol error" in client.read_reply().message
    with pytest.raises(ConnectionError):
        client.read_reply()


def test_http_request_is_closed_before_its_body_runs(connect, client, tag):
    client.socket.sendall(f"POST / HTTP/1.1\r\n\r\nSET {tag} 1\r\n".encode())
    with pytest.raises(ConnectionError):
        client.read_reply()
    assert connect().execute("GET", tag) is None


def test_half_closed_connection_gets_its_replies(client, tag):
    client.socket.sendall(encode_command("INCR", tag) * 500)
    client.socket.shutdown(socket.SHUT_WR)
    assert [client.read_reply() for _ in range(500)] == list(range(1, 501))


def test_pipeline_that_is_sent_before_any_reply_is_read_completes(client, tag):
    payload = "x" * 100_000
    assert client.execute_pipeline([("ECHO", payload)] * 500) == [payload] * 500


def test_four_million_reads_can_be_sent_before_the_first_reply_is_read(client, tag):
    key, request_count = f"{tag}:session:0123456789", 4_000_000
    client.execute("SET", key, "value")
    client.socket.settimeout(300)
    client.socket.sendall(encode_command("GET", key) * request_count)
    expected = b"$5\r\nvalue\r\n" * request_count
    is_complete = client.socket.makefile("rb").read(len(expected)) == expected
    assert is_complete


def test_client_that_never_reads_is_disconnected(connect, client, tag):
    client.execute("SET", tag, "x" * MIB)
    stalled = connect()
    stalled_id = stalled.execute("CLIENT", "ID")
    stalled.socket.sendall(encode_command("GET", tag) * 5000)

    def is_disconnected():
        description = client.execute("CLIENT", "LIST", "ID", stalled_id)
        fields = dict(field.split("=", 1) for field in description.split())
        assert int(fields.get("omem", 0)) < 32 * MIB
        return not fields

    wait_until(is_disconnected, "the stalled client is disconnected")


def test_subscriber_that_never_reads_is_disconnected(connect, client):
    connect().execute("SUBSCRIBE", "flood")
    wait_until(
        lambda: client.execute("PUBLISH", "flood", "x" * 4 * MIB) == 0, "the subscriber is gone"
    )


def test_node_limits_connections_and_their_buffers(start_cluster):
    cluster = start_cluster(
        settings={"server.max_clients": 8, "server.max_client_buffer_size": "4MiB"}
    )
    with cluster.connect_to_primary() as client, cluster.connect_to_primary() as uploader:
        with pytest.raises(ConnectionError):
            uploader.execute("SET", "key", "x" * 64 * MIB)
        connections = [Connection(client.address) for _ in range(10)]
        assert "max number of clients" in connections[-1].read_reply().message
        for connection in connections:
            connection.close()
        assert client.execute("EXISTS", "key") == 0


def test_memory_limit_refuses_growth_and_evicts_nothing(start_cluster):
    cluster = start_cluster(settings={"data_nodes.max_memory": "64MiB"})
    with cluster.connect_to_primary() as client:
        key_count = 0
        with pytest.raises(ReplyError, match="OOM"):
            while key_count < 100:
                client.execute("SET", key_count, "x" * MIB)
                key_count += 1
        assert client.execute("DBSIZE") == key_count
        client.execute("FLUSHALL")
        wait_until(
            lambda: client.execute_pipeline([("SET", "key", 1)]) == ["OK"], "memory is freed"
        )


def test_sigterm_hands_over_and_answers_every_request_truthfully(cluster):
    primary = cluster.wait_for_primary()
    terminate = threading.Timer(
        0.1, os.kill, [cluster.get_node(primary["node"])["pid"], signal.SIGTERM]
    )
    replies = []
    with cluster.connect_to_primary() as client, pytest.raises(ConnectionError):
        terminate.start()
        while True:
            client.socket.sendall(encode_command("INCR", "counter") * 20)
            for _ in range(20):
                replies.append(client.read_reply())
    counts = [reply for reply in replies if isinstance(reply, int)]
    assert "UNCERTAIN" not in {reply.code for reply in replies[len(counts) :]}
    with cluster.create_client() as client:
        assert client.execute("INCR", "counter") == len(counts) + 1


def test_info_shows_no_uncommitted_key(cluster):
    with cluster.connect_to_primary() as writer, cluster.connect_to_primary() as observer:
        cluster.pause_nodes("log-b1", "log-c1")
        writer.send_command("SET", "key", 1)
        for _ in range(50):
            assert "db0" not in read_info(observer, "keyspace")
        assert writer.read_reply().code in ("UNCERTAIN", "CLUSTERDOWN")
        cluster.resume_nodes("log-b1", "log-c1")
