"""Snapshots on real processes: taking, scheduling, trimming and rebuilding from them."""

import json
import random
import time
from collections.abc import Callable
from typing import Any

import pytest

from harness import KEELKV_INSTRUMENTED, LocalCluster, ReplyError, wait_until

StartCluster = Callable[..., LocalCluster]

DATA_NODES = ("data-a1", "data-b1", "data-c1")
LARGE_SIZE = 20_000
# A loaded machine then causes no failover and no timeout.
FIXED_PRIMARY_SETTINGS = {
    "log.lease_duration": "2s",
    "server.write_timeout": "20s",
    "controller.spread_primaries": "false",
}
READS = [
    ("GET", "string"),
    ("PEXPIRETIME", "string"),
    ("GET", "large_string"),
    ("HMGET", "hash", "a", "b"),
    ("HPEXPIRETIME", "hash", "FIELDS", 2, "a", "b"),
    ("LRANGE", "list", 0, -1),
    ("SORT_RO", "set"),
    ("ZRANGE", "board", 0, -1, "WITHSCORES"),
    ("XRANGE", "stream", "-", "+"),
    ("XPENDING", "stream", "group"),
    ("DBSIZE",),
]


def write_every_type(cluster: LocalCluster) -> None:
    numbers = range(LARGE_SIZE)
    with cluster.connect_to_primary() as connection:
        connection.execute("SET", "string", "value", "EX", 100_000)
        connection.execute("SETRANGE", "large_string", 3_000_000, "end")
        connection.execute("HSET", "hash", "a", 1, "b", 2)
        connection.execute("HEXPIRE", "hash", 100_000, "FIELDS", 1, "a")
        connection.execute("RPUSH", "list", *numbers)
        connection.execute("SADD", "set", *numbers)
        connection.execute("ZADD", "board", *(part for n in numbers for part in (n % 100 / 4, n)))
        connection.execute("XADD", "stream", "*", "field", "value")
        connection.execute("XGROUP", "CREATE", "stream", "group", 0)
        connection.execute("XREADGROUP", "GROUP", "group", "consumer", "STREAMS", "stream", ">")


def read_every_type(cluster: LocalCluster) -> list[Any]:
    with cluster.connect_to_primary() as connection:
        return [connection.execute(*command) for command in READS]


@pytest.mark.parametrize("has_log_tail", [False, True])
def test_cluster_restarts_from_snapshot(cluster: LocalCluster, has_log_tail: bool) -> None:
    write_every_type(cluster)
    with cluster.connect_to_primary() as connection:
        script = connection.execute("SCRIPT", "LOAD", "return 7")
        cluster.run_cluster("snapshot")
        if has_log_tail:
            connection.execute("ZINCRBY", "board", 1000, 5)
    wait_until(lambda: cluster.get_shard()["trim_lsn"] > 0, "the log is trimmed")
    expected = read_every_type(cluster)

    cluster.stop_cluster()
    cluster.start_cluster()

    assert read_every_type(cluster) == expected
    with cluster.connect_to_primary() as connection:
        assert connection.execute("EVALSHA", script, 0) == 7


def test_primary_without_replicas_trims_its_log(start_cluster: StartCluster) -> None:
    cluster = start_cluster(settings={"snapshots.min_log_size": "64KiB"})
    primary = cluster.wait_for_primary()["node"]
    replicas = [name for name in DATA_NODES if name != primary]
    cluster.kill_nodes(*replicas)
    with cluster.connect_to_primary() as connection:
        for _ in range(20):
            connection.execute("SET", "key", "x" * 10_000)
        connection.execute("SET", "key", "last")
    wait_until(lambda: cluster.get_shard()["trim_lsn"] > 0, "the log is trimmed")

    cluster.start_nodes(*replicas)
    cluster.wait_until_replicated()
    with cluster.connect_to_replica() as connection:
        assert connection.execute("GET", "key") == "last"


@pytest.mark.parametrize("has_earlier_snapshot", [False, True])
def test_diverged_primary_without_replicas_is_rebuilt_before_it_trims(
    start_cluster: StartCluster, has_earlier_snapshot: bool
) -> None:
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED, settings=FIXED_PRIMARY_SETTINGS)
    cluster.kill_nodes(*DATA_NODES)
    # No digest in the log reveals the divergence.
    cluster.start_nodes("data-b1", environment={"KEELKV_ENABLE": "bug_omit_digest"})
    write_every_type(cluster)
    if has_earlier_snapshot:
        cluster.run_cluster("snapshot")
    expected = read_every_type(cluster)[:-1]
    with cluster.create_client() as client:
        client.execute("SET", "key", "value")
    cluster.kill_nodes("data-b1")
    cluster.start_nodes("data-a1", environment={"KEELKV_ENABLE": "bug_skip_records_until_rebuild"})
    with cluster.create_client() as client:
        assert client.execute("GET", "key") is None
    cluster.run_cluster("snapshot")

    cluster.kill_nodes("data-a1")
    cluster.start_nodes(*DATA_NODES)
    with cluster.create_client() as client:
        assert client.execute("GET", "key") == "value"
    assert read_every_type(cluster)[:-1] == expected


def start_cluster_with_little_memory(start_cluster: StartCluster) -> LocalCluster:
    """Only data-b1 runs, and no digest in its log reveals a later divergence."""
    settings = {"data_nodes.max_memory": "400MiB", "server.compression": "false"}
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED, settings=FIXED_PRIMARY_SETTINGS | settings
    )
    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes("data-b1", environment={"KEELKV_ENABLE": "bug_omit_digest"})
    return cluster


def write_padded_strings(cluster: LocalCluster, prefix: str = "", key_count: int = 850) -> None:
    """By default, they take over half of the memory, and little space in the log."""
    with cluster.connect_to_primary() as connection:
        for index in range(key_count):
            connection.execute("SETRANGE", f"{prefix}{index}", 250_000, index)


@pytest.mark.parametrize("prefix", ["", "{one slot}"])
def test_primary_without_memory_for_a_second_copy_checks_it_in_passes(
    start_cluster: StartCluster, prefix: str
) -> None:
    cluster = start_cluster_with_little_memory(start_cluster)
    write_every_type(cluster)
    write_padded_strings(cluster, prefix)
    with cluster.connect_to_primary() as connection:
        connection.execute("SADD", "{group}source", *range(40_000))
        for round_index in range(2):
            for index in range(20):
                script = (
                    "redis.call('COPY', ARGV[1], ARGV[2]) redis.call('RENAME', ARGV[2], ARGV[3])"
                )
                names = (f"{prefix}{index}", f"copy{index}", f"renamed{round_index}:{index}")
                connection.execute("EVAL", script, 0, *names)
            connection.execute("SUNIONSTORE", f"{{group}}{round_index}", "{group}source")
            earlier_lsn = cluster.get_shard()["snapshot_lsn"]
            cluster.run_cluster("snapshot")
            assert cluster.get_shard()["snapshot_lsn"] > earlier_lsn
    log = cluster.read_process_logs(max_line_count=100_000)
    assert "not compared" not in log
    assert "differs" not in log


def test_diverged_primary_without_memory_for_a_second_copy_is_rebuilt(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster_with_little_memory(start_cluster)
    with cluster.create_client() as client:
        client.execute("SET", "key", "value")
    cluster.kill_nodes("data-b1")
    cluster.start_nodes("data-a1", environment={"KEELKV_ENABLE": "bug_skip_records_until_rebuild"})
    with cluster.create_client() as client:
        assert client.execute("GET", "key") is None
    write_padded_strings(cluster)
    cluster.run_cluster("snapshot", check=False)
    with cluster.create_client() as client:
        assert client.execute("GET", "key") == "value"


def test_primary_keeps_the_log_if_one_key_is_too_large_for_a_check(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster_with_little_memory(start_cluster)
    with cluster.connect_to_primary() as connection:
        connection.execute("SETRANGE", "large", 150 << 20, "x")
    write_padded_strings(cluster, key_count=450)
    result = cluster.run_cluster("snapshot", check=False)
    assert result.returncode != 0
    assert "cannot check it without a replica" in result.stderr
    assert cluster.get_shard()["snapshot_lsn"] == 0


def test_full_disks_are_trimmed_without_an_operator(start_cluster: StartCluster) -> None:
    settings = {"log_nodes.max_disk_size": "200MiB", "snapshots.min_log_size": "100GiB"}
    cluster = start_cluster(settings=settings)

    def try_write() -> bool:
        try:
            return bool(client.execute("SET", "key", "x" * (1 << 20)))
        except ReplyError:
            return False

    with cluster.create_client() as client:
        for _ in range(150):
            wait_until(try_write, "a write succeeds")


@pytest.mark.parametrize("point", ["snapshot_section_loaded", "snapshot_before_install"])
def test_crash_during_rebuild_loses_nothing(start_cluster: StartCluster, point: str) -> None:
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED)
    write_every_type(cluster)
    cluster.run_cluster("snapshot")
    expected = read_every_type(cluster)

    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes("data-b1", environment={"KEELKV_CRASH_AT": point})
    wait_until(lambda: cluster.get_node("data-b1")["pid"] is None, f"data-b1 crashes at {point}")
    cluster.start_nodes("data-b1")

    assert read_every_type(cluster) == expected


def test_replica_publishes_no_snapshot_that_the_primary_has_not_confirmed(
    start_cluster: StartCluster,
) -> None:
    environment = {"KEELKV_ENABLE": "bug_omit_digest"}
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED, environment=environment)
    with cluster.connect_to_primary() as connection:
        connection.execute("SET", "key", "value")
        cluster.wait_until_replicated()
        uploader = json.loads(connection.execute("KEELKV", "SNAPSHOT", 0))["node"]
    assert uploader != cluster.get_shard()["primary"]["node"]
    wait_until(lambda: cluster.get_shard()["is_taking_snapshot"], "the snapshot starts")
    time.sleep(4)
    assert cluster.get_shard()["snapshot_lsn"] == 0

    # Without a primary, the replica gives up and says why.
    cluster.kill_nodes("log-a1", "log-b1")
    wait_until(
        lambda: "no digest of the primary" in cluster.read_process_logs(1000), "the job fails"
    )
    wait_until(lambda: not cluster.get_shard()["is_taking_snapshot"], "the job ends")
    assert cluster.get_shard()["snapshot_lsn"] == 0


def test_status_reports_the_failure_of_a_due_snapshot(start_cluster: StartCluster) -> None:
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED,
        environment={"KEELKV_ENABLE": "bug_omit_digest"},
        settings=FIXED_PRIMARY_SETTINGS | {"snapshots.min_log_size": "64KiB"},
    )
    cluster.wait_until_replicated()
    with cluster.connect_to_primary() as connection:
        for _ in range(100):
            connection.execute("SET", "key", "x" * 10_000)
    wait_until(lambda: cluster.get_shard()["is_taking_snapshot"], "the snapshot starts")
    cluster.kill_nodes("log-a1", "log-b1")
    wait_until(
        lambda: "the last snapshot failed" in str(cluster.get_status()["problems"]),
        "the status reports the failure",
    )


def restart_with_skipped_records(cluster: LocalCluster, replica: str) -> None:
    cluster.kill_nodes(replica)
    cluster.start_nodes(replica, environment={"KEELKV_ENABLE": "bug_skip_record_on_replica"})
    cluster.wait_until_replicated()


def test_replica_with_another_list_order_is_rebuilt(start_cluster: StartCluster) -> None:
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED, settings=FIXED_PRIMARY_SETTINGS)
    with cluster.create_client() as client:
        client.execute("RPUSH", "list", "a", "b", "c")
        cluster.run_cluster("snapshot")
        wait_until(lambda: cluster.get_shard()["trim_lsn"] > 0, "the log is trimmed")
        restart_with_skipped_records(cluster, cluster.get_shard()["replicas"][0]["node"])
        client.execute("LMOVE", "list", "list", "LEFT", "RIGHT")
    wait_until(lambda: "state digest" in cluster.read_process_logs(1000), "the digests differ")


@pytest.mark.parametrize("padding_size", [0, 5000])
def test_replica_with_permuted_repeated_elements_is_rebuilt(
    start_cluster: StartCluster, padding_size: int
) -> None:
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED, settings=FIXED_PRIMARY_SETTINGS)
    elements = [letter.center(2 * padding_size) for letter in "abaca"]
    swap = [
        ("MULTI",),
        ("LSET", "list", 1, elements[3]),
        ("LSET", "list", 3, elements[1]),
        ("EXEC",),
    ]
    with cluster.create_client() as client:
        client.execute("RPUSH", "list", *elements)
        cluster.run_cluster("snapshot")
        wait_until(lambda: cluster.get_shard()["trim_lsn"] > 0, "the log is trimmed")
        restart_with_skipped_records(cluster, cluster.get_shard()["replicas"][0]["node"])
    with cluster.connect_to_primary() as connection:
        connection.execute_pipeline(swap)
    wait_until(lambda: "state digest" in cluster.read_process_logs(1000), "the digests differ")


def start_cluster_with_diverging_replica(start_cluster: StartCluster) -> LocalCluster:
    settings = FIXED_PRIMARY_SETTINGS | {
        "log_nodes.max_disk_size": "54MiB",
        "log.journal_size": "8MiB",
        "snapshots.min_log_size": "100GiB",
        "controller.trim_when_disk_is_low": "false",
    }
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED,
        settings=settings,
        environment={"KEELKV_ENABLE": "bug_omit_digest"},
    )
    cluster.run_cluster("failover", "--shard", 0, "--to", "data-b1")
    # Of equal replicas, the first takes the snapshot.
    restart_with_skipped_records(cluster, "data-a1")
    return cluster


def lose_log_and_force_recovery(cluster: LocalCluster, address: str) -> None:
    cluster.wipe_nodes("log-a1", "log-b1")
    cluster.start_nodes("log-a1", "log-b1", "log-c1")
    wait_until(lambda: cluster.get_shard()["needs_forced_recovery"], "the log is reported lost")
    wait_until(
        lambda: (cluster.get_status()["cluster"] or {}).get("needs_forced_recovery"),
        "the log of the cluster map is reported lost",
    )
    cluster.run_cluster("force-recover", "--accept-data-loss", address=address)


@pytest.mark.parametrize("cause", ["full_disks", "lost_log"])
def test_stalled_log_gets_no_snapshot_of_a_diverged_replica(
    start_cluster: StartCluster, cause: str
) -> None:
    cluster = start_cluster_with_diverging_replica(start_cluster)
    if cause == "lost_log":
        cluster.wait_until_healthy()
        cluster.kill_nodes("log-c1")
    with cluster.connect_to_primary() as connection:
        connection.execute("SET", "key", "value")
        if cause == "full_disks":
            # A write that cannot grow the data is accepted until the disks are critically full.
            name = random.Random(0).randbytes(1 << 16)
            connection.execute("SET", name, 1, "EX", 10_000)
            with pytest.raises(ReplyError, match="OOM"):
                for index in range(10_000):
                    connection.execute("EXPIRE", name, 10_000 + index)
        assert connection.execute("WAIT", 2, 0) == 2
    if cause == "full_disks":
        cluster.run_cluster("snapshot")
    else:
        lose_log_and_force_recovery(cluster, connection.address)

    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes(*DATA_NODES)
    with cluster.create_client() as client:
        assert client.execute("GET", "key") == "value"


def test_forced_recovery_gets_no_snapshot_of_a_diverged_last_copy(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED,
        settings=FIXED_PRIMARY_SETTINGS,
        environment={"KEELKV_ENABLE": "bug_omit_periodic_digest"},
    )
    cluster.run_cluster("failover", "--shard", 0, "--to", "data-b1")
    cluster.kill_nodes("data-a1")
    cluster.start_nodes("data-a1", environment={"KEELKV_ENABLE": "bug_skip_records_until_rebuild"})
    cluster.wait_until_replicated()
    cluster.wait_until_healthy()
    addresses = {copy["node"]: copy["address"] for copy in cluster.get_shard()["replicas"]}
    cluster.kill_nodes("log-c1")
    with cluster.connect_to_primary() as connection:
        connection.execute("SET", "key", "value")
        wait_until(lambda: connection.execute("WAIT", 2, 0) == 2, "both replicas report the write")
    # Without a quorum, the replica cannot become the primary.
    cluster.kill_nodes("log-a1", "log-b1")
    cluster.kill_nodes("data-b1", "data-c1")
    cluster.start_nodes("data-b1", "data-c1")
    lose_log_and_force_recovery(cluster, addresses["data-a1"])

    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes(*DATA_NODES)
    with cluster.create_client() as client:
        assert client.execute("GET", "key") == "value"
