"""A request of many megabytes behaves like any other, and no request runs without a timeout."""

import socket

import pytest

from harness import Connection, ReplyError, encode_command
from harness.client_sites import find_gateway
from harness.cluster_client import compute_slot
from harness.large_values import fill_sorted_set

PAIR_COUNT = 100_000


@pytest.fixture(params=["direct", "site"])
def client(request, shared_cluster):
    """Returns a connection for shard 0, and a new hash tag of that shard."""
    tag = shared_cluster.find_key_in_shard(0, request.node.name[-24:])
    shard = shared_cluster.get_shard()
    address = shard["primary"]["address"]
    if request.param == "site":
        site = shared_cluster.get_site(shard["replicas"][0]["node"])
        address = find_gateway(shared_cluster, site, compute_slot(tag))
    with Connection(address) as connection:
        yield connection, f"{{{tag}}}"


def make_mset(tag, value):
    return ("MSET", *(word for index in range(PAIR_COUNT) for word in (f"{tag}{index}", value)))


def test_large_requests_keep_their_order_in_a_pipeline(client):
    connection, tag = client
    read = ("GET", f"{tag}{PAIR_COUNT - 1}")
    token = ("IDEMPOTENT", tag)
    replies = connection.execute_pipeline(
        [
            *(read, make_mset(tag, 1), read),
            *((*make_mset(tag, 2), "other", 2), (*token, *make_mset("{other}", 2)), read),
            *((*token, *make_mset(tag, 3)), read),
            *(("MULTI",), make_mset(tag, 4), read, ("EXEC",)),
            ("UNKNOWN", *make_mset(tag, 5)),
        ]
    )
    assert [getattr(reply, "code", reply) for reply in replies] == [
        *(None, "OK", "1"),
        *("CROSSSLOT", "CROSSSLOT", "1"),
        *("OK", "3"),
        *("OK", "QUEUED", "QUEUED", ["OK", "4"]),
        "ERR",
    ]


def test_large_request_is_answered_after_the_end_of_input(client):
    connection, tag = client
    connection.socket.sendall(b"\r\n" + encode_command(*make_mset(tag, 1)) + b"\r\nPING\r\n")
    connection.socket.shutdown(socket.SHUT_WR)
    assert [connection.read_reply() for _ in range(2)] == ["OK", "PONG"]


def test_large_value_does_not_wait_for_a_forked_write(cluster):
    keys = ["{t}board"] * 2000
    with cluster.connect_to_primary() as storer, cluster.connect_to_primary() as connection:
        fill_sorted_set(storer, "{t}board", 200_000)
        storer.send_command("ZUNIONSTORE", "{t}new", len(keys), *keys)
        for _ in range(3):
            assert connection.execute("SET", "other", "x" * 5_000_000) == "OK"
        assert not storer.has_input()


def test_jump_of_the_clock_does_not_time_out_a_large_command(start_cluster):
    cluster = start_cluster(has_clock_shim=True)
    with cluster.connect_to_primary() as primary, cluster.connect_to_replica() as reader:
        fill_sorted_set(primary, "board", 200_000)
        node_name = cluster.wait_until_replicated()["shards"][0]["replicas"][0]["node"]
        reader.send_command("ZINTERCARD", 30, *["board"] * 30)
        if not reader.has_input(0.02):
            cluster.get_clocks(node_name).elapsed.shift_by(3600)
        assert reader.read_reply() == 200_000


@pytest.mark.parametrize("kind", ["forked read", "forked write", "offloaded write"])
def test_large_command_is_undone_after_its_timeout(cluster, kind):
    # Each of these commands would take many seconds. A fork has at most 512 different keys.
    keys = ["{t}board"] * 2000
    request = {
        "forked read": ("ZINTERCARD", len(keys), *keys),
        "forked write": ("ZINTERSTORE", "{t}new", len(keys), *keys),
        "offloaded write": (
            "ZUNIONSTORE",
            "{t}new",
            2600,
            *keys,
            *(f"{{t}}{i}" for i in range(600)),
        ),
    }[kind]
    with cluster.connect_to_primary() as connection:
        fill_sorted_set(connection, "{t}board", 200_000)
        connection.execute("SET", "{t}new", "old")
        connection.execute("CONFIG", "SET", "large-command-timeout", 100)
        with pytest.raises(ReplyError, match="large-command-timeout, 100 ms; nothing was changed"):
            connection.execute(*request)
        assert connection.execute("GETSET", "{t}new", 1) == "old"
