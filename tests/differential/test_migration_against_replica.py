"""After random commands on a source, a migrated KeelKV equals the source's own replica."""

import random
import signal
import time

import pytest

from differential.generator import KEY_PREFIX, CommandGenerator
from differential.templates import EXPIRY, FIELDS, GEO_ORIGIN, GEO_SHAPE
from harness import Connection, wait_until
from harness.paths import KEELKV_INSTRUMENTED
from harness.peers import HAS_FIELD_EXPIRY, NEWEST_REDIS, REFERENCE_SERVER
from harness.values import convert_pairs, read_elements

# Each history has its own hash tag. It is short, so that later writes rarely hide a difference.
HISTORY_LENGTH = 120
MAX_SHORT_LIFETIME_S = 0.04
TRIMMING = "(MAXLEN ~ <small> | MINID ~ <id>) [LIMIT <small>]"
PAIRS = "FIELDS <count> {<member> <value>}"
IDS = "IDS <count> {<id>}"

# The results of these depend on time, chance or the encoding, so only a replica can reproduce them.
COMMON_TEMPLATES = {
    "string": """
        SET <string> <integer> PX <large>
        GETEX <string> PX <large>
        MSETEX <count> {<string> <value>} [NX | XX] PX <large>
        """,
    "key": "PEXPIRE <key> <large> [NX | XX | GT | LT]",
    "hash": f"""
        HPEXPIRE <hash> <large> [NX | XX | GT | LT] {FIELDS}
        HSETEX <hash> [FNX | FXX] PX <large> {PAIRS}
        HGETEX <hash> PX <large> {FIELDS}
        """,
    "list": "SORT <list> BY <sort_pattern> [DESC] STORE <list>",
    "set": "SORT <set> [BY nosort] [ALPHA] [DESC] STORE <list>",
    "sorted_set": """
        SORT <zset> [BY nosort] [ALPHA] [DESC] [LIMIT <small> <small>] STORE <list>
        (ZUNIONSTORE | ZINTERSTORE) <zset> 4 <operand> <operand> <operand> <operand>
        """,
    "geo": f"""
        GEOSEARCHSTORE <zset> <geo> {GEO_ORIGIN} {GEO_SHAPE} [COUNT <small>] [STOREDIST]
        """,
    "stream": f"""
        XADD <stream> [NOMKSTREAM] {TRIMMING} <new_id> <member> <value>
        XTRIM <stream> {TRIMMING}
        XREADGROUP GROUP <group> <consumer> [NOACK] STREAMS <stream> >
        """,
}
REDIS_TEMPLATES = {
    "string": """
        SET <string> <value> (IFNE <value> | IFDNE 0123456789abcdef) [GET] [PX <large> | KEEPTTL]
        DELEX <string> [IFEQ <value> | IFNE <value>]
        INCREX <string> [BYINT <small>] [EX <seconds>]
        """,
    "hash": f"""
        HSETEX <hash> {PAIRS} [FNX | FXX] [{EXPIRY} | KEEPTTL]
        HGETEX <hash> {FIELDS} ({EXPIRY} | PERSIST)
        HPEXPIREAT <hash> <unix_milliseconds> {FIELDS} (NX | XX | GT | LT)
        """,
    "stream": f"""
        XADD <stream> KEEPREF {TRIMMING} <new_id> <member> <value>
        XTRIM <stream> {TRIMMING} KEEPREF
        XDELEX <stream> ([KEEPREF] {IDS} | {IDS} KEEPREF)
        XACKDEL <stream> <group> [KEEPREF] IDS 1 <id>
        XREADGROUP GROUP <group> <consumer> CLAIM 0 STREAMS <stream> >
        XADD <list> (IDMPAUTO p | IDMP p <small>) * <member> <value>
        """,
}
FAMILY_CHOICES = [
    *[[name] for name in ("hash", "list", "set", "sorted_set", "geo", "stream", "hyperloglog")],
    ["string", "bitmap", "script"],
    ["string", "key"],
    ["string", "hash", "list", "set", "sorted_set", "stream", "key"],
]


def generate_history(seed, is_redis):
    choices = random.Random(seed)
    families = choices.choice(FAMILY_CHOICES)
    tables = [COMMON_TEMPLATES, REDIS_TEMPLATES] if is_redis else [COMMON_TEMPLATES]
    templates = "\n".join(table.get(family, "") for table in tables for family in families)
    generator = CommandGenerator(seed, families, templates)
    history = []
    while len(history) < HISTORY_LENGTH:
        commands = [generator.generate_command(may_mutate=False) for _ in range(4)]
        # A transaction keeps blocking commands from waiting.
        is_transaction = choices.random() < 0.2 or any(name[0] in "Bb" for name, *_ in commands)
        history += [["MULTI"], *commands, ["EXEC"]] if is_transaction else commands
    return [[word.replace(KEY_PREFIX, f"{{{seed}}}") for word in command] for command in history]


def read_stream(server, key):
    """Omits the times of consumers, for which a replica uses its own clock."""
    stream = convert_pairs(server.execute("XINFO", "STREAM", key, "FULL", "COUNT", 0))
    names = (b"entries", b"last-generated-id", b"entries-added", b"max-deleted-entry-id")
    return [stream[name] for name in names], [
        [group[name] for name in (b"name", b"last-delivered-id", b"entries-read", b"pending")]
        + [(item[b"name"], item[b"pending"]) for item in map(convert_pairs, group[b"consumers"])]
        for group in map(convert_pairs, stream[b"groups"])
    ]


def read_value(server, key):
    match server.execute("TYPE", key):
        case b"string":
            # `keelkv migration verify` compares the registers.
            return (
                server.execute("PFCOUNT", key, key)
                if b"sketch" in key
                else server.execute("GET", key)
            )
        case b"list" | b"set" | b"zset" as type_name:
            return read_elements(server, key, type_name)
        case b"stream":
            return read_stream(server, key)
    fields = convert_pairs(server.execute("HGETALL", key))
    if not fields:
        return None
    if not HAS_FIELD_EXPIRY:
        return fields
    return fields, server.execute("HPEXPIRETIME", key, "FIELDS", len(fields), *sorted(fields))


def read_key(server, key):
    value = read_value(server, key)
    return None if value is None else (value, server.execute("PEXPIRETIME", key))


def read_dataset(server):
    return {key: state for key in server.execute("KEYS", "*") if (state := read_key(server, key))}


def run_histories(source, seeds, is_redis):
    histories = [generate_history(seed, is_redis) for seed in seeds]
    # Short deadlines pass between the parts of a history.
    for _ in range(0, HISTORY_LENGTH, 30):
        for history in histories:
            part, history[:] = history[:30], history[30:]
            while part.count(["MULTI"]) > part.count(["EXEC"]):
                part.append(history.pop(0))
            source.execute_pipeline(part)
    for key in random.Random(seeds[0]).sample(sorted(source.execute("KEYS", "{*")), 20):
        if payload := source.execute("DUMP", key):
            source.execute_pipeline([("RESTORE", key + b":restored", 10**9, payload, "REPLACE")])
    time.sleep(MAX_SHORT_LIFETIME_S)


def persist_short_lifetimes(source, seeds, _is_redis):
    """A target that expires by its own clock loses these keys if the writes arrive late."""
    for key in (f"{{{seed}}}{index}" for seed in seeds for index in range(2)):
        commands = [("SET", key, 1, "PX", int(1000 * MAX_SHORT_LIFETIME_S)), ("PERSIST", key)]
        source.execute_pipeline([("MULTI",), *commands, ("EXEC",)])
    time.sleep(MAX_SHORT_LIFETIME_S)


def wait_until_replicated(source, migration):
    def is_replicated():
        assert migration.process.poll() is None, migration.read_log()
        return source.execute("WAIT", 2, 100) == 2

    wait_until(is_replicated, "the replica and the import have every write")


def stop_import_at_resumable_checkpoint(source, migration):
    """An import reloads if it restarts from a checkpoint with unchecked hash field deadlines."""
    # The deletion of expired fields can require a further check.
    source.execute("DEBUG", "SET-ACTIVE-EXPIRE", 0)
    # Each marker is in a later batch. These batches follow the last write, finish the running
    # check, finish the check of the remaining fields, and commit the checkpoint.
    for marker in range(4):
        source.execute("SET", "marker", marker)
        wait_until_replicated(source, migration)
    migration.process.send_signal(signal.SIGSTOP)
    source.execute("DEBUG", "SET-ACTIVE-EXPIRE", 1)


@pytest.fixture
def compare_with_replica(start_cluster, start_standalone, start_migration):
    def compare(server_name, seed, history_count, run_writes=run_histories, **environment):
        is_redis = server_name == "redis"
        executable = NEWEST_REDIS if is_redis else REFERENCE_SERVER
        source, replica = start_standalone(executable), start_standalone(executable)
        source.execute("CONFIG", "SET", "stream-node-max-entries", 2, "repl-backlog-size", "200mb")
        replica.follow_primary(source)
        cluster = start_cluster(executable=KEELKV_INSTRUMENTED, environment=environment)
        seeds = range(seed * history_count, (seed + 1) * history_count)
        migration = start_migration(
            cluster, [source.address], "--database", 0, import_options=["--drop-producer-state"]
        )
        migration.wait_until_following()

        run_writes(source, seeds[0::3], is_redis)
        stop_import_at_resumable_checkpoint(source, migration)
        # These writes arrive after their short deadlines.
        run_writes(source, seeds[1::3], is_redis)
        assert migration.process.poll() is None, migration.read_log()
        assert "reloading" not in migration.read_log(), migration.read_log()
        migration.kill_import()
        migration.start_import(crash_point="migration_writes_applied")
        wait_until(
            lambda: migration.process.poll() is not None or "reloading" in migration.read_log(),
            "the import crashes",
            60,
        )
        assert migration.process.poll() == -signal.SIGKILL, migration.read_log()
        migration.start_import()
        run_writes(source, seeds[2::3], is_redis)
        wait_until_replicated(source, migration)
        expected = read_dataset(replica)
        migration.run_command("cutover", "--timeout", 60)
        # A reload would hide a difference.
        assert "snapshot" not in migration.read_log(), migration.read_log()
        with Connection(cluster.wait_for_primary()["address"], decode=False) as primary:
            actual = read_dataset(primary)
        assert len(expected) > history_count
        # A lagging replica sometimes expires by its own clock, and then differs from its primary.
        differences = [
            f"{key!r}: KeelKV has {actual.get(key)}, and the replica {expected.get(key)}"
            for key in sorted(actual | expected)
            if actual.get(key) != expected.get(key) and actual.get(key) != read_key(source, key)
        ]
        assert not differences, "\n".join(differences[:10])
        # Other keys may differ: a source does not replicate the key that a failed BITFIELD creates.
        assert "sketch" not in migration.run_command("verify", check=False).stdout

    return compare


@pytest.mark.parametrize("server_name, seed", [("valkey", 0), ("redis", 1)])
def test_migration_equals_native_replica(compare_with_replica, server_name, seed):
    compare_with_replica(server_name, seed, 300)


@pytest.mark.soak
def test_comparison_catches_expiry_on_the_target(compare_with_replica):
    with pytest.raises(AssertionError, match="KeelKV has None"):
        compare_with_replica(
            "valkey", 0, 300, persist_short_lifetimes, KEELKV_ENABLE="bug_expire_during_migration"
        )


@pytest.mark.soak
def test_random_histories_catch_bug_of_expiry_on_the_target(compare_with_replica):
    """A write of a key that has expired too early fails before the comparison, with a reload."""
    with pytest.raises(AssertionError, match=r"KeelKV has|\(in \w+ of key"):
        compare_with_replica("valkey", 0, 300, KEELKV_ENABLE="bug_expire_during_migration")


@pytest.mark.soak
@pytest.mark.parametrize("server_name", ["valkey", "redis"])
@pytest.mark.parametrize("seed", range(2, 7))
def test_many_seeds(compare_with_replica, server_name, seed):
    compare_with_replica(server_name, seed, 3000)


@pytest.mark.soak
@pytest.mark.parametrize("seed", range(1, 5))
def test_random_thresholds(compare_with_replica, seed):
    compare_with_replica("valkey", seed, 150, KEELKV_THRESHOLD_SEED=str(seed))
