"""Tests the commands with which Valkey's tools inspect a node or walk a cluster."""

import re
import time
from contextlib import ExitStack

import pytest

from harness import ClusterClient, Connection, ReplyError, compute_slot, wait_until
from harness.client_sites import find_gateway
from harness.info import read_info
from harness.limits import MIB, check_peak_memory


def test_commandlog_keeps_large_requests_and_replies(client, tag):
    for name in ("large-request", "large-reply"):
        client.execute("COMMANDLOG", "RESET", name)
    client.execute_pipeline([("SET", tag, "x" * 2_000_000), ("GET", tag), ("STRLEN", tag)])
    for name, command in (("large-request", "SET"), ("large-reply", "GET")):
        ((_, _, size_bytes, arguments, _, _),) = client.execute("COMMANDLOG", "GET", -1, name)
        assert arguments[:2] == [command, tag] and 2_000_000 < size_bytes < 2_000_100
    assert client.execute("COMMANDLOG", "LEN", "slow") == client.execute("SLOWLOG", "LEN")
    with pytest.raises(ReplyError, match="type should be"):
        client.execute("COMMANDLOG", "LEN", "other")


def test_latency_statistics(client, tag):
    script = "local count = 0 for index = 1, 2e6 do count = count + 1 end"
    client.execute("CONFIG", "SET", "latency-monitor-threshold", 1, "script-timeout", 60_000)
    client.execute_pipeline([("CONFIG", "RESETSTAT"), ("LATENCY", "RESET"), ("EVAL", script, 0)])
    client.execute("CONFIG", "SET", "latency-monitor-threshold", 0)
    ((event, event_time, last_ms, max_ms, *_),) = client.execute("LATENCY", "LATEST")
    assert event == "command" and abs(event_time - time.time()) < 100 and max_ms >= last_ms >= 1
    assert client.execute("LATENCY", "HISTORY", "command")[-1] == [event_time, last_ms]
    assert [client.execute("LATENCY", "RESET"), client.execute("LATENCY", "LATEST")] == [1, []]
    name, (_, call_count, _, (limit_us, count)) = client.execute("LATENCY", "HISTOGRAM", "eval")
    assert (name, call_count, count) == ("eval", 1, 1) and limit_us >= 1024


def test_reads_count_hits_and_misses(client, tag):
    client.execute_pipeline([("CONFIG", "RESETSTAT"), ("SET", tag, 1), ("GET", tag)])
    client.execute_pipeline([("MGET", tag, tag, f"{tag}2"), ("LLEN", f"{tag}3")])
    info = read_info(client)
    assert (info["keyspace_hits"], info["keyspace_misses"]) == ("3", "2")


def test_memory_stats_and_lastsave(client, tag):
    client.execute("SET", tag, "x" * 1_000_000)
    client.execute("HELLO", 3)
    wait_until(lambda: client.execute("MEMORY", "STATS")["keys.count"] == 1, "the key is counted")
    statistics = client.execute("MEMORY", "STATS")
    assert 0 < statistics["dataset.bytes"] <= statistics["total.allocated"]
    assert abs(client.execute("LASTSAVE") - time.time()) < 100


def test_monitor_shows_requests_but_no_passwords(connect, client, tag):
    monitor = connect()
    monitor.execute("MONITOR")
    client.execute_pipeline(
        [("AUTH", "default", "secret"), ("CONFIG", "GET", "save"), ("SET", tag, b'a"\r\n\xff')]
    )
    lines = [monitor.read_reply() for _ in range(2)]
    assert [re.fullmatch(r"\d+\.\d{6} \[0 127.0.0.1:\d+\] (.*)", line)[1] for line in lines] == [
        '"AUTH"',
        rf'"SET" "{tag}" "a\"\r\n\xff"',
    ]
    assert monitor.execute("RESET") == "RESET"
    client.execute("PING")
    assert monitor.execute("ECHO", "last") == "last"


def test_monitor_is_closed_when_its_permission_is_revoked(connect, client):
    client.execute("ACL", "SETUSER", "observer", "on", "nopass", "+monitor")
    monitor = connect()
    assert monitor.execute_pipeline([("AUTH", "observer", ""), ("MONITOR",)]) == ["OK", "OK"]
    client.execute("ACL", "SETUSER", "observer", "-monitor")
    client.execute("ECHO", "secret")
    with pytest.raises(ConnectionError):
        monitor.read_reply()


def test_client_list_filters(connect, client):
    other = connect()
    other.execute_pipeline(
        [("CLIENT", "SETNAME", "other"), ("CLIENT", "CAPA", "redirect"), ("READONLY",)]
    )
    ids = [client.execute("CLIENT", "ID"), other.execute("CLIENT", "ID")]
    for filters, expected_ids in [
        (["NOT-NAME", "other"], ids[:1]),
        (["NOT-ID", ids[0]], ids[1:]),
        (["FLAGS", "r"], ids[1:]),
        (["NOT-FLAGS", "r"], ids[:1]),
        (["CAPA", "r"], ids[1:]),
        (["LADDR", client.address, "IP", "127.0.0.1", "DB", 0], ids),
        (["NOT-IP", "127.0.0.1"], []),
        (["IDLE", 1000], []),
    ]:
        text = client.execute("CLIENT", "LIST", "ID", *ids, *filters)
        assert sorted(map(int, re.findall(r"(?m)^id=(\d+)", text))) == expected_ids, filters


def test_approximate_trimming_keeps_few_large_entries(client, tag):
    client.execute_pipeline([("XADD", tag, "MAXLEN", "~", 10, "*", "f", "x" * 100_000)] * 95)
    assert client.execute("XLEN", tag) == 10


def test_replaced_key_is_new_as_in_valkey(connect, client, tag, valkey):
    def list_events(writer, subscriber):
        writer.execute("CONFIG", "SET", "notify-keyspace-events", "En")
        writer.execute("MSET", f"{tag}1", 1, f"{tag}2", 2, f"{tag}3", 3, f"{tag}4", 4)
        subscriber.execute("SUBSCRIBE", "__keyevent@0__:new")
        writer.execute("COPY", f"{tag}1", f"{tag}2", "REPLACE")
        writer.execute("RENAME", f"{tag}1", f"{tag}3")
        writer.execute("RESTORE", f"{tag}4", 0, payload, "REPLACE")
        writer.execute("SET", f"{tag}last", 1)
        return list(iter(lambda: subscriber.read_reply()[2], f"{tag}last"))

    with Connection(valkey.address, decode=False) as writer, Connection(
        valkey.address
    ) as subscriber:
        _, payload = writer.execute_pipeline([("SET", "source", 1), ("DUMP", "source")])
        assert list_events(client, connect()) == list_events(writer, subscriber)
    client.execute("RESTORE-ASKING", tag, 0, payload)
    assert client.execute("GET", tag) == "1"


@pytest.mark.parametrize("uses_gateway", [False, True])
def test_replicas_have_a_write_after_wait(shared_cluster, connect, client, tag, uses_gateway):
    shard = shared_cluster.wait_until_replicated()["shards"][0]
    wait_until(lambda: read_info(client)["connected_slaves"] == "2", "both replicas are known")
    replicas = [connect(replica["address"]) for replica in shard["replicas"]]
    if uses_gateway:
        site = shared_cluster.get_site(shard["replicas"][0]["node"])
        client = connect(find_gateway(shared_cluster, site, compute_slot(tag)))
    for value in range(1, 101):
        assert client.execute_pipeline([("INCR", tag), ("WAIT", 2, 0)]) == [value, 2]
        for replica in replicas:
            assert replica.execute_pipeline([("READONLY",), ("GET", tag)])[1] == str(value)


def test_wait_does_not_count_a_paused_replica(cluster):
    shard = cluster.wait_until_replicated()["shards"][0]
    with cluster.connect_to_primary() as client:
        wait_until(lambda: client.execute("WAIT", 2, 0) == 2, "both replicas are known")
        cluster.pause_nodes(shard["replicas"][0]["node"])
        assert client.execute_pipeline([("SET", "a", 1), ("WAIT", 1, 0), ("WAIT", 2, 0)])[1:] == [
            1,
            1,
        ]
    assert "4294967295" not in cluster.read_process_logs(10_000)


def test_clusterscan_returns_every_key_across_a_reshard(cluster):
    keys = {f"key:{index}" for index in range(2000)} | {f"{{a}}{index}" for index in range(300)}
    with cluster.connect_to_primary() as primary:
        primary.execute_pipeline([("SET", key, 1) for key in keys] + [("SADD", "set", 1)])

    def scan_keys(*options, reshard_page=None):
        found, cursor, page_count = set(), "0", 0
        while page_count == 0 or cursor != "0":
            cursor, names = client.execute("CLUSTERSCAN", cursor, "COUNT", 50, *options)
            found.update(names)
            if (page_count := page_count + 1) == reshard_page:
                cluster.run_cluster("reshard", "--shards", 3)
        return found

    with ClusterClient(cluster.seed_addresses) as client:
        assert scan_keys("TYPE", "string", reshard_page=30) == keys
        assert len(scan_keys("MATCH", "{a}*")) == 300
        assert "set" in scan_keys("SLOT", compute_slot("set"))
        with pytest.raises(ReplyError, match="Invalid cursor"):
            client.execute("CLUSTERSCAN", "1")


def test_client_list_limits_its_filters(client):
    assert "cmd=client|list" in client.execute("CLIENT", "LIST", *["DB", 0] * 32)
    with pytest.raises(ReplyError, match="33 filters exceed"):
        client.execute("CLIENT", "LIST", *["DB", 0] * 33)


@pytest.mark.parametrize("monitor_count, pipeline_count", [(40, 20), (200, 3)])
def test_monitors_that_do_not_read_stay_within_max_memory(
    start_cluster, monitor_count, pipeline_count
):
    cluster = start_cluster(settings={"data_nodes.max_memory": "192MiB"})
    with ExitStack() as cleanup:
        address = cluster.wait_for_primary()["address"]
        for _ in range(monitor_count):
            cleanup.enter_context(Connection(address)).execute("MONITOR")
        client = cleanup.enter_context(Connection(find_gateway(cluster, "b")))
        for _ in range(pipeline_count):
            assert client.execute_pipeline([("GET", b"\0" * 30_000)] * 50) == [None] * 50
        check_peak_memory(cluster, 192 * MIB)
