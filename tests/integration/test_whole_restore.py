"""Tests `keelkv restore` without a selection of keys: its lock, and the users and settings."""

import hashlib
import tarfile
import time

import pytest

from harness import REPOSITORY_ROOT, Connection, ReplyError, wait_until
from harness.backup import count_keys, delete_parity, run_backup_once, run_tool, write_keys
from released_formats import dataset
from test_import_export import LIBRARY
from test_key_repair import execute_all, make_payment, record_time, repair_keys
from test_killed_transfers import HoldingProxy

SCRIPT = "return 1"
LATER_SCRIPT = "return 2"
GAME_RULES = ("on", ">game-secret", "~game:*", "+get", "+set")


@pytest.fixture
def archive(tmp_path):
    return ["--archive", tmp_path / "archive"]


def execute_on_primary(cluster, *commands):
    with cluster.connect_to_primary() as primary:
        return primary.execute_pipeline(list(commands))


def list_error_codes(cluster, *commands):
    replies = execute_on_primary(cluster, *commands)
    return [reply.code if isinstance(reply, ReplyError) else None for reply in replies]


def kill_restore(cluster, archive, held_bytes, *options):
    """Kills a restore while its first request with `held_bytes` is in flight."""
    with HoldingProxy(cluster.wait_for_primary()["address"], held_bytes) as proxy:
        with proxy.start_tool("restore", *archive, *options) as process:
            process.kill()


def abort_restore(cluster, check=True):
    return run_tool("restore", "--abort", "--address", cluster.address, check=check)


def test_replace_deletes_later_keys_tokens_functions_and_scripts(start_cluster, archive):
    cluster = start_cluster(shard_count=2)
    shard_ids = (0, 1)
    payment = make_payment("{p}a", "{p}:gold")
    # The key of this token is gone, so its slot has no key.
    deletion = ("IDEMPOTENT", "{q}a", "DEL", "{q}:old")
    execute_all(cluster, ("SET", "{p}:gold", 1000), ("SET", "{q}:old", 1))
    for shard_id in shard_ids:
        with cluster.connect_to_primary(shard_id) as primary:
            primary.execute("SCRIPT", "LOAD", SCRIPT)
    restore_time = record_time()
    execute_all(cluster, payment, deletion)
    write_keys(cluster, "later")
    for shard_id in shard_ids:
        with cluster.connect_to_primary(shard_id) as primary:
            primary.execute("SCRIPT", "LOAD", LATER_SCRIPT)
            primary.execute("FUNCTION", "LOAD", LIBRARY)
    run_backup_once(cluster, archive)

    repair_keys(archive, cluster, restore_time)
    assert count_keys(cluster) == 2
    shas = [hashlib.sha1(script.encode()).hexdigest() for script in (SCRIPT, LATER_SCRIPT)]
    for shard_id in shard_ids:
        with cluster.connect_to_primary(shard_id) as primary:
            assert primary.execute("SCRIPT", "EXISTS", *shas) == [1, 0]
            assert primary.execute("FUNCTION", "LIST") == []
    with cluster.create_client() as client:
        assert [client.execute(*payment), client.execute(*deletion)] == [1100, 1]
    assert count_keys(cluster) == 1


@pytest.mark.parametrize("is_archived", [False, True])
@pytest.mark.parametrize("held_bytes", [b"BEGIN", b"RESET", b"ABSTTL", b"KEEP"])
def test_write_with_a_token_during_a_restore_applies_once(
    cluster, archive, held_bytes, is_archived
):
    payments = [make_payment("{p}a", "{p}:gold"), make_payment("{p}b", "{p}:created")]
    execute_all(cluster, ("SET", "{p}:gold", 1000), *(payments if is_archived else []))
    restore_time = record_time()
    execute_on_primary(cluster, ("FLUSHALL",), ("FLUSHTOKENS",))
    run_backup_once(cluster, archive)
    with HoldingProxy(cluster.wait_for_primary()["address"], held_bytes) as proxy:
        with proxy.start_tool("restore", *archive, "--time", restore_time, "--replace") as process:
            codes = list_error_codes(cluster, *payments)
            proxy.deliver_request()
    assert process.returncode == 0
    assert codes == [None if held_bytes == b"BEGIN" else "MIGRATING"] * 2
    replies = execute_on_primary(cluster, *payments, ("MGET", "{p}:gold", "{p}:created"))
    assert replies == [1100, 100, ["1100", "100"]]


def test_killed_restore_refuses_clients_across_a_failover_until_it_is_repeated(
    start_cluster, archive
):
    source, target = start_cluster(), start_cluster()
    payment = make_payment("{p}a", "{p}:gold")
    execute_all(source, ("SET", "{p}:gold", 1000), payment)
    run_backup_once(source, archive)
    kill_restore(target, archive, b"ABSTTL")
    old_node = target.wait_for_primary()["node"]
    target.kill_nodes(old_node)
    target.start_nodes(old_node)

    def reports_only_the_lock():
        problems = target.get_status()["problems"]
        return len(problems) == 1 and "restore --abort" in problems[0]["message"]

    wait_until(reports_only_the_lock, "the lock is the only problem")
    requests = [payment, ("SET", "key", 1), ("FLUSHTOKENS",), ("GET", "{p}:gold")]
    assert list_error_codes(target, *requests) == ["MIGRATING"] * 3 + ["LOADING"]
    refusal = run_tool("migration", "abort", "--address", target.address, check=False)
    assert refusal.returncode == 1 and "keelkv restore --abort" in refusal.stderr

    run_tool("restore", *archive, "--address", target.address)
    assert execute_on_primary(target, payment, ("GET", "{p}:gold")) == [1100, "1100"]


@pytest.mark.parametrize(
    "held_bytes, expected_values",
    [(b"ACQUIRE", ["new", "new"]), (b"ABSTTL", [None, None]), (b"KEEP", ["old", None])],
    ids=["locking", "loading", "unlocking"],
)
def test_abort_keeps_only_complete_contents(cluster, archive, held_bytes, expected_values):
    execute_all(cluster, ("SET", "{p}:a", "old"))
    restore_time = record_time()
    execute_all(cluster, ("MSET", "{p}:a", "new", "{p}:b", "new"))
    run_backup_once(cluster, archive)
    kill_restore(cluster, archive, held_bytes, "--time", restore_time, "--replace")
    assert list_error_codes(cluster, ("SET", "key", 1)) == ["MIGRATING"]
    abort_restore(cluster)
    replies = execute_on_primary(cluster, ("MGET", "{p}:a", "{p}:b"), ("SET", "key", 1))
    assert replies == [expected_values, "OK"]
    assert "no restore is in progress" in abort_restore(cluster, check=False).stderr


def test_reads_are_served_before_any_slot_accepts_writes(cluster, archive):
    """redis-py resends a whole pipeline after LOADING, including the writes that have succeeded."""
    execute_all(cluster, ("SET", "key", "archived"))
    run_backup_once(cluster, archive)
    kill_restore(cluster, archive, b"KEEP", "--replace")
    read_reply, write_reply = execute_on_primary(cluster, ("GET", "key"), ("SET", "key", 1))
    assert (read_reply, write_reply.code) == ("archived", "MIGRATING")


def test_later_restore_fences_a_running_one(cluster, archive):
    execute_all(cluster, ("SET", "key", "early"))
    early_time = record_time()
    execute_all(cluster, ("SET", "key", "late"))
    late_time = record_time()
    run_backup_once(cluster, archive)
    with HoldingProxy(cluster.wait_for_primary()["address"], b"ABSTTL") as proxy:
        with proxy.start_tool("restore", *archive, "--time", early_time, "--replace") as process:
            repair_keys(archive, cluster, late_time)
            proxy.deliver_request()
    assert process.returncode == 1
    assert execute_on_primary(cluster, ("GET", "key"), ("SET", "key", 1)) == ["late", "OK"]


def test_damage_in_the_last_shard_deletes_nothing(start_cluster, archive):
    cluster = start_cluster(shard_count=2)
    write_keys(cluster, "old")
    run_backup_once(cluster, archive)
    write_keys(cluster, "new")
    restore_time = record_time()
    run_backup_once(cluster, archive)
    delete_parity(archive[1])
    path = min(archive[1].glob("shard-1/log/*"))
    path.write_bytes(path.read_bytes()[:-1])
    assert repair_keys(archive, cluster, restore_time, check=False).returncode == 1
    write_keys(cluster, "later")
    assert count_keys(cluster) == 60


def test_new_cluster_gets_the_users_and_settings_of_the_time(start_cluster, archive):
    source, target = start_cluster(), start_cluster(shard_count=2)
    reads = [("ACL", "LIST"), ("CONFIG", "GET", "timeout", "script-timeout", "hz")]
    with source.connect_to_primary() as primary:
        primary.execute("SET", "game:1", 1)
        primary.execute("ACL", "SETUSER", "admin", "on", ">admin-secret", "~*", "&*", "+@all")
        primary.execute("ACL", "SETUSER", "game", *GAME_RULES)
        primary.execute("AUTH", "admin", "admin-secret")
        primary.execute("ACL", "SETUSER", "default", "-@all", "+ping", "+keelkv|status")
        primary.execute("CONFIG", "SET", "timeout", 77)
        expected_replies = primary.execute_pipeline(reads)
        restore_time = record_time()
        primary.execute("ACL", "DELUSER", "game")
        primary.execute("ACL", "SETUSER", "later", "on", "nopass", "+@all")
        primary.execute("CONFIG", "SET", "timeout", 88, "hz", 20)
    run_backup_once(source, archive)
    execute_on_primary(target, ("ACL", "SETUSER", "other"), ("CONFIG", "SET", "script-timeout", 9))
    address = target.wait_for_primary()["address"]

    output = repair_keys(archive, target, restore_time).stdout
    assert 'Creating user "game": on #... ~game:*' in output and 'Deleting user "other"' in output
    with Connection(address) as primary:
        with pytest.raises(ReplyError, match="NOPERM"):
            primary.execute("DBSIZE")
        primary.execute("AUTH", "admin", "admin-secret")
        assert primary.execute_pipeline(reads) == expected_replies
        assert primary.execute("FLUSHALL") == "OK"


def test_missing_right_is_noticed_before_the_deletion(cluster, archive, tmp_path):
    restore_time = record_time()
    run_backup_once(cluster, archive)
    (tmp_path / "password").write_text("tool-secret")
    credentials = ("--user", "tool", "--password-file", tmp_path / "password")
    for rule in ("-@scripting", "-restore", "-acl|setuser", "resetkeys ~{*", "-migration|end"):
        rules = ("reset", "on", ">tool-secret", "~*", "+@all", *rule.split())
        execute_on_primary(cluster, ("ACL", "SETUSER", "tool", *rules), ("SET", "key", 1))
        options = (*credentials, *(["--keep-users"] if rule == "-migration|end" else []))
        refusal = repair_keys(archive, cluster, restore_time, *options, check=False)
        assert refusal.returncode == 1 and "NOPERM" in refusal.stderr
        assert execute_on_primary(cluster, ("INCR", "key")) == [2]


def test_begin_is_refused_after_later_migrations_have_ended(cluster):
    for migration_id in (1, 2, 3):
        commands = (("BEGIN", "key", migration_id, "RESTORE"), ("END", "key", migration_id, "KEEP"))
        assert list_error_codes(cluster, *(("MIGRATION", *c) for c in commands)) == [None, None]
    begins = [("MIGRATION", "BEGIN", "key", migration_id, "RESTORE") for migration_id in (1, 2, 3)]
    assert list_error_codes(cluster, *begins, ("SET", "key", 1)) == [*["FENCED"] * 3, None]


def test_time_between_an_idle_primary_and_its_successor_is_restored(cluster, archive):
    execute_on_primary(cluster, ("SET", "key", 1))
    restore_time = record_time()
    cluster.terminate_node(cluster.wait_for_primary()["node"])
    execute_all(cluster, ("SET", "later", 1))
    run_backup_once(cluster, archive)
    assert "has 1 keys" in run_tool("restore", *archive, "--check", "--time", restore_time).stdout


def test_user_of_the_tool_stays_and_no_user_loses_its_password(cluster, archive, tmp_path):
    execute_on_primary(cluster, ("ACL", "SETUSER", "game", "on", "nopass", "+get"))
    restore_time = record_time()
    run_backup_once(cluster, archive)
    *_, users = execute_on_primary(
        cluster,
        ("ACL", "SETUSER", "game", ">game-secret"),
        ("ACL", "SETUSER", "tool", "on", ">tool-secret", "~*", "+@all"),
        ("SET", "key", 1),
        ("ACL", "LIST"),
    )
    (tmp_path / "password").write_text("tool-secret")
    credentials = ("--user", "tool", "--password-file", tmp_path / "password")
    refusal = repair_keys(archive, cluster, restore_time, *credentials, check=False)
    assert refusal.returncode == 1 and '"game" needs no password' in refusal.stderr
    assert count_keys(cluster) == 1

    repair_keys(archive, cluster, restore_time, *credentials, "--keep-users")
    assert execute_on_primary(cluster, ("ACL", "LIST"), ("DBSIZE",)) == [users, 0]
    execute_on_primary(cluster, ("ACL", "DELUSER", "game"))
    assert 'Keeping user "tool"' in repair_keys(archive, cluster, restore_time, *credentials).stdout
    assert execute_on_primary(cluster, ("ACL", "USERS")) == [["default", "game", "tool"]]


def extract_released_archive(release, directory):
    with tarfile.open(
        REPOSITORY_ROOT / "tests" / "released_formats" / f"{release}.tar.xz"
    ) as files:
        files.extractall(directory)
    return ["--archive", directory / "archive"]


@pytest.mark.parametrize("release", ["0.1.0", "0.3.0"])
def test_released_archive_has_its_tokens_and_says_that_it_lacks_users(cluster, tmp_path, release):
    archive = extract_released_archive(release, tmp_path / "release")
    output = run_tool("restore", *archive, "--address", cluster.address).stderr
    assert "lacks the ACL users and CONFIG values" in output
    if time.time() - (archive[1] / "catalog").stat().st_mtime < dataset.TOKEN_LIFETIME_S - 3600:
        dataset.check_tokens(cluster)


# Each time is about a second before the end of the window of the archive's log objects.
@pytest.mark.parametrize(
    ("release", "restore_time"),
    [("0.1.0", "2027-01-08T00:21:51.400Z"), ("0.3.0", "2027-01-09T05:31:45.121Z")],
)
def test_timestamps_of_old_releases_are_trusted_only_on_request(tmp_path, release, restore_time):
    archive = extract_released_archive(release, tmp_path)
    arguments = ["restore", *archive, "--check", "--time", restore_time]
    refusal = run_tool(*arguments, check=False)
    assert refusal.returncode == 1 and "--allow-later-writes" in refusal.stderr
    assert "The archive has" in run_tool(*arguments, "--allow-later-writes").stdout
