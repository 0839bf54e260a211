"""Twice the capacity leads to no unknown outcome and no election, and latency recovers at once."""

import os
import time
from contextlib import contextmanager

import pytest

from harness import Connection, ReplyError, encode_command
from harness.bench import BenchProcess, run_bench
from harness.client_sites import find_gateway, make_bench_site_options
from harness.limits import execute_concurrently
from harness.paths import KEELKV_INSTRUMENTED

# The bench command gives up on a request after this time. If it was sent, its outcome is unknown.
REQUEST_TIMEOUT_S = 2
# An overloaded server forms larger batches, so it serves more than the closed loop has measured.
OVERLOAD_FACTOR = 2.5
SLOW_INCREMENT = "for i = 1, 100000 do end return redis.call('INCR', KEYS[1])"


def list_epochs(cluster):
    return [shard["epoch"] for shard in cluster.get_status()["shards"]]


def measure_write_s(connection, key):
    start_time = time.monotonic()
    reply = connection.execute_pipeline([("SET", key, 1)])
    return time.monotonic() - start_time if reply == ["OK"] else float("inf")


def find_address(cluster, uses_site_addresses):
    """Returns the address of the primary of shard 0, or of its gateway in another site."""
    if not uses_site_addresses:
        return cluster.wait_for_primary()["address"]
    return find_gateway(cluster, cluster.get_site(cluster.get_shard()["replicas"][0]["node"]))


def send_slow_increments(address, connection_count, increment_count):
    """Sends them all at once, half of them in blocks. Returns the counts and the errors."""
    increment = encode_command("EVAL", SLOW_INCREMENT, 1, "counter")
    requests = increment + encode_command("MULTI") + increment + encode_command("EXEC")
    repetition_count = increment_count // 2 // connection_count
    connections = [Connection(address) for _ in range(connection_count)]
    for connection in connections:
        connection.socket.sendall(requests * repetition_count)
    counts, errors = [], []
    for connection in connections:
        for _ in range(repetition_count):
            single, multi, queued, block = (connection.read_reply() for _ in range(4))
            assert (multi, queued) == ("OK", "QUEUED")
            for reply in (single, block[0] if isinstance(block, list) else block):
                (errors if isinstance(reply, ReplyError) else counts).append(reply)
        connection.close()
    return counts, errors


@pytest.mark.parametrize("uses_site_addresses", [False, True], ids=["direct", "site"])
@pytest.mark.prefers_memory
def test_busy_worker_refuses_many_clients_but_no_bulk_load(start_cluster, uses_site_addresses):
    cluster = start_cluster()
    epochs = list_epochs(cluster)
    address = find_address(cluster, uses_site_addresses)
    bulk_counts, errors = send_slow_increments(address, 8, 6400)
    assert not errors
    counts, errors = send_slow_increments(address, 64, 25_600)
    assert {error.message for error in errors} == {
        "CLUSTERDOWN The node is overloaded; nothing was executed"
    }
    with Connection(address) as connection:
        next_count = connection.execute("INCR", "counter")
    assert sorted(bulk_counts + counts) == list(range(1, next_count))
    assert list_epochs(cluster) == epochs


@pytest.mark.prefers_memory
def test_log_overload_is_refused_definitely(start_cluster):
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED,
        environment={"KEELKV_ENABLE": "log_limited_disk"},
        settings={"log.journal_size": "16MiB"},
    )
    epochs = list_epochs(cluster)
    address = cluster.wait_for_primary()["address"]
    connections = [Connection(address) for _ in range(400)]
    value = "x" * 128 * 1024
    replies = execute_concurrently(
        [(connection, ("SET", f"{{t}}{key}", value)) for key, connection in enumerate(connections)]
    )
    assert {getattr(reply, "code", reply) for reply in replies} == {"OK", "CLUSTERDOWN"}
    lengths = connections[0].execute_pipeline([("STRLEN", f"{{t}}{key}") for key in range(400)])
    assert lengths == [len(value) if reply == "OK" else 0 for reply in replies]
    assert connections[0].execute("SET", "{t}0", 1) == "OK"
    assert list_epochs(cluster) == epochs


@contextmanager
def use_cores(cores):
    """Confines the processes that start meanwhile to `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


def measure_capacity(cluster, load):
    # With more in flight, the closed loop would itself be an overload.
    request_count = min(2**15, 2**25 // load["value_bytes"])
    closed_loop = {"connections": min(request_count, 256), "pipeline": -(-request_count // 256)}
    report = run_bench(cluster.seed_addresses, **load | closed_loop, duration=15, no_audit=True)
    return report["measurements"][0]["operations_per_second"]


def measure_recovery_s(connection, key, idle_latency_s):
    start_time = time.monotonic()
    while max(measure_write_s(connection, key) for _ in range(5)) > 3 * idle_latency_s:
        assert time.monotonic() < start_time + 10
    return time.monotonic() - start_time


@pytest.mark.soak
@pytest.mark.parametrize("uses_site_addresses", [False, True], ids=["direct", "site"])
@pytest.mark.parametrize(
    ("value_bytes", "key_count"), [(100, 8_000_000), (4096, 400_000), (256 * 1024, 16_000)]
)
def test_twice_the_capacity_for_a_minute(
    start_cluster, tmp_path, value_bytes, key_count, uses_site_addresses
):
    # The generator can outrun the servers only if it has most of the cores.
    cores = sorted(os.sched_getaffinity(0))
    server_core_count = min(max(len(cores) // 4, 1), 8)
    with use_cores(cores[:server_core_count]):
        cluster = start_cluster(shard_count=6, worker_count=1)
    epochs = list_epochs(cluster)
    key = cluster.find_key_in_shard(0)
    connection = Connection(find_address(cluster, uses_site_addresses))
    idle_latency_s = min(measure_write_s(connection, key) for _ in range(20))
    load = {
        **{"workload": "strings", "value_bytes": value_bytes, "keys": key_count, "skew": 0},
        **{"write_fraction": 1, "threads": 12, "seed": 1, "state": tmp_path / "state"},
        **{"timeout": REQUEST_TIMEOUT_S, "no_retry": True, "report_interval": 0.05},
        **(make_bench_site_options(cluster, True) if uses_site_addresses else {}),
    }
    with use_cores(cores[server_core_count:]):
        capacity = measure_capacity(cluster, load)
        # No request waits in the generator, as in a client that multiplexes its connections.
        overload = {"rate": OVERLOAD_FACTOR * capacity, "connections": 2000, "pipeline": 65_536}
        overload |= load | {"duration": 600, "no_audit": True}
        with BenchProcess(cluster.seed_addresses, **overload) as bench:
            bench.wait_until_measuring()
            time.sleep(60)
            bench.end_measurement()
            recoveries_s = [measure_recovery_s(connection, key, idle_latency_s)]
            measurement = bench.wait_for_report()["measurements"][0]
        run_bench(cluster.seed_addresses, **load, duration=0)
        # These clients leave their requests behind.
        with BenchProcess(cluster.seed_addresses, **overload) as bench:
            bench.wait_until_measuring()
            time.sleep(5)
        recoveries_s.append(measure_recovery_s(connection, key, idle_latency_s))
    served_rate = measurement["operations_per_second"]
    refused_rate = measurement["errors_by_cause"].get("CLUSTERDOWN", 0) / measurement["seconds"]
    print(
        f"capacity {capacity:.0f}/s, served {served_rate:.0f}/s, refused {refused_rate:.0f}/s, "
        f"write p99 {measurement['write']['p99_ms']:.0f} ms, {measurement['errors_by_cause']}, "
        f"recovered after {recoveries_s[0]:.2f} s and {recoveries_s[1]:.2f} s"
    )
    assert set(measurement["errors_by_cause"]) == {"CLUSTERDOWN"}
    assert measurement["unknown_writes"] == 0
    assert list_epochs(cluster) == epochs
    assert served_rate + refused_rate >= 2 * max(capacity, served_rate)
    assert max(recoveries_s) < 1
