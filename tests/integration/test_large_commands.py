"""Commands on large values succeed once, and other clients continue meanwhile."""

import os
import time
from pathlib import Path

import pytest

from harness import KEELKV_INSTRUMENTED, ReplyError, run_keelkv, wait_until
from harness.large_values import fill_key, fill_sorted_set, format_member

BOARD = "{season}board"
NEXT = "{season}next"
MEMBER_COUNT = 50_000


def measure_worker_cpu_s(pid):
    """Returns the CPU time of a data node's worker threads, which other load does not affect."""
    tick_count = 0
    for task in Path(f"/proc/{pid}/task").iterdir():
        if (task / "comm").read_text().startswith("worker"):
            tick_count += sum(map(int, (task / "stat").read_text().split(")")[1].split()[11:13]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def test_union_above_the_record_limit_commits_while_its_source_is_written(start_cluster):
    cluster = start_cluster(worker_count=1)
    member_count, member_bytes = 400_000, 200
    with cluster.connect_to_primary() as admin, cluster.connect_to_primary() as player:
        fill_sorted_set(admin, BOARD, member_count, member_bytes)
        epoch = cluster.get_shard()["epoch"]
        admin.execute("ZADD", BOARD, 0, "player")
        admin.send_command("ZUNIONSTORE", NEXT, 1, BOARD, "WEIGHTS", 0.5)
        write_count = 0
        while not admin.has_input():
            write_count = int(player.execute("ZINCRBY", BOARD, 1, "player"))
        assert admin.read_reply() == member_count + 1
        # A blocking command would have missed only the one write that waited behind it.
        assert 2 * float(admin.execute("ZSCORE", NEXT, "player")) < write_count - 1

    cluster.wait_until_replicated()
    with cluster.connect_to_replica() as replica:
        assert replica.execute("ZCARD", NEXT) == member_count + 1
        assert replica.execute("ZSCORE", NEXT, format_member(1001, member_bytes)) == "500.5"
    assert cluster.get_shard()["epoch"] == epoch


def test_copies_cost_a_replica_less_work_than_loading_their_source(start_cluster):
    cluster = start_cluster(worker_count=1)
    replica_pid = cluster.get_node(cluster.get_shard()["replicas"][0]["node"])["pid"]
    with cluster.connect_to_primary() as admin:
        fill_key(admin, "SADD", BOARD, 500_000, lambda index: [index])
        cluster.wait_until_replicated()
        load_cpu_s = measure_worker_cpu_s(replica_pid)
        for index in range(20):
            assert admin.execute("COPY", BOARD, f"{NEXT}{index}") == 1
        cluster.wait_until_replicated()
        assert measure_worker_cpu_s(replica_pid) - load_cpu_s < load_cpu_s

        admin.execute("SREM", BOARD, 7)
        admin.execute("SREM", f"{NEXT}0", 8)
    cluster.wait_until_replicated()
    with cluster.connect_to_replica() as replica:
        keys = [BOARD, f"{NEXT}0", f"{NEXT}1"]
        assert [replica.execute("SMISMEMBER", key, 7, 8) for key in keys] == [
            [0, 1],
            [1, 0],
            [1, 1],
        ]


def test_export_includes_keys_above_the_reply_limit(start_cluster, tmp_path):
    source = start_cluster(settings={"server.max_output_size": "1MiB"})
    with source.connect_to_primary() as connection:
        fill_sorted_set(connection, BOARD, 200_000)
        fill_key(connection, "RPUSH", "list", 20_000, lambda index: [format_member(index, 100)])
        fill_key(connection, "SADD", "set", 20_000, lambda index: [format_member(index, 100)])
        fill_key(
            connection, "HSET", "hash", 20_000, lambda index: [index, format_member(index, 100)]
        )
        connection.execute("SETRANGE", "string", 2**21, "end")
        connection.execute("PEXPIREAT", BOARD, 2**42)
        connection.execute("PEXPIREAT", "hash", 2**42 + 1)
    path = tmp_path / "dump.rdb"
    run_keelkv("export", "--address", source.address, path)

    target = start_cluster()
    run_keelkv("import", "--address", target.address, path)
    with target.connect_to_primary() as connection:
        assert connection.execute("ZRANGE", BOARD, 0, -1) == list(
            map(format_member, range(200_000))
        )
        assert connection.execute("PEXPIRETIME", BOARD) == 2**42
        assert connection.execute("LINDEX", "list", -1) == format_member(19_999, 100)
        assert connection.execute("SCARD", "set") == connection.execute("HLEN", "hash") == 20_000
        assert connection.execute("PEXPIRETIME", "hash") == 2**42 + 1
        assert connection.execute("GETRANGE", "string", 2**21, -1) == "end"


def test_result_that_exceeds_the_memory_limit_is_refused(cluster):
    with cluster.connect_to_primary() as admin:
        fill_sorted_set(admin, BOARD, 400_000)
        admin.execute("SET", NEXT, "old")
        admin.execute(
            "CONFIG", "SET", "maxmemory", admin.execute("MEMORY", "USAGE", BOARD) * 3 // 2
        )
        for command in [("ZUNIONSTORE", NEXT, 1, BOARD), ("COPY", BOARD, NEXT, "REPLACE")]:
            with pytest.raises(ReplyError, match="^OOM"):
                admin.execute(*command)
        assert admin.execute("GET", NEXT) == "old"
        assert admin.execute("ZRANGESTORE", NEXT, BOARD, 0, 49_999) == 50_000


def test_result_wakes_watchers_blocked_clients_and_subscribers(cluster):
    admin, watcher, popper, subscriber = (cluster.connect_to_primary() for _ in range(4))
    fill_sorted_set(admin, BOARD, MEMBER_COUNT)
    admin.execute("CONFIG", "SET", "notify-keyspace-events", "Kzn")
    subscriber.execute("SUBSCRIBE", f"__keyspace@0__:{NEXT}")
    watcher.execute("WATCH", NEXT)
    popper.send_command("BZPOPMIN", NEXT, 0)
    wait_until(lambda: "blocked_clients:1" in admin.execute("INFO", "clients"), "BZPOPMIN blocks")

    assert admin.execute("ZRANGESTORE", NEXT, BOARD, 1, -1) == MEMBER_COUNT - 1
    assert popper.read_reply() == [NEXT, format_member(1), "1"]
    assert watcher.execute_pipeline([["MULTI"], ["DEL", NEXT], ["EXEC"]])[-1] is None
    assert [subscriber.read_reply()[2] for _ in range(3)] == ["new", "zrangestore", "zpopmin"]


def test_token_that_is_resent_during_the_command_applies_it_once(cluster):
    connections = [cluster.connect_to_primary() for _ in range(3)]
    fill_sorted_set(connections[0], BOARD, 4 * MEMBER_COUNT)
    for connection in connections:
        connection.send_command(
            "IDEMPOTENT", "{season}1", "ZUNIONSTORE", BOARD, 1, BOARD, "WEIGHTS", 0.5
        )
    assert [connection.read_reply() for connection in connections] == [4 * MEMBER_COUNT] * 3
    assert connections[0].execute("ZSCORE", BOARD, format_member(80)) == "40"


def test_only_observers_of_the_destination_wait_and_a_successor_aborts_the_write(start_cluster):
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED, environment={"KEELKV_ENABLE": "shard_keep_group_open"}
    )
    admin, player = cluster.connect_to_primary(), cluster.connect_to_primary()
    fill_sorted_set(admin, BOARD, MEMBER_COUNT)
    admin.execute("SET", NEXT, "old")
    lsn = cluster.wait_until_replicated()["shards"][0]["commit_lsn"]
    admin.send_command("ZUNIONSTORE", NEXT, 1, BOARD)
    cluster.wait_for_commit_lsn(0, max(lsn, MEMBER_COUNT // 1000) + 10)
    assert player.execute("ZADD", BOARD, 1, "player") == 1
    cluster.wait_until_replicated()

    observers = []
    for connection, command in [
        (cluster.connect_to_primary(), ["TYPE", NEXT]),
        (
            cluster.connect_to_primary(),
            ["EVAL", f"return redis.call('EXISTS', '{NEXT}')", 1, BOARD],
        ),
        (cluster.connect_to_primary(), ["DBSIZE"]),
        (cluster.connect_to_primary(), ["KEYS", "*"]),
        (cluster.connect_to_primary(), ["FLUSHALL"]),
        (cluster.connect_to_replica(), ["GET", NEXT]),
    ]:
        connection.send_command(*command)
        observers.append(connection)
    assert player.execute("ZCARD", BOARD) == MEMBER_COUNT + 1
    assert len(player.execute("ZRANGE", BOARD, 0, -1)) == MEMBER_COUNT + 1
    assert not any(connection.has_input(0.05) for connection in observers)

    cluster.run_cluster("failover", "--shard", 0)
    assert admin.read_reply().code == "MOVED"
    assert observers[-1].read_reply() == "old"
    with cluster.create_client() as client:
        assert client.execute("GET", NEXT) == "old"


def test_consecutive_writes_do_not_starve_a_reader_on_a_lagging_replica(cluster):
    write_count, member = 30, format_member(1)
    replica_node = cluster.get_shard()["replicas"][0]["node"]
    with cluster.connect_to_primary() as admin, cluster.connect_to_replica() as replica:
        fill_sorted_set(admin, BOARD, 4 * MEMBER_COUNT)
        admin.execute("ZADD", NEXT, 0, member)
        cluster.wait_until_replicated()
        cluster.pause_nodes(replica_node)
        for weight in range(1, write_count + 1):
            admin.execute("ZUNIONSTORE", NEXT, 1, BOARD, "WEIGHTS", weight)
        cluster.resume_nodes(replica_node)

        scores = [int(replica.execute("ZSCORE", NEXT, member))]
        while scores[-1] < write_count:
            scores.append(int(replica.execute("ZSCORE", NEXT, member)))
    assert len(set(scores)) > write_count // 3


def test_read_after_a_later_write_to_the_source_sees_the_result(start_cluster):
    cluster = start_cluster(site_delay_ms=5)
    admin, player = cluster.connect_to_primary(), cluster.connect_to_primary()
    fill_sorted_set(admin, BOARD, MEMBER_COUNT)
    admin.execute("ZADD", BOARD, 0, "player")
    later_counts = []
    while len(later_counts) < 10:
        admin.execute("DEL", NEXT)
        admin.send_command("ZUNIONSTORE", NEXT, 1, BOARD)
        # This only makes it likely that the union starts before the first increment.
        time.sleep(0.002)
        observations = []
        while not admin.has_input():
            score = int(player.execute("ZINCRBY", BOARD, 1, "player"))
            observations.append((score, player.execute("ZCARD", NEXT)))
        assert admin.read_reply() == MEMBER_COUNT + 1
        # The result precedes each increment that it lacks, and so also the read after that.
        copied_score = int(admin.execute("ZSCORE", NEXT, "player"))
        later_counts += [count for score, count in observations if score > copied_score]
    assert set(later_counts) == {MEMBER_COUNT + 1}


def test_copy_made_right_after_a_large_removal_can_be_read(cluster):
    with cluster.connect_to_primary() as admin:
        fill_sorted_set(admin, BOARD, 300_000)
        commands = [["ZREMRANGEBYRANK", BOARD, 0, 99_999], ["COPY", BOARD, NEXT]]
        assert admin.execute_pipeline(commands) == [100_000, 1]
        assert len(admin.execute("ZRANGE", NEXT, 0, -1)) == 200_000


@pytest.mark.parametrize("live_fields", [[], ["live", "1"]])
def test_large_transaction_does_not_show_an_expired_field_that_it_restores(cluster, live_fields):
    key = "{season}hash"
    with cluster.connect_to_primary() as admin:
        fill_sorted_set(admin, BOARD, MEMBER_COUNT)
        setup = [
            ["HSET", key, "field", 5, *live_fields],
            ["HPEXPIRE", key, 200, "FIELDS", 1, "field"],
            ["DUMP", key],
        ]
        payload = admin.execute_pipeline([["MULTI"], *setup, ["EXEC"]])[-1][-1]
        wait_until(lambda: admin.execute("HEXISTS", key, "field") == 0, "the field expires")
        block = [
            ["ZUNIONSTORE", NEXT, 1, BOARD],
            ["RESTORE", key, 0, payload.encode(errors="surrogateescape"), "REPLACE"],
            ["HGET", key, "field"],
            ["HINCRBY", key, "field", 1],
        ]
        replies = admin.execute_pipeline([["MULTI"], *block, ["EXEC"]])[-1]
        assert replies == [MEMBER_COUNT, "OK", None, 1]
        assert admin.execute("HGET", key, "field") == "1"
    cluster.wait_until_replicated()
    with cluster.connect_to_replica() as replica:
        assert replica.execute("HGET", key, "field") == "1"


def test_large_transaction_that_changes_a_copied_key_completes(cluster):
    """Its attempt on the worker is undone, which itself leaves many changes in that key."""
    original, copy = "{season}hash", "{season}copy"
    with cluster.connect_to_primary() as admin:
        fill_sorted_set(admin, BOARD, MEMBER_COUNT)
        admin.execute("HSET", original, "field", "x" * 2**20)
        block = [
            ["COPY", original, copy],
            ["HSET", original, "field", "new"],
            ["ZUNIONSTORE", NEXT, 1, BOARD],
        ]
        assert admin.execute_pipeline([["MULTI"], *block, ["EXEC"]])[-1] == [1, 0, MEMBER_COUNT]


@pytest.mark.xfail(
    reason="a shard runs one large write at a time", raises=pytest.fail.Exception, strict=False
)
def test_large_removal_from_a_source_does_not_wait_for_the_union(start_cluster):
    """The mark is not strict, because the removal can start before the union."""
    cluster = start_cluster(worker_count=1, settings={"log.lease_duration": "2s"})
    with cluster.connect_to_primary() as admin, cluster.connect_to_primary() as player:
        fill_sorted_set(admin, BOARD, 400_000)
        admin.send_command("ZUNIONSTORE", NEXT, 1, BOARD, "WEIGHTS", 0.5)
        player.execute("ZADD", BOARD, 0, "player")
        player.execute("ZREMRANGEBYRANK", BOARD, 1, 20_000)
        has_waited = admin.has_input()
        admin.read_reply()
    if has_waited:
        pytest.fail("ZREMRANGEBYRANK replied only after ZUNIONSTORE")
