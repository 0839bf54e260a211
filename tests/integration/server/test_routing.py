"""Tests redirection, replica reads and the commands that clients use to discover the cluster."""

import time

import pytest

from harness import ReplyError, compute_slot, wait_until
from harness.info import read_info


def test_key_of_another_shard_is_redirected_to_its_primary(shared_cluster, client):
    key = shared_cluster.find_key_in_shard(1)
    expected = f"MOVED {compute_slot(key)} {shared_cluster.wait_for_primary(1)['address']}"
    with pytest.raises(ReplyError, match=expected):
        client.execute("SET", key, 1)


def test_keys_in_different_slots_are_refused(client):
    with pytest.raises(ReplyError, match="CROSSSLOT"):
        client.execute("MSET", "a", 1, "b", 2)


def test_replica_serves_reads_only_after_readonly(shared_cluster, connect, client, tag):
    client.execute("SET", tag, "value")
    replica = connect(shared_cluster.get_shard(0)["replicas"][0]["address"])
    with pytest.raises(ReplyError, match=f"MOVED .* {client.address}"):
        replica.execute("GET", tag)
    replica.execute("READONLY")
    wait_until(lambda: replica.execute("GET", tag) == "value", "the replica has the key")
    with pytest.raises(ReplyError, match="MOVED"):
        replica.execute("SET", tag, "other")
    with pytest.raises(ReplyError, match="READONLY"):
        replica.execute("FLUSHALL")
    assert replica.execute("DBSIZE") == 1
    assert replica.execute("ROLE")[0] == "slave"
    assert len(replica.execute("SCRIPT", "LOAD", "return 1")) == 40


def test_slots_nodes_and_shards_describe_the_same_cluster(client):
    slots = client.execute("CLUSTER", "SLOTS")
    assert sum(last - first + 1 for first, last, *_ in slots) == 16384
    primary_ids = {primary[2] for _, _, primary, *_ in slots}

    nodes = [line.split() for line in client.execute("CLUSTER", "NODES").splitlines()]
    assert len(nodes) == 9
    assert {node[0] for node in nodes if "master" in node[2]} == primary_ids
    assert [node[0] for node in nodes if "myself" in node[2]] == [client.execute("CLUSTER", "MYID")]

    client.execute("HELLO", 3)
    shard_nodes = [node for shard in client.execute("CLUSTER", "SHARDS") for node in shard["nodes"]]
    assert {node["id"] for node in shard_nodes if node["role"] == "master"} == primary_ids
    assert "cluster_state:ok" in client.execute("CLUSTER", "INFO")


def test_keys_of_a_slot_are_counted_and_listed(client, tag):
    client.execute("MSET", f"{tag}a", 1, f"{tag}b", 2)
    slot = client.execute("CLUSTER", "KEYSLOT", tag)
    assert client.execute("CLUSTER", "COUNTKEYSINSLOT", slot) == 2
    assert sorted(client.execute("CLUSTER", "GETKEYSINSLOT", slot, 5)) == [f"{tag}a", f"{tag}b"]


def test_hello_and_info_report_role_and_site(client, tag):
    client.execute("SET", tag, 1)
    hello = client.execute("HELLO", 3, "SETNAME", "tester")
    assert (hello["proto"], hello["mode"], hello["role"]) == (3, "cluster", "master")
    info = read_info(client, "everything")
    assert info["availability_zone"] == hello["availability_zone"]
    # INFO shows an earlier committed state while any record is in flight.
    wait_until(lambda: read_info(client).get("db0", "").startswith("keys=1,"), "INFO has the key")
    assert "name=tester" in client.execute("CLIENT", "INFO")
    with pytest.raises(ReplyError, match="NOPROTO"):
        client.execute("HELLO", 4)


def test_wait_reports_the_replicas_at_once(client, tag):
    wait_until(lambda: read_info(client)["connected_slaves"] == "2", "both replicas are known")
    replies = client.execute_pipeline([("SET", tag, 1), ("WAIT", 2, 0), ("WAITAOF", 1, 1, 0)])
    assert replies == ["OK", 2, [1, 2]]


def test_wait_counts_no_fewer_replicas_without_a_write(cluster):
    client = cluster.connect_to_primary()
    wait_until(lambda: read_info(client)["connected_slaves"] == "2", "both replicas are known")
    wait_until(
        lambda: client.execute_pipeline([("SET", "key", 1), ("WAIT", 2, 0)]) == ["OK", 2],
        "both replicas have a write",
    )
    end_time = time.monotonic() + 1.2  # The primary logs a digest within a second of a write.
    while time.monotonic() < end_time:
        assert client.execute("WAIT", 0, 0) == 2


def test_client_reply_suppresses_replies(client, tag):
    for command in [("CLIENT", "REPLY", "SKIP"), ("INCR", tag)]:
        client.send_command(*command)
    assert client.execute("INCR", tag) == 2
    for command in [("CLIENT", "REPLY", "OFF"), ("INCR", tag), ("UNKNOWN",)]:
        client.send_command(*command)
    assert client.execute("CLIENT", "REPLY", "ON") == "OK"
    assert client.execute("GET", tag) == "3"


def test_client_pause_holds_writes_until_unpause(connect, client, tag):
    writer = connect()
    client.execute("CLIENT", "PAUSE", 60_000, "WRITE")
    writer.send_command("SET", tag, 1)
    assert client.execute("GET", tag) is None
    client.execute("CLIENT", "UNPAUSE")
    assert writer.read_reply() == "OK"


def test_client_kill_closes_the_connection(connect, client):
    other = connect()
    assert client.execute("CLIENT", "KILL", "ID", other.execute("CLIENT", "ID")) == 1
    with pytest.raises(ConnectionError):
        other.read_reply()


def test_isolated_primary_redirects_its_clients_to_another_site(cluster):
    with cluster.connect_to_primary() as client:
        cluster.isolate_site(cluster.get_site(cluster.wait_for_primary()["node"]))

        def is_redirected():
            (reply,) = client.execute_pipeline([("GET", "key")])
            return isinstance(reply, ReplyError) and reply.code == "MOVED"

        wait_until(is_redirected, "the isolated node redirects")
        host, port, *_ = client.execute("CLUSTER", "SLOTS")[0][2]
        assert f"{host}:{port}" != client.address
