"""Migrates a running Valkey with `keelkv import --follow` and `keelkv migration`."""

import re
import signal
import threading
import time
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace

import pytest

from harness import (
    BenchProcess,
    ClusterClient,
    Connection,
    ValkeyCluster,
    compute_slot,
    run_bench,
    run_keelkv,
    wait_until,
)
from harness.client_sites import get_site_addresses
from harness.migration import execute_all, is_paused
from harness.paths import REPOSITORY_ROOT
from harness.peers import (
    DEBIAN_REDIS,
    HAS_CURRENT_PEERS,
    HAS_FIELD_EXPIRY,
    NEWEST_REDIS,
    make_expiring_hash_command,
    make_field_deadline_command,
)
from harness.recording_proxy import RecordingProxy
from test_import_export import (
    DEADLINE_MS,
    LIBRARY,
    assert_same_data,
    fill_server,
    make_stream_commands,
    read_dataset,
)

# A replica of Valkey takes seen-time from its own clock too. Redis 7.0 also omits entries-read.
UNREPLICATED_FIELDS = [b"seen-time"] + ([] if HAS_CURRENT_PEERS else [b"entries-read"])


def remove_unreplicated_fields(value):
    if not isinstance(value, (list, tuple)):
        return value
    return [
        remove_unreplicated_fields(item)
        for name, item in zip([None, *value], value)
        if name not in UNREPLICATED_FIELDS
    ]


def read_replicated_data(server):
    return {key: remove_unreplicated_fields(value) for key, value in read_dataset(server).items()}


def assert_target_equals_source(cluster, source):
    with Connection(cluster.wait_for_primary()["address"], decode=False) as primary:
        assert_same_data(read_replicated_data(primary), read_replicated_data(source))


@contextmanager
def increment_counters(address):
    """Sends writes whose loss or repetition stays visible, some with thousands of arguments."""
    commands = [("INCR", f"counter:{index}") for index in range(300)]
    commands.append(("BITFIELD", "wide", *("INCRBY", "u32", 0, 1) * 1100))
    is_stopped = threading.Event()

    def send_writes():
        with Connection(address) as connection:
            while not is_stopped.wait(0.01):
                execute_all(connection, commands)

    thread = threading.Thread(target=send_writes)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def test_game_survives_failovers_and_a_restart(start_cluster, start_migration, tmp_path):
    cluster = start_cluster(shard_count=3)
    options = {"players": 5000, "seed": 7, "state": tmp_path / "state", "timeout": 60}
    arguments = ("--cluster-node-timeout", 3000, "--cluster-replica-validity-factor", 0)
    with ValkeyCluster(tmp_path / "valkey", 3, 1, arguments) as valkey:
        with BenchProcess(valkey.addresses, rate=5000, duration=600, warmup=0, **options) as bench:
            bench.wait_until_measuring()
            migration = start_migration(cluster, valkey.addresses)
            migration.wait_for_writes()

            failed_node = cluster.wait_for_primary()["node"]
            cluster.kill_nodes(failed_node)
            cluster.wait_for_primary(other_than=failed_node)

            migration.kill_import()
            migration.start_import()
            migration.wait_for_writes()
            assert migration.read_log().count("resuming at offset") == 3

            # A crash could make Valkey itself lose acknowledged writes, and fail the audit.
            with Connection(valkey.addresses[3]) as replica:
                replica.execute("CLUSTER", "FAILOVER")
            migration.wait_for_output(f"Source {valkey.addresses[3]}: (resuming|receiving)")
            bench.finish()
        migration.cut_over()
    report = run_bench(cluster.seed_addresses, duration=0, **options)
    assert report["passed"] and report["audit"]["read"]["count"] >= options["players"]


def test_writes_apply_once_through_faults_and_resharding(cluster, standalone, start_migration):
    migration = start_migration(cluster, [standalone.address])
    with increment_counters(standalone.address):
        for _ in range(3):
            migration.wait_for_writes()
            migration.kill_import()
            migration.start_import()
        migration.wait_for_writes()
        cluster.run_cluster("reshard", "--shards", 2)
        failed_node = cluster.wait_for_primary()["node"]
        cluster.kill_nodes(failed_node)
        cluster.wait_for_primary(other_than=failed_node)
    migration.cut_over()
    assert "snapshot" not in migration.read_log()
    with cluster.create_client() as client:
        assert int(client.execute("GET", "counter:0")) == int(
            standalone.execute("GET", "counter:0")
        )


@pytest.mark.parametrize("is_diskless", ["yes", "no"])
def test_every_type_is_loaded_and_followed(cluster, standalone, start_migration, is_diskless):
    standalone.execute("CONFIG", "SET", "repl-diskless-sync", is_diskless)
    fill_server(standalone, [5, 30_000], has_field_expiry=HAS_FIELD_EXPIRY)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    hash_payload = standalone.execute("DUMP", "expiring:5" if HAS_FIELD_EXPIRY else "hash:5")
    field_write = ("HSETEX", "expiring:new", "EX", 5000, "FIELDS", 1, "pxat", 1)
    standalone.execute("FUNCTION", "FLUSH")
    fill_server(standalone, [6, 3000], has_field_expiry=HAS_FIELD_EXPIRY)
    execute_all(
        standalone,
        [
            ("MULTI",),
            ("MSET", "a", 1, "b", 2, "c", 3),
            *([("MSETEX", 2, "d", 4, "e", 5, "NX", "EX", 5000)] if HAS_CURRENT_PEERS else []),
            ("INCRBYFLOAT", "d", 0.1),
            ("DEL", "a", "b"),
            ("EXEC",),
            ("EVAL", "redis.call('SPOP', 'set:6'); redis.call('EXPIRE', 'c', 5000)", 0),
            ("RESTORE", "{x}1", 5_000_000, hash_payload),
            ("RENAME", "{x}1", "expiring{x}2"),
            ("COPY", "expiring{x}2", "expiring{x}3"),
            *([field_write] if HAS_FIELD_EXPIRY else []),
            ("PUBLISH", "channel", "message"),
            *make_stream_commands("trimmed", 300),
            ("XADD", "trimmed", "MAXLEN", "~", 50, "*", "field", "value"),
            ("FUNCTION", "LOAD", "REPLACE", LIBRARY.replace("42", "43")),
        ],
    )
    migration.wait_until_equal()
    migration.cut_over()
    assert migration.read_log().count("snapshot") == 1
    assert_target_equals_source(cluster, standalone)
    with cluster.connect_to_primary() as primary:
        assert primary.execute("FCALL", "answer", 0) == 43


@pytest.mark.parametrize("is_restarted", [False, True])
def test_late_duplicates_of_a_load_change_nothing(
    cluster, standalone, start_migration, is_restarted
):
    # The large value is loaded in pieces, and then renamed.
    standalone.execute("MSET", "changed", "old", "deleted", "old", "large", "x" * 3_000_000)
    standalone.execute("SET", "unchanged", "old", "PXAT", DEADLINE_MS)
    with RecordingProxy(cluster.wait_for_primary()["address"]) as proxy:
        migration = start_migration(proxy, [standalone.address])
        migration.wait_until_following()
        loads = [data for data in proxy.list_recordings() if re.search(b"ABSTTL|RENAME", data)]
        assert all(name in b"".join(loads) for name in (b"unchanged", b"deleted", b"large"))
        if is_restarted:
            migration.kill_import()
            migration.start_import()
        execute_all(standalone, [("MSET", "changed", "new", "large", "new"), ("DEL", "deleted")])
        migration.wait_until_equal()
        proxy.replay_recordings(loads)
        migration.cut_over()
        proxy.replay_recordings(loads)
    assert_target_equals_source(cluster, standalone)


class LatePieceProxy(RecordingProxy):
    """Drops the first attempt to build a large value, and later delivers a piece of it."""

    late_piece = None
    is_delivered = False

    def inspect_recording(self, recording):
        if self.late_piece is None and recording.count(b"APPEND") == 2:
            self.late_piece = recording[: recording.rindex(b"*", 0, recording.rindex(b"MIGRATION"))]
            raise ConnectionError
        if b"RENAME" in recording and not self.is_delivered:
            self.is_delivered = True
            self.replay_recordings([self.late_piece])


def test_late_piece_of_an_abandoned_value_leaves_no_key(cluster, standalone, start_migration):
    standalone.execute("SET", "large", "x" * 3_000_000)
    with LatePieceProxy(cluster.wait_for_primary()["address"]) as proxy:
        migration = start_migration(proxy, [standalone.address])
        migration.wait_until_following()
        assert proxy.is_delivered
        migration.cut_over()


def test_field_deadlines_of_a_large_hash_are_kept(cluster, standalone, start_migration):
    def write_fields(key, indexes, deadline_ms):
        pairs = [item for index in indexes for item in (f"field {index}", index)]
        standalone.execute(*make_expiring_hash_command(key, deadline_ms, *pairs))

    key = b"expiring \0{large}"
    for first_index in range(0, 200_000, 1000):
        write_fields(key, range(first_index, first_index + 1000), DEADLINE_MS + first_index)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    write_fields("expiring{large}new", range(1000), DEADLINE_MS)
    standalone.execute("HSET", "expiring{large}new", "a", 1, "fields", 2, "c", 3)
    standalone.execute(
        *make_field_deadline_command("expiring{large}new", DEADLINE_MS, ["a", "fields"])
    )
    if HAS_FIELD_EXPIRY:
        standalone.execute("HGETEX", "expiring{large}new", "PXAT", DEADLINE_MS, "FIELDS", 1, "c")
    near_deadline_ms = int(time.time() * 1000) + 85_000
    write_fields(key, range(5000), near_deadline_ms)
    write_fields("expiring{large}new", range(900, 1100), near_deadline_ms)
    # A failed cutover must not change what the next condition compares with.
    standalone.execute("ACL", "SETUSER", "default", "-client|pause")
    assert migration.run_command("cutover", "--timeout", 60, check=False).returncode == 1
    standalone.execute("ACL", "SETUSER", "default", "+client|pause")
    fields = [f"field {index}" for index in range(5000, 9100)]
    standalone.execute(*make_field_deadline_command(key, DEADLINE_MS, fields, "LT"))
    migration.cut_over()
    assert_target_equals_source(cluster, standalone)


@pytest.mark.skipif(not HAS_FIELD_EXPIRY, reason="the source has no field deadlines")
def test_sliding_lifetimes_revive_no_expired_field(cluster, standalone, start_migration):
    standalone.execute("DEBUG", "SET-ACTIVE-EXPIRE", 0)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    fields = ("FIELDS", 3, "expired", "live", "replaced")
    commands = {
        "{key}persisted": [("HPERSIST", "{key}persisted", *fields)],
        "{key}sliding": [("HEXPIRE", "{key}sliding", 600, *fields)] * 1000,
        "{key}old": [("HPERSIST", "{key}old", *fields), ("RENAME", "{key}old", "{key}renamed")],
    }
    for key in commands:
        standalone.execute("HSETEX", key, "EX", 600, "FIELDS", 1, "live", 1)
        standalone.execute("HSETEX", key, "PX", 1, "FIELDS", 2, "expired", 1, "replaced", 1)
    time.sleep(0.01)
    for key_commands in commands.values():
        for command in key_commands:
            standalone.execute(*command)
    keys = ["{key}persisted", "{key}sliding", "{key}renamed"]
    for key in keys:
        standalone.execute("HSET", key, "replaced", 2)
    assert migration.run_command("cutover", "--timeout", 60).returncode == 0
    assert "reloading" not in migration.read_log()
    with cluster.connect_to_primary() as primary:
        for key in keys:
            assert primary.execute("HMGET", key, *fields[2:]) == [None, "1", "2"]


@pytest.mark.skipif(not HAS_FIELD_EXPIRY, reason="the source has no field deadlines")
def test_import_that_crashes_with_an_unchecked_field_revives_none(
    cluster, standalone, start_migration
):
    standalone.execute("DEBUG", "SET-ACTIVE-EXPIRE", 0)
    standalone.execute("CONFIG", "SET", "repl-backlog-size", "64mb")
    standalone.execute("HSETEX", "key", "EX", 600, "FIELDS", 1, "live", 1)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    migration.kill_import()
    standalone.execute("HSETEX", "key", "PX", 1, "FIELDS", 1, "expired", 1)
    time.sleep(0.01)
    standalone.execute("HPERSIST", "key", "FIELDS", 2, "expired", "live")
    # The import applies these in several batches, and checks the field only after the last.
    for _ in range(40):
        standalone.execute("SET", "padding", "x" * 1_000_000)
    migration.start_import(crash_point="migration_checkpoint_has_unchecked_field")
    assert migration.process.wait(60) != 0
    migration.start_import()
    migration.wait_for_output("were not checked")
    assert migration.run_command("cutover", "--timeout", 60).returncode == 0
    with cluster.connect_to_primary() as primary:
        assert primary.execute("HMGET", "key", "expired", "live") == [None, "1"]


@pytest.mark.skipif(not HAS_FIELD_EXPIRY, reason="the source has no field deadlines")
def test_import_names_the_permission_for_field_deadlines(cluster, standalone, start_migration):
    standalone.execute("ACL", "SETUSER", "default", "-hpexpiretime")
    standalone.execute("HSET", "key", "first", 1, "second", 2)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    standalone.execute("HEXPIRE", "key", 600, "FIELDS", 2, "first", "second")
    migration.assert_import_fails("+hpexpiretime")


def test_sort_with_equal_weights_has_the_result_of_the_source(cluster, standalone, start_migration):
    elements = ["c", "a", "d", "b", *(f"element {index}" for index in range(200))]
    execute_all(standalone, [("RPUSH", "{s}list", *elements), ("SADD", "{s}set", *elements)])
    execute_all(standalone, [("SET", f"{{s}}unique:{name}", name[::-1]) for name in elements])
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    standalone.execute("SORT", "{s}set", "BY", "{s}unique:*", "ALPHA", "STORE", "{s}unique")
    migration.wait_until_equal()
    assert "reloading" not in migration.read_log()
    for key in ("{s}list", "{s}set"):
        standalone.execute("SORT", key, "BY", "{s}missing:*", "ALPHA", "STORE", f"{key}:sorted")
    migration.cut_over()
    assert_target_equals_source(cluster, standalone)


def test_ambiguous_geo_searches_are_reloaded(cluster, standalone, start_migration):
    # Members 0 and 20 have the same position.
    points = [(index % 20 - 10, index % 20 * 7 % 20 - 10, index) for index in range(21)]
    execute_all(standalone, [("GEOADD", "{g}points", *point) for point in points])
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    for key, center, limit in [("{g}any", 0, (3, "ANY")), ("{g}tie", -10, (1,))]:
        area = ("FROMLONLAT", center, center, "BYRADIUS", 2000, "km")
        standalone.execute("GEOSEARCHSTORE", key, "{g}points", *area, "COUNT", *limit)
        migration.wait_for_output(f'reloading: .*"{key}"')
        migration.wait_until_equal()


def test_large_results_and_a_memory_limit_cause_no_reload(cluster, standalone, start_migration):
    members = [f"{index:01000}" for index in range(70_000)]
    standalone.execute("SADD", "{s}large", *members)
    standalone.execute("SADD", "{s}small", *members[:400])
    with cluster.connect_to_primary() as primary:
        limit = primary.execute("CONFIG", "GET", "maxmemory")[1]

        def raise_limit_during_wait(wait_count):
            migration.wait_for_output(f"(?s)(Waiting for KeelKV: \\S+ OOM.*){{{wait_count}}}")
            primary.execute("CONFIG", "SET", "maxmemory", limit)

        primary.execute("CONFIG", "SET", "maxmemory", "30mb")
        migration = start_migration(cluster, [standalone.address])
        raise_limit_during_wait(1)
        migration.wait_until_following()
        wait_count = migration.read_log().count("OOM")
        primary.execute("CONFIG", "SET", "maxmemory", "30mb")
        # The first result, and the others together, exceed the size of a log record.
        standalone.execute("ZUNIONSTORE", "{s}first", 1, "{s}large")
        execute_all(standalone, [("ZUNIONSTORE", "{s}sum", 2, "{s}sum", "{s}small")] * 200)
        raise_limit_during_wait(wait_count + 1)
    migration.cut_over()
    assert migration.read_log().count("snapshot") == 1


def test_migration_works_through_a_site_address(cluster, standalone, start_migration):
    primary_site = cluster.get_site(cluster.wait_for_primary()["node"])
    addresses = get_site_addresses(cluster, "b" if primary_site == "a" else "a")
    migration = start_migration(SimpleNamespace(seed_addresses=addresses), [standalone.address])
    with increment_counters(standalone.address):
        migration.wait_for_writes()
        cluster.kill_nodes(primary_site)
    migration.cut_over()


def test_keys_move_between_databases(cluster, standalone, start_migration):
    standalone.execute("MSET", "moved", 1, "copied", 2)
    migration = start_migration(cluster, [standalone.address], "--database", 0)
    migration.wait_until_following()
    execute_all(standalone, [("COPY", "copied", "returned", "DB", 1), ("MOVE", "moved", 1)])
    migration.wait_until_equal()
    assert "reloading" not in migration.read_log()
    execute_all(standalone, [("SELECT", 1), ("MOVE", "returned", 0)])
    migration.cut_over()


def test_results_of_options_that_keelkv_lacks_are_reloaded(
    cluster, start_standalone, start_migration
):
    source = start_standalone(NEWEST_REDIS)
    execute_all(source, [("MSET", "{a}1", "x", "{a}2", "y"), ("SADD", "{a}set", 1)])
    execute_all(source, make_stream_commands("stream", 9))
    migration = start_migration(cluster, [source.address])
    migration.wait_until_following()
    commands = [
        ("BITOP", "DIFF", "{a}3", "{a}2", "{a}1"),
        ("ZUNIONSTORE", "{a}counts", 2, "{a}set", "{a}set", "AGGREGATE", "COUNT"),
        ("XTRIM", "stream", "MAXLEN", 7, "DELREF"),
    ]
    # Redis 7.0 has none of these options.
    for command in commands if HAS_CURRENT_PEERS else [("SWAPDB", 0, 0)]:
        source.execute(*command)
        migration.wait_for_output(f'reloading: .*"{command[0]}"')
        migration.wait_until_equal()


def test_documented_acl_rules_suffice(cluster, valkey, start_migration, tmp_path):
    manual = (REPOSITORY_ROOT / "docs/operators/migration.md").read_text()
    source_rules, target_rules = re.findall(r"(?m)^ACL SETUSER migration .*", manual)
    password_path = tmp_path / "password"
    password_path.write_text("PASSWORD")
    options = ["--user", "migration", "--password-file", password_path]
    options += ["--source-user", "migration", "--source-password-file", password_path]
    with Connection(valkey.address) as source, cluster.connect_to_primary() as primary:
        primary.execute(*target_rules.split())
        source.execute(*source_rules.split(), "-function")
        execute_all(source, [("FUNCTION", "LOAD", LIBRARY), ("SET", "key", 1)])
        migration = start_migration(cluster, [valkey.address], *options)
        migration.assert_import_fails(source_rules.split(">PASSWORD")[1])
        assert "snapshot" not in migration.read_log()
        source.execute(*source_rules.split())
        migration.start_import()
        migration.wait_until_following()
        source.execute("INCR", "key")
    migration.cut_over()


def test_cutover_warns_with_the_acl_rules_of_release_0_3(cluster, standalone, start_migration):
    standalone.execute("ACL", "SETUSER", "default", "-client", "+client|pause", "+client|unpause")
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    warnings = migration.run_command("cutover", "--timeout", 60).stderr
    assert "could end the pause" in warnings
    assert f"{standalone.address}" in warnings
    assert "NOPERM" in warnings


def test_redis_is_migrated(cluster, start_standalone, start_migration):
    source = start_standalone(DEBIAN_REDIS)
    migration = start_migration(cluster, [source.address])
    migration.wait_until_following()
    fill_server(source, [5, 300], has_field_expiry=False)
    source.execute("SETEX", "session", 5000, "value")
    source.execute("RPUSH", "{sort}input", 2, "", " 1", -1, "0x10", "inf", "3\0x")
    source.execute("SORT", "{sort}input", "STORE", "{sort}output")
    migration.cut_over()
    with cluster.connect_to_primary() as primary:
        assert primary.execute("DBSIZE") == source.execute("DBSIZE")


def test_crash_of_a_source_primary_is_followed(cluster, start_migration, tmp_path):
    arguments = ("--cluster-node-timeout", 2000, "--cluster-replica-validity-factor", 0)
    with ValkeyCluster(tmp_path / "valkey", 3, 1, arguments) as valkey:
        with BenchProcess(valkey.addresses, players=1000, rate=5000, duration=600, warmup=0):
            migration = start_migration(cluster, valkey.addresses)
            migration.wait_for_writes()
            valkey.processes[0].kill()
            migration.wait_for_output(f"(?s)Source {valkey.addresses[3]}: .*Following 3 of 3")
        migration.cut_over()


def test_only_the_source_expires_keys(cluster, standalone, start_migration):
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    deadline_ms = int(time.time() * 1000) + 5000
    execute_all(
        standalone,
        [
            make_expiring_hash_command("expiring", deadline_ms, "field", 1),
            *[("SET", key, 1, "PXAT", deadline_ms) for key in ("expired", "extended", "persisted")],
        ],
    )
    with cluster.connect_to_primary() as primary:
        wait_until(lambda: primary.execute("EXISTS", "persisted"), "the keys are copied")
    migration.kill_import()
    assert standalone.execute("PEXPIREAT", "extended", DEADLINE_MS, "GT") == 1
    reply = standalone.execute(*make_field_deadline_command("expiring", DEADLINE_MS, ["field"]))
    assert reply == ([1] if HAS_FIELD_EXPIRY else 1)
    execute_all(standalone, [("INCR", "expired"), ("PERSIST", "persisted")])
    wait_until(lambda: not standalone.execute("EXISTS", "expired"), "the deadline has passed")
    standalone.execute("SET", "near", 1, "EX", 85)
    migration.start_import()
    migration.cut_over()
    assert "snapshot" not in migration.read_log()
    assert standalone.execute("DBSIZE") == 4
    assert_target_equals_source(cluster, standalone)


def test_flush_and_lost_backlog_cause_a_reload(cluster, standalone, start_migration, tmp_path):
    (tmp_path / "password").write_text("secret")
    standalone.execute("CONFIG", "SET", "repl-backlog-size", 16384, "requirepass", "secret")
    execute_all(standalone, [("SET", "other", 1), ("SELECT", 2), ("SET", "flushed", 1)])
    options = ("--database", 2, "--source-password-file", tmp_path / "password")
    migration = start_migration(cluster, [standalone.address], *options)
    migration.wait_until_following()
    execute_all(standalone, [("FLUSHALL",), ("SET", "deleted", 1)])
    with cluster.connect_to_primary() as primary, cluster.create_client() as client:
        wait_until(lambda: client.execute("EXISTS", "deleted"), "the key is copied")
        assert not client.execute("EXISTS", "flushed")
        migration.kill_import()
        execute_all(standalone, [("DEL", "deleted"), *[("SET", "kept", "x" * 10_000)] * 500])
        migration.start_import()
        migration.wait_until_following()
        assert "snapshot" in migration.read_log()
        execute_all(standalone, [("INCR", "new"), ("SELECT", 0), ("SET", "other", 1)])
        migration.cut_over()
        assert sorted(primary.execute("KEYS", "*")) == ["kept", "new"]


def test_writes_that_a_source_failover_loses_are_removed(
    cluster, standalone, start_standalone, start_migration
):
    standalone.execute("CONFIG", "SET", "repl-ping-replica-period", 3600)
    standalone.execute("SET", "kept", 1)
    replica = start_standalone()
    replica.follow_primary(standalone)
    migration = start_migration(cluster, [replica.address, standalone.address])
    migration.wait_until_following()
    # The import crashes between a write and its checkpoint, from which PSYNC would succeed.
    migration.kill_import()
    migration.start_import(crash_point="migration_writes_applied")
    migration.wait_until_following()
    replica.execute("REPLICAOF", "NO", "ONE")
    standalone.execute("SET", "lost", 1)
    assert migration.process.wait(60) == -signal.SIGKILL
    with cluster.connect_to_primary() as primary:
        assert primary.execute("EXISTS", "lost")
        standalone.execute("REPLICAOF", *replica.address.split(":"))
        replica.execute("SET", "new", 1)
        migration.start_import()
        migration.cut_over()
        assert sorted(primary.execute("KEYS", "*")) == ["kept", "new"]


def test_slot_move_on_the_source_is_followed(cluster, start_migration, tmp_path):
    with ValkeyCluster(tmp_path / "valkey", shard_count=2) as valkey, ExitStack() as cleanup:
        old, new = (cleanup.enter_context(Connection(address)) for address in valkey.addresses)
        old_id, new_id = (node.execute("CLUSTER", "MYID") for node in (old, new))
        slot = compute_slot("b")
        old.execute("MSET", "{b}1", 1, "{b}2", 2)
        migration = start_migration(cluster, valkey.addresses)
        migration.wait_until_following()
        new.execute("CLUSTER", "SETSLOT", slot, "IMPORTING", old_id)
        old.execute("CLUSTER", "SETSLOT", slot, "MIGRATING", new_id)
        old.execute("MIGRATE", *new.address.split(":"), "", 0, 30_000, "KEYS", "{b}1", "{b}2")
        assert "is moving a slot" in migration.run_command("cutover", check=False).stderr
        for node in (new, old):
            node.execute("CLUSTER", "SETSLOT", slot, "NODE", new_id)
        new.execute("INCR", "{b}2")
        migration.cut_over()
    with ClusterClient(cluster.seed_addresses) as client:
        assert client.execute("MGET", "{b}1", "{b}2") == ["1", "3"]


def test_copy_is_incomplete_until_a_slot_move_is_abandoned(cluster, start_migration, tmp_path):
    with ValkeyCluster(tmp_path / "valkey", shard_count=2) as valkey, ExitStack() as cleanup:
        old, new = (cleanup.enter_context(Connection(address)) for address in valkey.addresses)
        slot = compute_slot("b")
        old.execute("SET", "{b}1", 1)
        old.execute("CONFIG", "SET", "repl-ping-replica-period", 1)
        old.execute("CLUSTER", "SETSLOT", slot, "MIGRATING", new.execute("CLUSTER", "MYID"))
        migration = start_migration(cluster, valkey.addresses)
        migration.wait_until_following()
        wait_until(
            lambda: "1 slots have not" in migration.run_command("status").stdout, "status reports"
        )
        assert "--allow-incomplete" in migration.run_command("detach", check=False).stderr
        old.execute("CLUSTER", "SETSLOT", slot, "STABLE")
        migration.wait_for_output("a slot move has ended")
        migration.cut_over()


def test_source_shuts_down_without_waiting(cluster, standalone, start_migration):
    standalone.execute("CONFIG", "SET", "shutdown-timeout", 600)
    start_migration(cluster, [standalone.address]).wait_until_following()
    standalone.execute("SET", "key", 1)
    with pytest.raises(ConnectionError):
        standalone.execute("SHUTDOWN")


def test_transaction_that_stops_the_import_leaves_no_part(cluster, standalone, start_migration):
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    execute_all(standalone, [("MULTI",), ("SET", "a", 1), ("RENAME", "a", "b"), ("EXEC",)])
    migration.assert_import_fails('key "b" is in another slot')
    migration.run_command("detach")
    with cluster.create_client() as client:
        assert client.execute("GET", "a") is None


def test_unreproducible_write_stops_the_import(cluster, standalone, start_migration):
    migration = start_migration(cluster, [standalone.address])

    def assert_import_stops(commands, message):
        execute_all(standalone, commands)
        migration.assert_import_fails(message)

    migration.wait_until_following()
    assert_import_stops(
        [("SET", "a", 1), ("RENAME", "a", "b")], '"RENAME" of key "a": key "b" is in another slot'
    )
    result = migration.run_command("cutover", "--timeout", 1, check=False)
    assert result.returncode == 1 and "has not loaded" in result.stderr

    migration.start_import()
    migration.wait_until_following()
    assert_import_stops(
        [("RPUSH", "list", 1), ("SORT", "list", "BY", "weight:*", "STORE", "list")],
        'in different slots. (in SORT of key "list")',
    )

    migration.start_import()
    migration.wait_until_following()
    assert_import_stops([("SELECT", 1), ("SET", "c", 1)], 'key "c": it is in database 1')


def test_only_a_successful_cutover_leaves_the_source_paused(cluster, standalone, start_migration):
    standalone.execute("CONFIG", "SET", "repl-ping-replica-period", 3600)
    standalone.execute("SET", "key", 1, "PXAT", DEADLINE_MS)
    standalone.execute(*make_expiring_hash_command("expiring", DEADLINE_MS, "field", 1))
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    standalone.execute("FUNCTION", "LOAD", LIBRARY)
    # The cutover fails at its last step, after it has fenced the import.
    migration.wait_until_equal()
    migration.kill_import()
    standalone.execute("ACL", "SETUSER", "default", "-function")
    result = migration.run_command("cutover", check=False)
    assert "NOPERM" in result.stderr and "the source accepts writes again" in result.stderr
    standalone.execute("ACL", "SETUSER", "default", "+function")
    migration.start_import()
    assert standalone.execute("INCR", "key") == 2

    standalone.execute("PEXPIREAT", "key", DEADLINE_MS - 5, "LT")
    standalone.execute(*make_field_deadline_command("expiring", DEADLINE_MS - 5, ["field"], "LT"))
    migration.wait_until_equal()

    migration.kill_import()
    migration.start_import()
    migration.wait_until_following()
    migration.cut_over()
    assert is_paused(standalone)
    result = run_keelkv("import", "--follow", *migration.arguments, check=False)
    assert "needs an empty cluster" in result.stderr
    assert_target_equals_source(cluster, standalone)


def test_verify_reports_each_difference(cluster, standalone, start_migration):
    fill_server(standalone, [5], has_field_expiry=HAS_FIELD_EXPIRY)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    execute_all(standalone, [("PFADD", "sketch", *range(100)), ("PFCOUNT", "sketch")])
    migration.cut_over()
    field = standalone.execute("HKEYS", "expiring:5" if HAS_FIELD_EXPIRY else "hash:5")[0]
    changes = [
        ("DEL", "integer:6"),
        ("SET", "extra", 1),
        ("PEXPIREAT", "integer:14", DEADLINE_MS),
        ("APPEND", "string:5", "x"),
        ("LMOVE", "list:5", "list:5", "LEFT", "RIGHT"),
        ("SPOP", "set:5"),
        ("ZINCRBY", "zset:5", 0.01, "fraction"),
        ("HSET", "hash:5", field, "changed"),
        ("XACK", "stream:5", "workers", "1-0"),
        ("PFADD", "sketch", "new"),
    ]
    if HAS_FIELD_EXPIRY:
        changes.append(("HPEXPIREAT", "expiring:5", DEADLINE_MS + 9, "FIELDS", 1, field))
    with cluster.connect_to_primary() as primary:
        execute_all(primary, [*changes, ("FUNCTION", "FLUSH")])
    result = migration.run_command("verify", check=False)
    assert result.returncode == 1 and "function libraries differ" in result.stdout
    reported_keys = re.findall(r'Key "(.*)"', result.stdout)
    assert sorted(reported_keys) == sorted(change[1] for change in changes)
