"""Work that needs much memory or log space reserves it, and only that work fails at the limit."""

import random
import resource
import socket
import threading
import time
from contextlib import contextmanager, suppress

import pytest

from harness import SITES, Connection, ReplyError, encode_command, wait_until
from harness.client_sites import find_gateway
from harness.large_values import fill_key, fill_sorted_set
from harness.limits import (
    MIB,
    check_peak_memory,
    execute_concurrently,
    is_out_of_memory,
    read_peak_resident_bytes,
    record_write_failures,
)
from harness.metrics import get_metrics_address, read_metrics

MAX_MEMORY_BYTES = 192 * MIB
SETTINGS = {"data_nodes.max_memory": "192MiB"}


def connect_to_primaries(cluster, shard_count):
    """Returns a connection and a hash tag for each shard."""
    return [
        (cluster.connect_to_primary(shard_id), f"{{{cluster.find_key_in_shard(shard_id)}}}")
        for shard_id in range(shard_count)
    ]


def fill_hash(connection, key, field_count, value_bytes=1000):
    fill_key(connection, "HSET", key, field_count, lambda index: (index, "x" * value_bytes))


def wait_until_nothing_is_reserved(cluster):
    addresses = [get_metrics_address(cluster, f"data-{site}1") for site in SITES]
    wait_until(
        lambda: not any(read_metrics(node)["keelkv_reserved_memory_bytes"] for node in addresses),
        "every reservation is released",
    )


def open_stalled_readers(address, key, connection_count):
    readers = [Connection(address) for _ in range(connection_count)]
    for reader in readers:
        reader.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        reader.socket.sendall(encode_command("READONLY") + encode_command("GET", key) * 100)
    return readers


@pytest.mark.parametrize("site_delay_ms", [1, 25])
def test_concurrent_stores_cannot_fill_the_log_disks(start_cluster, site_delay_ms):
    cluster = start_cluster(
        shard_count=6,
        site_delay_ms=site_delay_ms,
        settings={"log_nodes.max_disk_size": "192MiB", "log.journal_size": "16MiB"},
    )
    primaries = connect_to_primaries(cluster, 6)
    generator = random.Random(1)
    for connection, tag in primaries:
        fill_key(connection, "SADD", tag, 60_000, lambda _: [generator.randbytes(200)])
    with record_write_failures(cluster.connect_to_primary(), primaries[0][1] + "probe") as failures:
        replies = execute_concurrently(
            [(connection, ("SUNIONSTORE", tag + "new", tag)) for connection, tag in primaries]
        )
    assert not failures
    assert 60_000 in replies and any(map(is_out_of_memory, replies))
    for (connection, tag), reply in zip(primaries, replies):
        assert reply == 60_000 or "disks of the log nodes" in reply.message
        assert connection.execute("SCARD", tag + "new") == (60_000 if reply == 60_000 else 0)
    log_nodes = [f"log-{site}1" for site in SITES]
    cluster.kill_nodes(*log_nodes)
    cluster.start_nodes(*log_nodes)
    with cluster.create_client() as client:
        for _, tag in primaries:
            assert client.execute("DEL", tag) == 1


def test_stalled_readers_make_no_write_fail(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with cluster.connect_to_primary() as connection:
        connection.execute("SET", "{t}value", "x" * 256 * 1024)
        fill_sorted_set(connection, "{t}board", 400_000)
        shard = cluster.wait_until_replicated()["shards"][0]
        with record_write_failures(cluster.connect_to_primary(), "probe") as failures:
            readers = [
                reader
                for copy in (shard["primary"], shard["replicas"][0])
                for reader in open_stalled_readers(copy["address"], "{t}value", 400)
            ]
            time.sleep(1.5)
            assert connection.execute("SET", "{t}other", "y" * 256 * 1024) == "OK"
            assert connection.execute("GET", "{t}other") == "y" * 256 * 1024
            assert connection.execute("ZUNIONSTORE", "{t}new", 1, "{t}board") == 400_000
    assert not failures
    check_peak_memory(cluster, MAX_MEMORY_BYTES)
    for reader in readers:
        reader.close()
    wait_until_nothing_is_reserved(cluster)


@pytest.mark.parametrize("stalled_role", ["primary", "gateway"])
def test_stalled_readers_make_no_forwarded_pipeline_fail(start_cluster, stalled_role):
    cluster = start_cluster(settings=SETTINGS)
    shard = cluster.get_shard()
    copies = {"primary": shard["primary"], "gateway": shard["replicas"][0]}
    with Connection(find_gateway(cluster, cluster.get_site(copies["gateway"]["node"]))) as writer:
        writer.execute("SET", "value", "x" * 256 * 1024)
        readers = []
        for _ in range(10):
            readers += open_stalled_readers(copies[stalled_role]["address"], "value", 40)
            assert writer.execute_pipeline([("SET", "key", "y" * 30_000)] * 50) == ["OK"] * 50
    check_peak_memory(cluster, MAX_MEMORY_BYTES)


@contextmanager
def read_slowly(addresses, key, connection_count):
    """Each connection asks for `key` once, and keeps reading the reply at about 1.5 MB/s."""
    readers = [Connection(address) for address in addresses for _ in range(connection_count)]
    should_stop = threading.Event()

    def read_repeatedly():
        while not should_stop.wait(0.04):
            for reader in readers:
                with suppress(OSError):
                    # Input counts as progress too, and does not depend on the kernel's buffers.
                    reader.socket.send(b"\r\n")
                    reader.socket.recv(64 * 1024)

    for reader in readers:
        reader.execute("READONLY")
        reader.send_command("GET", key)
        reader.socket.recv(1)
        reader.socket.setblocking(False)
    thread = threading.Thread(target=read_repeatedly)
    thread.start()
    try:
        yield
    finally:
        should_stop.set()
        thread.join()


@pytest.mark.parametrize("is_write_large", [False, True], ids=["ordinary", "large"])
def test_slow_readers_give_way_to_growing_data(start_cluster, is_write_large):
    cluster = start_cluster(settings=SETTINGS)
    generator = random.Random(1)
    with cluster.connect_to_primary() as connection:
        connection.execute("SET", "{t}value", generator.randbytes(12 * MIB))
        shard = cluster.wait_until_replicated()["shards"][0]
        addresses = [copy["address"] for copy in (shard["primary"], shard["replicas"][0])]
        with read_slowly(addresses, "{t}value", 9):
            if is_write_large:
                assert connection.execute("SETRANGE", "{t}new", 90 * MIB - 1, "x") == 90 * MIB
            else:
                for key in range(900):
                    connection.execute("SET", key, generator.randbytes(100 * 1024))
            cluster.wait_until_replicated()
    check_peak_memory(cluster, MAX_MEMORY_BYTES)
    cluster.wait_until_healthy()


@pytest.mark.parametrize(
    "is_forwarded",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                reason="A forwarded request's input cannot pause",
                raises=(OSError, ReplyError),
                strict=False,
            ),
        ),
    ],
    ids=["direct", "forwarded"],
)
def test_slow_readers_give_way_to_a_large_request(start_cluster, is_forwarded):
    cluster = start_cluster(
        settings={
            "data_nodes.max_memory": "512MiB",
            "server.write_timeout": "20s",
            "log.lease_duration": "2s",
        }
    )
    shard = cluster.get_shard()
    address = shard["primary"]["address"]
    gateway = find_gateway(cluster, cluster.get_site(shard["replicas"][0]["node"]))
    with Connection(gateway if is_forwarded else address) as connection:
        connection.execute("SETRANGE", "value", 16 * MIB, "x")
        with read_slowly([address], "value", 22):
            # Its record is small, so the request needs memory only for its input.
            assert connection.execute("SET", "value", b"y" * 80 * MIB, "NX") is None
    check_peak_memory(cluster, 512 * MIB)


def stop_replica_and_lower_its_limit(cluster):
    """Returns its node, which then has as little room as if it held more shards than others."""
    node_name = cluster.get_shard()["replicas"][0]["node"]
    cluster.kill_nodes(node_name)
    path = cluster.directory / "keelkv.toml"
    path.write_text(path.read_text().replace("1GiB", "192MiB"))
    return node_name


@pytest.mark.parametrize(
    "write",
    [
        [("MULTI",), *[("SUNIONSTORE", f"{{t}}{key}", "{t}set") for key in range(8)], ("EXEC",)],
        [("EVAL", "return redis.call('SETRANGE', KEYS[1], ARGV[1], 'x')", 1, "{t}0", 170 * MIB)],
    ],
    ids=["group", "record"],
)
def test_replica_that_misses_a_reservation_stays_within_its_limit(start_cluster, write):
    cluster = start_cluster(settings={"data_nodes.max_memory": "1GiB"})
    node_name = stop_replica_and_lower_its_limit(cluster)
    cluster.start_nodes(node_name)
    with cluster.connect_to_primary() as connection:
        fill_key(connection, "SADD", "{t}set", 22_000, lambda index: [f"{index:01000}"])
        cluster.wait_until_replicated()
        cluster.pause_nodes(node_name)
        wait_until(
            lambda: not is_out_of_memory(connection.execute_pipeline(write)[-1]),
            "the write ignores the paused node",
        )
        cluster.resume_nodes(node_name)
        wait_until(
            lambda: "does not fit" in str(cluster.get_status()["problems"]), "the copy is reported"
        )
        connection.execute("DEL", *(f"{{t}}{key}" for key in range(8)))
    cluster.wait_until_healthy()
    assert read_peak_resident_bytes(cluster.get_node(node_name)["pid"]) <= 1.1 * MAX_MEMORY_BYTES


def test_messages_for_a_paused_node_make_no_write_fail(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with cluster.connect_to_primary() as publisher:
        with record_write_failures(cluster.connect_to_primary(), "probe") as failures:
            cluster.pause_nodes(cluster.get_shard()["replicas"][0]["node"])
            for _ in range(10):
                publisher.execute_pipeline([("PUBLISH", "channel", b"x" * 1_000_000)] * 50)
    assert not failures
    check_peak_memory(cluster, MAX_MEMORY_BYTES)


def test_idle_connections_keep_no_buffers(start_cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = start_cluster(settings=SETTINGS)
    with cluster.connect_to_primary() as connection:
        connection.execute("SET", "value", "x" * 14_000)
    shard = cluster.get_shard()
    node_names = [shard["primary"]["node"], shard["replicas"][0]["node"]]
    addresses = [get_metrics_address(cluster, name) for name in node_names]
    gateway = find_gateway(cluster, cluster.get_site(node_names[1]))
    readers = [Connection(gateway) for _ in range(3000)]
    with record_write_failures(cluster.connect_to_primary(), "probe") as failures:
        for first_index in range(0, len(readers), 20):
            execute_concurrently(
                [(r, ("MGET", "value", "value")) for r in readers[first_index:][:20]]
            )
    assert not failures
    check_peak_memory(cluster, MAX_MEMORY_BYTES)
    wait_until(
        lambda: all(
            read_metrics(node)["keelkv_used_memory_bytes"] < 80 * MIB for node in addresses
        ),
        "the buffers are freed",
        timeout_s=20,
    )
    for reader in readers:
        reader.close()


def test_block_of_server_commands_is_bounded(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with cluster.connect_to_primary() as connection:
        replies = connection.execute_pipeline([("MULTI",), *[("COMMAND",)] * 5000, ("EXEC",)])[-1]
    assert len(replies) == 5000 and isinstance(replies[0], list)
    assert "not executed" in replies[-1].message
    check_peak_memory(cluster, MAX_MEMORY_BYTES)


def test_request_that_does_not_fit_is_refused(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with record_write_failures(cluster.connect_to_primary(), "probe") as failures:
        with cluster.connect_to_primary() as connection:
            # The node discards the rest of the request, but only until its timeout.
            with suppress(ConnectionError):
                connection.send_command("SET", "key", b"x" * 300 * MIB)
            assert is_out_of_memory(connection.read_reply())
            with pytest.raises(ConnectionError):
                connection.read_reply()
    assert not failures
    check_peak_memory(cluster, MAX_MEMORY_BYTES)


@pytest.mark.parametrize(("value_mib", "expected"), [(16, "OK"), (45, "OOM")])
def test_large_value_reserves_its_copies_in_the_log(start_cluster, value_mib, expected):
    cluster = start_cluster(settings=SETTINGS)
    request = ("SET", "key", random.Random(1).randbytes(value_mib * MIB))
    with record_write_failures(cluster.connect_to_primary(), "probe") as failures:
        with cluster.connect_to_primary() as connection:
            (reply,) = connection.execute_pipeline([request])
        cluster.wait_until_replicated()
    assert not failures
    check_peak_memory(cluster, MAX_MEMORY_BYTES)
    assert getattr(reply, "code", reply) == expected


def test_sort_space_and_results_of_a_block_are_reserved(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    connections = [cluster.connect_to_primary() for _ in range(4)]
    fill_sorted_set(connections[0], "{t}board", 1_000_000)
    sort = ("SORT_RO", "{t}board", "ALPHA", "LIMIT", 0, 1)
    stores = [("ZUNIONSTORE", f"{{t}}{index}", 1, "{t}board") for index in range(20)]
    with record_write_failures(cluster.connect_to_primary(), "probe") as failures:
        replies = execute_concurrently([(connection, sort) for connection in connections])
        assert ["p00000000000"] in replies
        assert all(reply == ["p00000000000"] or is_out_of_memory(reply) for reply in replies)
        assert is_out_of_memory(
            connections[0].execute_pipeline([("MULTI",), *stores, ("EXEC",)])[-1]
        )
        assert connections[0].execute("EXISTS", "{t}0") == 0
    assert not failures
    wait_until(lambda: connections[0].execute_pipeline(stores[:1]) == [1_000_000], "one store fits")
    check_peak_memory(cluster, MAX_MEMORY_BYTES)
    wait_until_nothing_is_reserved(cluster)


@pytest.mark.parametrize(
    "prefix",
    [("COPY",), ("EVAL", "return redis.call('COPY', KEYS[1], KEYS[2])", 2)],
    ids=["command", "script"],
)
@pytest.mark.parametrize("field_count", [26_000, 28_000])
def test_concurrent_copies_reserve_their_eventual_cost_on_every_node(
    start_cluster, prefix, field_count
):
    cluster = start_cluster(shard_count=3, settings=SETTINGS)
    primaries = connect_to_primaries(cluster, 3)
    # Six of the larger hashes exceed the limit beside even an empty process, and four leave it
    # 80 MiB. Six of the smaller ones can just fit.
    for connection, tag in primaries:
        fill_hash(connection, tag, field_count)
    cluster.wait_until_replicated()
    with record_write_failures(cluster.connect_to_primary(), primaries[0][1] + "probe") as failures:
        replies = execute_concurrently(
            [(connection, (*prefix, tag, tag + "copy")) for connection, tag in primaries]
        )
        outcomes = {"OOM" if is_out_of_memory(reply) else reply for reply in replies}
        assert outcomes == {1, "OOM"} or (outcomes, field_count) == ({1}, 26_000)
        connection, tag = primaries[replies.index(1)]
        assert connection.execute("HDEL", tag + "copy", 0) == 1
        time.sleep(0.5)
    assert not failures
    check_peak_memory(cluster, MAX_MEMORY_BYTES)


def test_silent_site_only_delays_a_reservation(cluster):
    with cluster.connect_to_primary() as connection:
        fill_sorted_set(connection, "{t}board", 300_000)
        cluster.pause_nodes(cluster.get_site(cluster.get_shard()["replicas"][0]["node"]))
        assert connection.execute("ZUNIONSTORE", "{t}new", 1, "{t}board") == 300_000


def test_large_store_in_a_block_with_a_batch_has_no_size_limit(cluster):
    members = [word for index in range(1030) for word in (index, index)]
    block = [("BITOP", "NOT", "{t}new", "{t}bits"), ("ZADD", "{t}board", *members)]
    with cluster.connect_to_primary() as connection:
        connection.execute("SETRANGE", "{t}bits", 40 * MIB - 1, "x")
        replies = connection.execute_pipeline([("MULTI",), *[block[0]] * 2, *block, ("EXEC",)])
        assert replies[-1] == [40 * MIB] * 3 + [1030]


def test_large_pop_with_a_token_works_at_the_limit(cluster):
    with cluster.connect_to_primary() as connection:
        fill_key(connection, "RPUSH", "{t}list", 40_000, lambda index: [f"{index:030}"])
        connection.execute("CONFIG", "SET", "maxmemory", 1)
        wait_until(
            lambda: isinstance(connection.execute_pipeline([("SET", "key", 1)])[0], ReplyError),
            "SET is refused",
        )
        expected = [f"{index:030}" for index in range(20_000)]
        for _ in range(2):
            assert connection.execute("IDEMPOTENT", "{t}1", "LPOP", "{t}list", 20_000) == expected


def test_long_reads_delay_no_other_work_and_end_with_their_clients(start_cluster):
    cluster = start_cluster(shard_count=6)
    shards = cluster.get_status()["shards"]
    node_name = shards[0]["primary"]["node"]
    primaries = connect_to_primaries(cluster, 6)
    local_primaries = [primaries[s["id"]] for s in shards if s["primary"]["node"] == node_name]
    for connection, tag in local_primaries:
        fill_sorted_set(connection, tag, 300_000)
    # Each of these reads would take minutes.
    intersection = ("ZINTERCARD", 70_000, *[local_primaries[0][1]] * 70_000)
    readers = [cluster.connect_to_primary() for _ in range(8)]
    for reader in readers:
        reader.send_command(*intersection)
    time.sleep(0.2)
    for connection, tag in local_primaries:
        assert connection.execute("ZREMRANGEBYRANK", tag, 0, 19_999) == 20_000
    assert len(local_primaries[1][0].execute("ZRANGE", local_primaries[1][1], 0, 49_999)) == 50_000
    for reader in readers:
        reader.socket.shutdown(socket.SHUT_WR)
    assert all("was cancelled" in reader.read_reply().message for reader in readers)
    assert len(local_primaries[0][0].execute("ZRANGE", local_primaries[0][1], 0, 49_999)) == 50_000


def test_value_that_two_keys_share_is_defragmented(start_cluster):
    cluster = start_cluster(settings={"data_nodes.max_memory": "1GiB"})
    script = """
        for field = 0, 99999 do
          if field % 10 ~= 0 then redis.call('HDEL', KEYS[1], field) end
        end
        return redis.call('COPY', KEYS[1], KEYS[2])"""
    with cluster.connect_to_primary() as connection:
        connection.execute("CONFIG", "SET", "script-timeout", 30_000)
        fill_hash(connection, "{t}hash", 100_000)
        assert connection.execute("EVAL", script, 2, "{t}hash", "{t}copy") == 1
        cluster.wait_until_replicated()
        for site in SITES:
            address = get_metrics_address(cluster, f"data-{site}1")
            wait_until(
                lambda node=address: read_metrics(node)["process_resident_memory_bytes"]
                < 100 * MIB,
                f"site {site} returns the memory of the deleted fields",
            )
        assert connection.execute("HVALS", "{t}copy") == ["x" * 1000] * 10_000


@pytest.mark.parametrize(
    "has_snapshot", [False, pytest.param(True, marks=pytest.mark.soak)], ids=["log", "snapshot"]
)
def test_returning_copy_that_does_not_fit_stays_empty_until_it_does(start_cluster, has_snapshot):
    cluster = start_cluster(settings={"data_nodes.max_memory": "1GiB"})
    node_name = stop_replica_and_lower_its_limit(cluster)
    generator = random.Random(1)
    with cluster.connect_to_primary() as connection:
        for key in range(250):
            connection.execute("SET", f"{{t}}{key}", generator.randbytes(MIB))
        if has_snapshot:
            cluster.run_cluster("snapshot")
        cluster.start_nodes(node_name)
        wait_until(
            lambda: "does not fit" in str(cluster.get_status()["problems"]), "the copy is reported"
        )
        time.sleep(1)
        assert connection.execute("SET", "{t}new", 1) == "OK"
        connection.execute("DEL", *(f"{{t}}{key}" for key in range(200)))
    cluster.wait_until_healthy()
    assert read_peak_resident_bytes(cluster.get_node(node_name)["pid"]) <= 1.1 * MAX_MEMORY_BYTES
    cluster.wait_until_replicated()
    for index in range(2):
        with cluster.connect_to_replica(index=index) as replica:
            assert replica.execute("EXISTS", "{t}0", "{t}200", "{t}new") == 2
