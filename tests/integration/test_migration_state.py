"""A migration is a state of the cluster, with one source, one owner and one cutover."""

import os
import signal
import threading
from contextlib import contextmanager

import pytest

from harness import Connection, ReplyError, ValkeyCluster, run_keelkv, wait_until
from harness.migration import execute_all, is_paused
from harness.peers import HAS_FIELD_EXPIRY
from test_import_export import DEADLINE_MS, LIBRARY


def assert_refuses_writes(server, key="key"):
    server.execute("CLIENT", "UNPAUSE")
    with pytest.raises(ReplyError, match="NOREPLICAS"):
        server.execute("SET", key, "lost")


@contextmanager
def record_increments(server):
    """Yields a list that receives each acknowledged value of a counter."""
    values = []
    connection = Connection(server.address)
    client_id = connection.execute("CLIENT", "ID")

    def send_increments():
        try:
            while True:
                values.append(connection.execute("INCR", "counter"))
        except (ReplyError, OSError):
            connection.close()

    thread = threading.Thread(target=send_increments)
    thread.start()
    try:
        yield values
    finally:
        server.execute("CLIENT", "KILL", "ID", client_id)
        thread.join()


def test_refused_replication_leaves_no_migration(cluster, standalone, start_migration, tmp_path):
    execute_all(standalone, [("SET", "imported", 1), ("SAVE",)])
    standalone.execute("ACL", "SETUSER", "default", "-psync")
    migration = start_migration(cluster, [standalone.address])
    migration.assert_import_fails("NOPERM")
    run_keelkv("import", "--address", cluster.address, "--replace", *tmp_path.glob("*/dump.rdb"))
    with cluster.connect_to_primary() as primary:
        primary.execute("SET", "live", 1)
        standalone.execute("ACL", "SETUSER", "default", "+psync")
        for options in ([], ["--replace"]):
            migration.start_import(*options)
            migration.assert_import_fails("needs an empty cluster")
        assert sorted(primary.execute("KEYS", "*")) == ["imported", "live"]


def test_refused_cluster_command_stops_the_messages_behind_it(cluster, standalone, start_migration):
    start_migration(cluster, [standalone.address]).wait_until_following()
    with cluster.connect_to_endpoint() as client:
        for command in [("FLUSHALL",), ("FUNCTION", "LOAD", LIBRARY)]:
            replies = client.execute_pipeline([command, ("PUBLISH", "channel", "changed")])
            assert replies[0].code == "MIGRATING" and isinstance(replies[1], ReplyError)


def test_clients_cannot_write_until_the_cutover(cluster, standalone, start_migration):
    standalone.execute("RPUSH", "{a}list", 1)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    script = ("EVAL", "return redis.call('INCR', KEYS[1])", 1, "{a}script")
    requests = [
        [("SET", "{a}string", 1)],
        [("BLPOP", "{a}list", 0)],
        [script],
        [("IDEMPOTENT", "{a}1", *script[:1], script[1] + " + 0", *script[2:])],
        [("MULTI",), ("INCR", "{a}block"), ("EXEC",)],
        [("MULTI",), ("IDEMPOTENT", "{a}2"), ("INCR", "{a}block"), ("EXEC",)],
        [("SADD", "{a}large", *range(100_000))],
        [("SET", "{a}long", "x" * 5_000_000)],
        [("FUNCTION", "LOAD", LIBRARY)],
        [("FLUSHTOKENS",)],
        [("FLUSHALL",)],
    ]

    def list_replies():
        for shard in cluster.get_status()["shards"]:
            with cluster.connect_to_primary(shard["id"]) as primary:
                if primary.execute_pipeline([("EXISTS", "{a}list")]) == [1]:
                    return [primary.execute_pipeline(request)[-1] for request in requests]

    def assert_writes_are_refused():
        for reply in list_replies():
            assert isinstance(reply, ReplyError) and "MIGRATING" in str(reply)

    assert_writes_are_refused()
    # The state moves with its slots, and is part of snapshots.
    cluster.run_cluster("reshard", "--shards", 2)
    cluster.run_cluster("snapshot")
    cluster.stop_cluster()
    cluster.start_cluster()
    assert_writes_are_refused()
    for shard_id in (0, 1):
        with cluster.connect_to_primary(shard_id) as primary:
            with pytest.raises(ReplyError, match="MIGRATING"):
                primary.execute("SET", cluster.find_key_in_shard(shard_id), 1)
    migration.cut_over()
    assert "MIGRATING" not in repr(list_replies())


def test_one_of_several_cutovers_succeeds(cluster, standalone, start_migration):
    migration = start_migration(cluster, [standalone.address])
    with record_increments(standalone) as values:
        migration.wait_for_writes()
        first = migration.start_cutover("--timeout", 20)
        while not is_paused(standalone):
            assert first.poll() in (None, 0)
        first.send_signal(signal.SIGSTOP)
        others = [migration.start_cutover(log_name=f"other{index}") for index in range(2)]
        exit_codes = [process.wait(60) for process in others]
        first.send_signal(signal.SIGCONT)
        assert 0 in [*exit_codes, first.wait(60)]
        assert is_paused(standalone)
    with cluster.connect_to_primary() as primary:
        assert int(primary.execute("GET", "counter")) == values[-1]


def test_interrupted_and_killed_cutovers_lose_nothing(cluster, standalone, start_migration):
    migration = start_migration(cluster, [standalone.address])
    with record_increments(standalone) as values, cluster.connect_to_primary() as primary:
        migration.wait_for_writes()
        killed = migration.start_cutover("--timeout", 3, crash_point="cutover_sealed")
        assert killed.wait(60) == -signal.SIGKILL
        standalone.execute("CLIENT", "UNPAUSE")
        # The import continues by itself once the lock has expired.
        standalone.execute("SET", "later", 1)
        wait_until(lambda: primary.execute("EXISTS", "later"), "the import continues")

        killed = migration.start_cutover("--timeout", 60, crash_point="cutover_committed")
        assert killed.wait(60) == -signal.SIGKILL
        assert "the copy is final" in migration.run_command("status").stdout
        assert migration.run_command("abort", check=False).returncode == 1
        migration.cut_over()
        assert int(primary.execute("GET", "counter")) == values[-1]
    assert migration.read_log().count("snapshot") == 1


@pytest.mark.parametrize("crash_point", ["cutover_committed", "migration_slots_ended"])
def test_repeated_cutover_ignores_messages(cluster, standalone, start_migration, crash_point):
    def read_offset():
        return standalone.execute("ROLE")[1]

    standalone.execute("SET", "key", 1)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    assert migration.start_cutover(crash_point=crash_point).wait(60) == -signal.SIGKILL
    final_offset = read_offset()
    execute_all(standalone, [("CLIENT", "UNPAUSE"), ("PUBLISH", "channel", "message")])
    assert read_offset() > final_offset
    migration.cut_over()


def test_repeated_cutover_reports_a_later_write(cluster, standalone, start_migration):
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    assert migration.start_cutover(crash_point="cutover_committed").wait(60) == -signal.SIGKILL
    migration.kill_import()
    execute_all(standalone, [("CLIENT", "UNPAUSE"), ("SET", "later", 1)])
    assert "has accepted writes" in migration.run_command("cutover", check=False).stderr
    assert not is_paused(standalone)


def test_interrupt_resumes_the_source(cluster, standalone, start_standalone, start_migration):
    replica = start_standalone()
    replica.follow_primary(standalone)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    assert "would now pause" in migration.run_command("cutover", "--dry-run").stdout
    assert not is_paused(standalone)
    cutover = migration.start_cutover("--timeout", 600, enabled_point="cutover_waits_for_signal")
    wait_until(lambda: is_paused(replica), "the cutover has paused the replica")
    assert "another cutover is running" in migration.run_command("cutover", check=False).stderr
    assert is_paused(standalone)
    cutover.send_signal(signal.SIGINT)
    assert cutover.wait(60) == 1
    assert "the source accepts writes again" in migration.read_log("cutover")
    assert not is_paused(replica) and standalone.execute("INCR", "counter") == 1
    migration.cut_over()


def test_rollback_reconnects_to_the_source(cluster, standalone, start_migration):
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    cutover = migration.start_cutover("--timeout", 600, enabled_point="cutover_waits_for_signal")
    wait_until(lambda: is_paused(standalone), "the cutover has paused the source")
    standalone.execute("CLIENT", "KILL", "TYPE", "normal")
    cutover.send_signal(signal.SIGINT)
    assert cutover.wait(60) != 0
    assert not is_paused(standalone)


def test_no_standalone_node_accepts_writes_after_the_cutover(
    cluster, standalone, start_standalone, start_migration
):
    replica, chained_replica = start_standalone(), start_standalone()
    replica.follow_primary(standalone)
    chained_replica.follow_primary(replica)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    chained_replica.execute("CONFIG", "SET", "requirepass", "unknown")
    assert "cannot pause a replica" in migration.run_command("cutover", check=False).stderr
    chained_replica.execute("CONFIG", "SET", "requirepass", "")
    assert migration.run_command("cutover", "--timeout", 60).stderr == ""
    for server in (replica, chained_replica):
        server.execute("REPLICAOF", "NO", "ONE")
        assert is_paused(server)
        assert_refuses_writes(server)
    standalone.kill_process()
    standalone.start_process()
    assert_refuses_writes(standalone)


def test_promoted_cluster_replica_accepts_no_writes(cluster, start_migration, tmp_path):
    with ValkeyCluster(tmp_path / "valkey", shard_count=1, replica_count=1) as valkey:
        migration = start_migration(cluster, [valkey.address])
        migration.wait_until_following()
        result = migration.run_command("cutover", "--timeout", 60)
        valkey.processes[0].kill()
        with Connection(valkey.addresses[1]) as replica:
            replica.execute("CLUSTER", "FAILOVER", "TAKEOVER")
            wait_until(lambda: replica.execute("ROLE")[0] == "master", "the replica is promoted")
            assert is_paused(replica)
            assert_refuses_writes(replica)
    # These servers have no configuration file.
    assert result.stderr.count("will accept writes after a restart") == 2


def test_cutover_refuses_a_source_with_two_primaries(
    cluster, standalone, start_standalone, start_migration
):
    replica = start_standalone()
    replica.follow_primary(standalone)
    migration = start_migration(cluster, [standalone.address, replica.address])
    migration.wait_until_following()
    execute_all(replica, [("REPLICAOF", "NO", "ONE"), ("SET", "unseen", 1)])
    assert "has become a primary" in migration.run_command("cutover", check=False).stderr
    assert not is_paused(standalone) and not is_paused(replica)


@pytest.mark.parametrize("has_old_snapshot", [False, True])
def test_copy_of_a_lost_source_is_usable(cluster, standalone, start_migration, has_old_snapshot):
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    if has_old_snapshot:
        standalone.execute("SAVE")
    standalone.execute("FUNCTION", "LOAD", LIBRARY)
    standalone.execute("SET", "session", 1, "PXAT", DEADLINE_MS)
    migration.wait_until_equal()
    standalone.execute("SET", "short", 1, "PX", 1000)
    standalone.execute("WAIT", 1, 0)
    standalone.kill_process()
    assert "migration detach" in migration.run_command("cutover", check=False).stderr
    standalone.start_process()
    migration.assert_import_fails("lacks the history")
    migration.run_command("detach")
    with cluster.connect_to_primary() as primary:
        assert primary.execute("INCR", "session") == 2
        assert primary.execute("PEXPIRETIME", "session") == DEADLINE_MS
        assert primary.execute("FCALL", "answer", 0) == 42
        wait_until(lambda: primary.execute("DBSIZE") == 1, "the short key expires")
        wait_until(lambda: "db0:keys=1," in primary.execute("INFO", "keyspace"), "it is deleted")


def test_first_snapshot_is_loaded_as_it_arrives_and_replaced_if_it_breaks_off(
    cluster, standalone, start_migration
):
    writes = [("SET", index, os.urandom(20_000)) for index in range(1000)]
    execute_all(standalone, [*writes, ("CONFIG", "SET", "rdb-key-save-delay", 10_000)])
    migration = start_migration(cluster, [standalone.address])
    migration.wait_for_output(r": [1-9]\d?\d? keys loaded")
    execute_all(
        standalone,
        [
            ("DEL", *range(900)),
            ("CONFIG", "SET", "rdb-key-save-delay", 0),
            ("CLIENT", "KILL", "TYPE", "replica"),
        ],
    )
    migration.wait_until_following()
    migration.cut_over()


def test_migration_has_one_source_and_one_owner(
    cluster, standalone, start_standalone, start_migration
):
    other_source = start_standalone()
    execute_all(standalone, [("SET", "first", 1)])
    execute_all(other_source, [("SET", "{3560}second", 1), ("FUNCTION", "LOAD", LIBRARY)])
    first_owner = start_migration(cluster, [standalone.address])
    first_owner.wait_until_following()
    other = start_migration(cluster, [other_source.address])
    other.assert_import_fails("lacks the history")
    assert "has not loaded" in other.run_command("cutover", "--timeout", 1, check=False).stderr
    standalone.execute("INCR", "first")
    first_owner.wait_for_writes()

    second_owner = start_migration(cluster, [standalone.address])
    first_owner.assert_import_fails("another import has taken over")
    standalone.execute("INCR", "first")
    second_owner.wait_until_equal()

    other.start_import("--replace")
    other.wait_until_equal()
    other.run_command("abort")
    assert "no migration" in other.run_command("status").stdout
    with cluster.connect_to_primary() as primary:
        commands = [("DBSIZE",), ("FUNCTION", "LIST"), ("INCR", "first")]
        assert primary.execute_pipeline(commands) == [0, [], 1]


def test_incomplete_copy_is_detached_only_on_request(cluster, standalone, start_migration):
    standalone.execute("CONFIG", "SET", "repl-diskless-sync-delay", 600)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_for_output("Following 0 of 1")
    assert "16384 of 16384 slots" in migration.run_command("detach", check=False).stderr
    assert (
        "16384 slots are incomplete" in migration.run_command("detach", "--allow-incomplete").stderr
    )


def test_verify_ignores_expired_fields(cluster, standalone, start_migration):
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    if HAS_FIELD_EXPIRY:
        keys = ("partly", "wholly")
        writes = [("HSETEX", key, "PX", 200, "FIELDS", 1, "field", 1) for key in keys]
    else:
        writes = [("HSET", "wholly", "field", 1), ("PEXPIRE", "wholly", 200)]
    # The pause keeps the source from deleting the fields, as that of the cutover does.
    execute_all(
        standalone,
        [
            ("HSET", "partly", "kept", 1),
            *writes,
            ("CLIENT", "PAUSE", 600_000, "WRITE"),
        ],
    )
    wait_until(lambda: standalone.execute("HGET", "wholly", "field") is None, "the field expires")
    migration.cut_over()


def test_malformed_migration_commands_change_nothing(cluster):
    block = ("MIGRATION", "APPLY", "{a}", 7, 2, 1, 10, "")
    with cluster.connect_to_primary() as primary:
        execute_all(
            primary, [("MIGRATION", "BEGIN", "{a}", 7), ("MIGRATION", "ACQUIRE", "{a}", 7, 2)]
        )
        for request, message in [
            ((*block, 5, "SET", "{a}", 1), "after its argument count"),
            ((*block, -1, "SET", "{a}", 1), "after its argument count"),
            ((*block, 1, "FLUSHALL"), "writes with keys"),
            ((*block, 4, "EVAL", "return 1", 1, "{a}"), "writes with keys"),
            ((*block, 3, "BLPOP", "{a}", 0), "writes with keys"),
            ((*block, 3, "SET", "{b}", 1), "CROSSSLOT"),
            ((*block, 3, "SET", "{a}", "x", 2, "INCR", "{a}"), 'in INCR of key "{a}"'),
            ((*block, 100_002, "SADD", "{a}", *range(100_000), 2, "INCR", "{a}"), "WRONGTYPE"),
            (("MIGRATION", "APPLY", "{a}", 7, 2, 2, 10, "", 2, "INCR", "{a}"), "TRYAGAIN"),
            (("MIGRATION", "APPLY", "{a}", 7, 1, 1, 10, "", 2, "INCR", "{a}"), "FENCED"),
            (("MIGRATION", "APPLY", "{a}", 8, 2, 1, 10, "", 2, "INCR", "{a}"), "FENCED"),
            (("MIGRATION", "RESET", "{b}", 7, 2, 1, 10, ""), "FENCED"),
        ]:
            with pytest.raises(ReplyError, match=message):
                primary.execute(*request)
        assert primary.execute("DBSIZE") == 0
        assert primary.execute_pipeline([(*block, 2, "INCR", "{a}")] * 2) == ["OK", "DUPLICATE"]
        primary.execute("MIGRATION", "END", "{a}", 7, "KEEP")
        primary.execute("MIGRATION", "END", "{a}", 7, "DISCARD")
        assert primary.execute("GETDEL", "{a}") == "1"
        with pytest.raises(ReplyError, match="has ended"):
            primary.execute("MIGRATION", "BEGIN", "{a}", 7)
