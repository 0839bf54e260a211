"""Twice the capacity leads to no unknown outcome and no election, and latency recovers at once."""

import time

import pytest

from harness import Connection
from harness.bench import BenchProcess, run_bench
from harness.limits import execute_concurrently
from harness.paths import KEELKV_INSTRUMENTED

# The bench command retries a refusal until this time has passed, and then reports it.
REQUEST_TIMEOUT_S = 2


def list_epochs(cluster):
    return [shard["epoch"] for shard in cluster.get_status()["shards"]]


def measure_write_s(connection, key):
    start_time = time.monotonic()
    reply = connection.execute_pipeline([("SET", key, 1)])
    return time.monotonic() - start_time if reply == ["OK"] else float("inf")


def overload_cluster(cluster, duration_s, **load):
    """Returns the options of a load at twice the capacity, and its measurement."""
    load |= {"workload": "strings", "write_fraction": 1, "skew": 0, "timeout": REQUEST_TIMEOUT_S}
    epochs = list_epochs(cluster)
    # With more than about 32 MiB in flight, the closed loop would itself be an overload.
    connection_count = min(load["connections"], 2**25 // load["value_bytes"])
    report = run_bench(
        cluster.seed_addresses,
        **load | {"connections": connection_count},
        duration=duration_s / 4,
        no_audit=True,
    )
    capacity = report["measurements"][0]["operations_per_second"]
    load["rate"] = 2 * capacity
    measurement = run_bench(cluster.seed_addresses, **load, duration=duration_s)["measurements"][0]
    names = ("operations_per_second", "errors_by_cause", "retries", "unknown_writes")
    print(f"capacity {capacity:.0f}/s", {name: measurement[name] for name in names})
    assert measurement["unknown_writes"] == 0
    assert list_epochs(cluster) == epochs
    return load, measurement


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


@pytest.mark.soak
@pytest.mark.parametrize(
    ("value_bytes", "key_count", "pipeline"),
    [(100, 2_000_000, 1), (100, 2_000_000, 64), (4096, 200_000, 16), (256 * 1024, 16_000, 1)],
)
def test_twice_the_capacity_for_a_minute(start_cluster, value_bytes, key_count, pipeline):
    cluster = start_cluster(shard_count=6)
    key = cluster.find_key_in_shard(0)
    connection = cluster.connect_to_primary()
    idle_latency_s = min(measure_write_s(connection, key) for _ in range(20))
    load, _ = overload_cluster(
        cluster,
        60,
        value_bytes=value_bytes,
        keys=key_count,
        pipeline=pipeline,
        connections=2000,
        threads=8,
        seed=1,
    )
    # The generator would go on sending its own backlog, so it is killed.
    with BenchProcess(cluster.seed_addresses, **load, duration=60) as bench:
        bench.wait_until_measuring()
        time.sleep(5)
    end_time = time.monotonic()
    while max(measure_write_s(connection, key) for _ in range(5)) > 3 * idle_latency_s:
        assert time.monotonic() < end_time + 10
    print(f"recovered after {time.monotonic() - end_time:.2f} s")
    assert time.monotonic() < end_time + 1
