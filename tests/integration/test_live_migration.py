"""Migrates a running Valkey with `keelkv import --follow` and `keelkv migration`."""

import re
import shutil
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager

import pytest

from harness import (
    KEELKV,
    BenchProcess,
    ClusterClient,
    Connection,
    ValkeyCluster,
    compute_slot,
    find_tool,
    run_bench,
    run_keelkv,
    wait_until,
)
from harness.recording_proxy import RecordingProxy
from test_import_export import (
    DEADLINE_MS,
    LIBRARY,
    assert_same_data,
    fill_server,
    make_stream_commands,
    read_dataset,
    start_server,
)

pytestmark = pytest.mark.usefixtures("require_conda_tools")


class Migration:
    """Runs the import in the background, and the other commands with the same addresses."""

    def __init__(self, directory, cluster, source_addresses, *options):
        self._directory = directory
        self.arguments = ["--address", ",".join(cluster.seed_addresses)]
        self.arguments += ["--source", ",".join(source_addresses), *map(str, options)]
        self.start_import()

    def start_import(self):
        command = [KEELKV, "import", "--follow", "--spool-directory", self._directory]
        with open(self._directory / "import.log", "w") as log:
            self.process = subprocess.Popen([*command, *self.arguments], stdout=log, stderr=log)

    def kill_import(self):
        self.process.kill()
        self.process.wait()
        print(self.read_log())

    def read_log(self):
        return (self._directory / "import.log").read_text()

    def wait_for_output(self, pattern):
        def has_output():
            assert self.process.poll() is None, self.read_log()
            return re.search(pattern, self.read_log())

        wait_until(has_output, f"the import prints {pattern}")

    def wait_until_following(self):
        self.wait_for_output(r"Following (\d+) of \1 shards")

    def wait_for_writes(self):
        self.wait_for_output(r"Following (\d+) of \1 shards.* [1-9]\d* writes applied")

    def wait_until_equal(self):
        wait_until(lambda: self.run_command("verify", check=False).returncode == 0, "verify passes")

    def run_command(self, name, *options, check=True):
        return run_keelkv("migration", name, *self.arguments, *options, check=check)

    def cut_over(self):
        print(self.run_command("cutover", "--timeout", 60).stdout)
        assert self.process.wait(60) == 0
        assert "keys are equal" in self.run_command("verify").stdout


@pytest.fixture
def start_migration(tmp_path):
    with ExitStack() as cleanup:

        def start(*arguments):
            migration = Migration(tmp_path, *arguments)
            cleanup.callback(migration.kill_import)
            return migration

        yield start


@pytest.fixture
def standalone(tmp_path):
    with start_server(find_tool("valkey-server"), tmp_path / "source") as source:
        source.execute("CONFIG", "SET", "repl-diskless-sync-delay", 0)
        yield source


def execute_all(connection, commands):
    replies = connection.execute_pipeline(commands)
    assert not [reply for reply in replies if isinstance(reply, Exception)]


def remove_seen_times(value):
    """Replication does not carry them: a replica of Valkey uses its own clock too."""
    if not isinstance(value, (list, tuple)):
        return value
    return [
        remove_seen_times(item) for name, item in zip([None, *value], value) if name != b"seen-time"
    ]


def read_replicated_data(server):
    return {key: remove_seen_times(value) for key, value in read_dataset(server).items()}


def assert_target_equals_source(cluster, source):
    with Connection(cluster.wait_for_primary()["address"], decode=False) as primary:
        assert_same_data(read_replicated_data(primary), read_replicated_data(source))


@contextmanager
def increment_counters(address):
    """Sends writes whose loss or repetition stays visible, some too large for a script."""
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
    fill_server(standalone, [5, 30_000], has_field_expiry=True)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    standalone.execute("FUNCTION", "FLUSH")
    fill_server(standalone, [6, 3000], has_field_expiry=True)
    execute_all(
        standalone,
        [
            ("MULTI",),
            ("MSET", "a", 1, "b", 2, "c", 3),
            ("MSETEX", 2, "d", 4, "e", 5, "NX", "EX", 5000),
            ("INCRBYFLOAT", "d", 0.1),
            ("DEL", "a", "b"),
            ("EXEC",),
            ("EVAL", "redis.call('SPOP', 'set:6'); redis.call('EXPIRE', 'c', 5000)", 0),
            ("RESTORE", "{x}1", 5_000_000, standalone.execute("DUMP", "expiring:5")),
            ("RENAME", "{x}1", "expiring{x}2"),
            ("COPY", "expiring{x}2", "expiring{x}3"),
            ("HSETEX", "expiring:new", "EX", 5000, "FIELDS", 1, "pxat", 1),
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


def test_field_deadlines_of_a_large_hash_fit_the_script_timeout(
    cluster, standalone, start_migration
):
    def write_fields(key, indexes, deadline_ms):
        pairs = [item for index in indexes for item in (f"field {index}", index)]
        standalone.execute("HSETEX", key, "PXAT", deadline_ms, "FIELDS", len(indexes), *pairs)

    key = b"expiring \0{large}"
    for first_index in range(0, 200_000, 1000):
        write_fields(key, range(first_index, first_index + 1000), DEADLINE_MS + first_index)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    # These fields have only their own index entries, because the load did not include their hash.
    write_fields("expiring{large}new", range(1000), DEADLINE_MS)
    standalone.execute("HSET", "expiring{large}new", "a", 1, "fields", 2, "c", 3)
    standalone.execute("HPEXPIREAT", "expiring{large}new", DEADLINE_MS, "FIELDS", 2, "a", "fields")
    standalone.execute("HGETEX", "expiring{large}new", "PXAT", DEADLINE_MS, "FIELDS", 1, "c")
    # These deadlines are near enough to be restored during the pause.
    near_deadline_ms = int(time.time() * 1000) + 85_000
    write_fields(key, range(5000), near_deadline_ms)
    write_fields("expiring{large}new", range(900, 1100), near_deadline_ms)
    with cluster.connect_to_primary() as primary:
        primary.execute("CONFIG", "SET", "script-timeout", 100)
    migration.cut_over()
    assert_target_equals_source(cluster, standalone)


def test_redis_is_migrated(cluster, start_migration, tmp_path):
    # Debian's redis-tools has the server under another name, which selects its mode.
    executable = shutil.copy("/usr/bin/redis-check-rdb", tmp_path / "redis-server")
    with start_server(executable, tmp_path / "source") as source:
        source.execute("CONFIG", "SET", "repl-diskless-sync-delay", 0)
        migration = start_migration(cluster, [source.address])
        migration.wait_until_following()
        fill_server(source, [5, 300], has_field_expiry=False)
        source.execute("SETEX", "session", 5000, "value")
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
            ("HSETEX", "expiring", "PXAT", deadline_ms, "FIELDS", 1, "field", 1),
            *[("SET", key, 1, "PXAT", deadline_ms) for key in ("expired", "extended", "persisted")],
        ],
    )
    with cluster.connect_to_primary() as primary:
        wait_until(lambda: primary.execute("EXISTS", "persisted"), "the keys are copied")
    migration.kill_import()
    assert standalone.execute("PEXPIREAT", "extended", DEADLINE_MS, "GT") == 1
    assert standalone.execute("HPEXPIREAT", "expiring", DEADLINE_MS, "FIELDS", 1, "field") == [1]
    execute_all(standalone, [("INCR", "expired"), ("PERSIST", "persisted")])
    wait_until(lambda: not standalone.execute("EXISTS", "expired"), "the deadline has passed")
    # This deadline is near enough to be restored during the pause.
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
    with cluster.connect_to_primary() as primary:
        wait_until(lambda: primary.execute("EXISTS", "deleted"), "the key is copied")
        assert not primary.execute("EXISTS", "flushed")
        migration.kill_import()
        execute_all(standalone, [("DEL", "deleted"), *[("SET", "kept", "x" * 10_000)] * 500])
        migration.start_import()
        migration.wait_until_following()
        assert "snapshot" in migration.read_log()
        execute_all(standalone, [("INCR", "new"), ("SELECT", 0), ("SET", "other", 1)])
        migration.cut_over()
        assert sorted(primary.execute("KEYS", "*")) == ["kept", "new"]


def test_writes_that_a_source_failover_loses_are_removed(
    cluster, standalone, start_migration, tmp_path
):
    with start_server(find_tool("valkey-server"), tmp_path / "replica") as replica:
        replica.execute("CONFIG", "SET", "repl-diskless-sync-delay", 0)
        replica.execute("REPLICAOF", *standalone.address.split(":"))
        migration = start_migration(cluster, [replica.address, standalone.address])
        migration.wait_until_following()
        with cluster.connect_to_primary() as primary:
            (checkpoint_key,) = primary.execute("KEYS", "*:checkpoint")
            checkpoint = primary.execute("GET", checkpoint_key)
            standalone.execute("SET", "kept", 1)
            wait_until(lambda: replica.execute_pipeline([("EXISTS", "kept")]) == [1], "replicated")
            replica.execute("REPLICAOF", "NO", "ONE")
            standalone.execute("SET", "lost", 1)
            wait_until(lambda: primary.execute("EXISTS", "lost"), "the key is copied")
            # This is the state after a crash between a write and its checkpoint.
            migration.kill_import()
            primary.execute("SET", checkpoint_key, checkpoint)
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


def test_unreproducible_write_stops_the_import(cluster, standalone, start_migration):
    migration = start_migration(cluster, [standalone.address])

    def assert_import_stops(commands, message):
        execute_all(standalone, commands)
        assert migration.process.wait(60) == 1
        assert message in migration.read_log()

    migration.wait_until_following()
    assert_import_stops(
        [("SET", "a", 1), ("RENAME", "a", "b")], '"RENAME" of key "a": key "b" is in another slot'
    )
    result = migration.run_command("cutover", "--timeout", 1, check=False)
    assert result.returncode == 1 and "has not loaded" in result.stderr

    migration.start_import()
    migration.wait_until_following()
    with cluster.connect_to_primary() as primary:
        primary.execute("SET", "b", "text")
    assert_import_stops([("INCR", "b")], "INCR of key b: ERR value is not an integer")

    migration.start_import()
    migration.wait_until_following()
    assert_import_stops([("SELECT", 1), ("SET", "c", 1)], 'key "c": it is in database 1')


def test_only_a_successful_cutover_leaves_the_source_paused(cluster, standalone, start_migration):
    standalone.execute("CONFIG", "SET", "repl-ping-replica-period", 3600)
    standalone.execute("SET", "key", 1, "PXAT", DEADLINE_MS)
    standalone.execute("HSETEX", "expiring", "PXAT", DEADLINE_MS, "FIELDS", 1, "field", 1)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    with cluster.connect_to_primary() as primary:
        markers = {compute_slot(key): key for key in primary.execute("KEYS", "*:marker")}
        primary.execute("DEL", markers[100])
        result = migration.run_command("cutover", check=False)
        assert result.returncode == 1 and "the source accepts writes again" in result.stderr
        assert primary.execute("PEXPIRETIME", markers[compute_slot("key")]) == DEADLINE_MS - 1
    assert standalone.execute("INCR", "key") == 2

    # These conditions compare with deadlines that the failed cutover has restored.
    standalone.execute("PEXPIREAT", "key", DEADLINE_MS - 5, "LT")
    standalone.execute("HPEXPIREAT", "expiring", DEADLINE_MS - 5, "LT", "FIELDS", 1, "field")
    migration.wait_until_equal()

    migration.kill_import()
    migration.start_import()
    migration.wait_until_following()
    migration.cut_over()
    assert b"paused_actions:write" in standalone.execute("INFO", "clients")
    result = run_keelkv("import", "--follow", *migration.arguments, check=False)
    assert "needs an empty cluster" in result.stderr
    assert_target_equals_source(cluster, standalone)


def test_verify_reports_each_difference(cluster, standalone, start_migration):
    fill_server(standalone, [5], has_field_expiry=True)
    migration = start_migration(cluster, [standalone.address])
    migration.wait_until_following()
    execute_all(standalone, [("PFADD", "sketch", *range(100)), ("PFCOUNT", "sketch")])
    migration.cut_over()
    field = standalone.execute("HKEYS", "expiring:5")[0]
    changes = [
        ("DEL", "integer:6"),
        ("SET", "extra", 1),
        ("PEXPIREAT", "integer:14", DEADLINE_MS),
        ("APPEND", "string:5", "x"),
        ("LMOVE", "list:5", "list:5", "LEFT", "RIGHT"),
        ("SPOP", "set:5"),
        ("ZINCRBY", "zset:5", 0.01, "fraction"),
        ("HSET", "hash:5", field, "changed"),
        ("HPEXPIREAT", "expiring:5", DEADLINE_MS + 9, "FIELDS", 1, field),
        ("XACK", "stream:5", "workers", "1-0"),
        ("PFADD", "sketch", "new"),
    ]
    with cluster.connect_to_primary() as primary:
        execute_all(primary, [*changes, ("FUNCTION", "FLUSH")])
    result = migration.run_command("verify", check=False)
    assert result.returncode == 1 and "function libraries differ" in result.stdout
    reported_keys = re.findall(r'Key "(.*)"', result.stdout)
    assert sorted(reported_keys) == sorted(change[1] for change in changes)
