"""Tests `keelkv backup` and `keelkv restore` against running clusters."""

import math
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime
from threading import Event

import pytest

from harness import ReplyError, run_keelkv, wait_until
from harness.backup import (
    count_keys,
    delete_parity,
    format_time,
    make_backup_arguments,
    read_restorable_range,
    restore_archive,
    run_backup,
    run_tool,
    wait_until_archived,
    write_keys,
)
from harness.fake_s3 import start_fake_s3
from harness.peers import HAS_CURRENT_PEERS
from harness.s3_server import S3_CREDENTIALS, start_s3_server

LIBRARY = "#!lua name=game\nredis.register_function('answer', function() return 42 end)"
# In 2100.
DEADLINE_MS = 4_102_444_800_000
WRITER_COUNT = 4


@contextmanager
def record_writes(cluster):
    """Writes new keys continuously. Yields a list of (key, send time, acknowledgement time).

    A write whose node was killed before it answered has an infinite acknowledgement time.
    """
    writes = []
    stop = Event()

    def write_until_stopped(writer):
        with cluster.create_client() as client:
            while not stop.is_set():
                key = f"writer{writer}:{time.monotonic_ns()}"
                send_time = time.time()
                try:
                    client.execute("SET", key, key)
                    writes.append((key, send_time, time.time()))
                except (ConnectionError, ReplyError) as error:
                    if isinstance(error, ReplyError) and not str(error).startswith("UNCERTAIN"):
                        raise
                    writes.append((key, send_time, math.inf))

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        futures = [executor.submit(write_until_stopped, index) for index in range(WRITER_COUNT)]
        try:
            yield writes
        finally:
            stop.set()
    for future in futures:
        future.result()


def count_acknowledged_writes(writes):
    return sum(math.isfinite(acknowledgement_time) for _, _, acknowledgement_time in writes)


def list_unanswered_keys(writes):
    return [key for key, _, acknowledgement_time in writes if math.isinf(acknowledgement_time)]


def wait_for_writes(writes):
    count = count_acknowledged_writes(writes)
    wait_until(
        lambda: count_acknowledged_writes(writes) > count + 100, "further writes are acknowledged"
    )


def check_restored_writes(target, writes, unix_seconds):
    # The archive's times are whole milliseconds.
    cut = datetime.fromisoformat(format_time(unix_seconds)).timestamp()
    with target.create_client() as client:
        for key, send_time, acknowledgement_time in writes:
            if acknowledgement_time <= cut:
                assert client.execute("GET", key) == key
            elif send_time >= cut:
                assert client.execute("GET", key) is None


@pytest.fixture
def directory_archive(tmp_path):
    return ["--archive", tmp_path / "archive"]


@pytest.fixture
def s3_archive(tmp_path):
    archive = ["--archive", "s3://backups/game 1"]
    if HAS_CURRENT_PEERS:
        with start_s3_server(tmp_path / "s3") as options:
            yield [*archive, *options]
    else:
        with start_fake_s3() as server:
            yield [*archive, "--s3-endpoint", server.endpoint]


@pytest.mark.parametrize("archive_fixture", ["directory_archive", "s3_archive"])
def test_restore_to_just_before_flushall(start_cluster, request, archive_fixture):
    archive = request.getfixturevalue(archive_fixture)
    source = start_cluster(shard_count=2)
    with source.create_client() as client:
        client.execute("HSET", "inventory", "sword", 1)
        client.execute("ZADD", "ranking", 7, "ann")
        client.execute("SET", "session", "token", "PXAT", DEADLINE_MS)
    with source.connect_to_primary() as connection:
        connection.execute("FUNCTION", "LOAD", LIBRARY)
    # The backup begins after the start of the log was trimmed.
    source.run_cluster("snapshot")
    with run_backup(source, archive), record_writes(source) as writes:
        wait_until_archived(archive)
        source.run_cluster("snapshot")
        wait_for_writes(writes)
        restore_time = time.time()
        wait_for_writes(writes)
        for shard_id in range(2):
            with source.connect_to_primary(shard_id) as connection:
                connection.execute("FLUSHALL")
        wait_until_archived(archive)
    assert not list_unanswered_keys(writes)

    target = start_cluster(shard_count=3)
    restore_archive(archive, target, restore_time, "--parallel", 2)
    check_restored_writes(target, writes, restore_time)
    with target.create_client() as client:
        assert client.execute("HGET", "inventory", "sword") == "1"
        assert client.execute("ZSCORE", "ranking", "ann") == "7"
        assert client.execute("PEXPIRETIME", "session") == DEADLINE_MS
        assert client.execute("FCALL", "answer", 0, key="any") == 42


def test_s3_store_reports_wrong_credentials(s3_archive):
    wrong_credentials = S3_CREDENTIALS | {"AWS_SECRET_ACCESS_KEY": "wrong"}
    result = run_keelkv("backup", "status", *s3_archive, environment=wrong_credentials, check=False)
    assert "SignatureDoesNotMatch" in result.stderr


def test_backup_follows_resharding_and_a_lost_site(start_cluster, directory_archive):
    source = start_cluster()
    with run_backup(source, directory_archive), record_writes(source) as writes:
        wait_until_archived(directory_archive)
        start_time = time.time()
        source.run_cluster("reshard", "--shards", 2)
        resharding_time = (start_time + time.time()) / 2
        assert not list_unanswered_keys(writes)
        source.kill_nodes("c")
        wait_for_writes(writes)
        end_time = time.time()
        wait_until_archived(directory_archive)
    assert all(node["pid"] or node["site"] == "c" for node in source.get_status()["nodes"])

    target = start_cluster()
    for restore_time in (resharding_time, end_time):
        restore_archive(directory_archive, target, restore_time, "--replace")
        check_restored_writes(target, writes, restore_time)


def test_unreachable_archive_raises_an_alert_and_blocks_nothing(cluster, tmp_path):
    blocking_file = tmp_path / "mount"
    blocking_file.touch()
    archive = ["--archive", blocking_file / "archive"]
    with run_backup(cluster, archive) as backup:
        wait_until(lambda: backup.read_metric("failing"), "the backup fails")
        write_keys(cluster, "during")
        cluster.run_cluster("snapshot")
        blocking_file.unlink()
        wait_until_archived(archive)
        wait_until(lambda: not backup.read_metric("failing"), "it works again")
    assert "has 20 keys" in run_tool("restore", *archive, "--check").stdout


def test_retention_deletes_what_only_older_times_need(cluster, directory_archive):
    with run_backup(cluster, directory_archive, "--snapshot-interval", "1ms", "--retention", "1ms"):
        write_keys(cluster, "old")
        wait_until_archived(directory_archive)
        old_time = time.time()
        first_object = min(directory_archive[1].glob("shard-0/log/*"))
        write_keys(cluster, "new")
        cluster.run_cluster("snapshot")
        wait_until(lambda: not first_object.exists(), "the first log object is deleted")
    assert read_restorable_range(directory_archive)["earliest"] > old_time
    assert "has 40 keys" in run_tool("restore", *directory_archive, "--check").stdout
    assert "expired" in restore_archive(directory_archive, cluster, old_time, check=False).stderr


def test_unusable_requests_are_refused_and_change_nothing(start_cluster, directory_archive):
    source, target = start_cluster(), start_cluster()
    assert "catalog" in restore_archive(directory_archive, target, check=False).stderr
    write_keys(source, "key")
    run_tool(*make_backup_arguments(source, directory_archive), "--once")

    other_backup = run_tool(*make_backup_arguments(target, directory_archive), check=False)
    assert "the archive is of cluster" in other_backup.stderr
    assert (
        "only until"
        in restore_archive(directory_archive, target, time.time() + 60, check=False).stderr
    )
    assert "no shard" in restore_archive(directory_archive, target, 1, check=False).stderr
    assert restore_archive(directory_archive, source, check=False).returncode == 1

    log_object = min(directory_archive[1].glob("shard-0/log/*"))
    original = log_object.read_bytes()
    log_object.write_bytes(original[:-1])
    delete_parity(directory_archive[1])
    assert "checksum mismatch" in restore_archive(directory_archive, target, check=False).stderr
    assert count_keys(target) == 0

    log_object.write_bytes(original)
    restore_archive(directory_archive, target)
    assert count_keys(target) == 20
