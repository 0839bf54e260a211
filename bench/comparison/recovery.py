"""Measures log replay, snapshots under load, and rebuilding a copy."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from comparison.experiment import Experiment, Settings
from comparison.measuring import load_data, measure, start_bench
from comparison.results import Results, Target
from comparison.servers import (
    NO_AUTOMATIC_SNAPSHOTS,
    Server,
    make_valkey_command,
    run_process,
    start_keelkv,
    start_valkey,
)
from harness import Connection, PortRange, ReplyError, wait_until
from harness.log_files import wait_until_files_are_deleted
from harness.processes import read_resident_bytes

KEY_COUNT = 10_000_000
# Key and value.
PAYLOAD_BYTES = 116
REBUILD_TIMEOUT_S = 600
REBUILD_METRIC = "Rebuild from a snapshot (MB of keys and values/s)"


def count_keys(address: str) -> int:
    """Returns 0 while the server is starting or loading."""
    try:
        with Connection(address) as connection:
            connection.execute_pipeline([("READONLY",)])
            return int(connection.execute("DBSIZE"))
    except (ConnectionError, ReplyError):
        return 0


def wait_for_keys(address: str, key_count: int) -> None:
    wait_until(lambda: count_keys(address) == key_count, f"{address} loads", REBUILD_TIMEOUT_S)


def time_replica_rebuild(server: Server, key_count: int) -> float:
    """Returns the seconds from starting an empty replica's process until it serves every key."""
    replica = server.cluster.wait_until_replicated()["shards"][0]["replicas"][0]
    server.cluster.kill_nodes(replica["node"])
    start_time = time.monotonic()
    server.cluster.start_nodes(replica["node"])
    wait_for_keys(replica["address"], key_count)
    return time.monotonic() - start_time


def time_rdb_load(server: Server, key_count: int) -> float:
    with Connection(server.addresses[0], REBUILD_TIMEOUT_S) as connection:
        connection.execute("SAVE")
    (rdb_path,) = server.directory.rglob("dump.rdb")
    with PortRange() as ports:
        rdb_path.rename(server.directory / f"{ports.base_port}.rdb")
        start_time = time.monotonic()
        with run_process(*make_valkey_command(server.directory, ports.base_port)):
            wait_for_keys(f"127.0.0.1:{ports.base_port}", key_count)
            return time.monotonic() - start_time


def measure_rebuild(name: str, settings: Settings, results: Results) -> None:
    key_count = settings.scale_count(KEY_COUNT)
    is_keelkv = name == "KeelKV"
    with start_keelkv(settings=NO_AUTOMATIC_SNAPSHOTS) if is_keelkv else start_valkey() as server:
        load_data(server, workload="strings", keys=key_count)
        if is_keelkv:
            replay_rate = key_count / time_replica_rebuild(server, key_count)
            results.add_value("Log replay (records/s)", name, replay_rate)
            server.cluster.run_cluster("snapshot")
        seconds = (time_replica_rebuild if is_keelkv else time_rdb_load)(server, key_count)
    results.add_value(REBUILD_METRIC, name, key_count * PAYLOAD_BYTES / 1e6 / seconds)


def measure_snapshot_under_load(name: str, settings: Settings, results: Results) -> None:
    with start_keelkv(settings=NO_AUTOMATIC_SNAPSHOTS | settings.cluster_settings) as server:
        options = load_data(server, players=settings.scale_count(1_000_000), leaderboards=1)
        options.update(rate=30_000, threads=2, no_audit=True)
        runs = {"no snapshot": measure(server, duration=settings.seconds, **options)}
        with start_bench(server, duration=1000, report_interval=0.05, **options) as bench:
            bench.wait_until_measuring()
            peak_growth = sample_memory_during_snapshot(server)
            wait_until_files_are_deleted(server.cluster, REBUILD_TIMEOUT_S)
            (runs[name],) = bench.finish()["measurements"]
    for run_name, run in runs.items():
        results.add_value("Write p99 during a snapshot (ms)", run_name, run["write"]["p99_ms"])
        results.add_value("Read maximum during a snapshot (ms)", run_name, run["read"]["max_ms"])
    results.add_value("Extra RAM during a snapshot (%)", name, 100 * peak_growth)


def sample_memory_during_snapshot(server: Server) -> float:
    """Takes a snapshot, and returns the largest relative growth of a data node's resident set."""
    nodes = server.cluster.get_status()["nodes"]
    start_bytes = {
        node["pid"]: read_resident_bytes(node["pid"]) for node in nodes if node["role"] == "data"
    }
    peak_growth = 0.0
    with ThreadPoolExecutor() as executor:
        snapshot = executor.submit(server.cluster.run_cluster, "snapshot")
        while not wait([snapshot], timeout=0.05).done:
            for pid, size in start_bytes.items():
                peak_growth = max(peak_growth, read_resident_bytes(pid) / size - 1)
        snapshot.result()
    return peak_growth


EXPERIMENTS = {
    "snapshot": Experiment(
        measure_snapshot_under_load,
        [],
        [
            Target("Write p99 during a snapshot (ms)", "no snapshot", "<=", factor=1.2),
            Target("Read maximum during a snapshot (ms)", "no snapshot", "<=", offset=10),
            Target("Extra RAM during a snapshot (%)", None, "<=", offset=5),
        ],
    ),
    "rebuild": Experiment(
        measure_rebuild,
        ["Valkey"],
        [
            Target("Log replay (records/s)", None, ">=", offset=1e6),
            Target(REBUILD_METRIC, "Valkey", ">=", factor=5),
        ],
    ),
}
