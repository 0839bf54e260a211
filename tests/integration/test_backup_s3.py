"""The backup against an S3 server that fails, and whose credentials expire."""

import os
import signal

import pytest

from harness import wait_until
from harness.backup import (
    count_archived_keys,
    make_backup_arguments,
    run_backup,
    run_backup_once,
    run_tool,
    write_keys,
)
from harness.fake_s3 import make_error_reply, start_fake_s3
from harness.s3_server import S3_CREDENTIALS

FAULTS = [
    make_error_reply(400, "RequestTimeout"),
    make_error_reply(409, "OperationAborted"),
    make_error_reply(429, "TooManyRequests"),
    make_error_reply(500, "InternalError"),
    make_error_reply(503, "SlowDown"),
    "close",
    "stall",
]


@pytest.fixture
def server():
    with start_fake_s3() as running_server:
        yield running_server


@pytest.fixture
def archive(server):
    return ["--archive", "s3://backups/day=1 a+b&é~", "--s3-endpoint", server.endpoint]


@pytest.fixture
def credentials_file(tmp_path):
    return tmp_path / "credentials"


def write_credentials(path, session_token):
    """Returns the environment that selects the file."""
    settings = S3_CREDENTIALS | {"AWS_SESSION_TOKEN": session_token}
    lines = ["[default]", *(f"{name.lower()} = {value}" for name, value in settings.items())]
    path.write_text("\n".join(lines))
    return {
        "AWS_SHARED_CREDENTIALS_FILE": str(path),
        "AWS_ACCESS_KEY_ID": "",
        "AWS_PROFILE": "default",
    }


def write_snapshot(cluster, value_count, value_bytes):
    with cluster.create_client() as client:
        for index in range(value_count):
            client.execute("SET", f"value:{index}", os.urandom(value_bytes))
    cluster.run_cluster("snapshot")


def test_transient_failures_are_retried(cluster, server, archive):
    write_snapshot(cluster, 200, 100)
    for fault in FAULTS:
        server.put_faults += [None, fault]
    run_backup_once(cluster, archive)
    assert not server.put_faults
    assert count_archived_keys(archive) == 200


def test_snapshot_takes_few_objects_and_fewer_connections(cluster, server, archive):
    write_snapshot(cluster, 100, 300_000)
    run_backup_once(cluster, archive)
    parity_count = sum("/parity-" in name for name in server.objects)
    assert len(server.objects) - parity_count <= 20 and parity_count <= 3
    assert len(set(server.client_addresses)) <= 8
    assert count_archived_keys(archive) == 100


def test_expired_session_token_is_replaced(cluster, server, archive, credentials_file):
    server.session_token = "first"
    environment = write_credentials(credentials_file, "first")
    with run_backup(cluster, archive, environment=environment) as backup:
        wait_until(lambda: server.objects, "the backup writes")
        server.session_token = "second"
        wait_until(lambda: backup.read_metric("failing"), "the backup fails")
        write_keys(cluster, "key")
        write_credentials(credentials_file, "second")
        wait_until(lambda: not backup.read_metric("failing"), "the backup works again")
        archive += ["--s3-credentials-file", credentials_file]
        wait_until(lambda: count_archived_keys(archive) == 20, "the keys are archived")


def test_sighup_reloads_credentials_that_are_still_valid(
    cluster, server, archive, credentials_file
):
    environment = write_credentials(credentials_file, "first")
    with run_backup(cluster, archive, environment=environment) as backup:
        wait_until(lambda: server.objects, "the backup writes")
        write_credentials(credentials_file, "second")
        backup.process.send_signal(signal.SIGHUP)
        wait_until(lambda: "second" in server.received_tokens, "the backup uses the new token")


def test_retention_deletes_the_log_before_an_expired_snapshot(cluster, server, archive):
    write_keys(cluster, "old")
    run_tool(*make_backup_arguments(cluster, archive), "--once", "--retention", "1ms")
    first_object = min(name for name in server.objects if "shard-0/log/" in name)
    with run_backup(cluster, archive, "--retention", "1ms", "--snapshot-interval", "1ms"):
        write_keys(cluster, "new")
        cluster.run_cluster("snapshot")
        wait_until(lambda: first_object not in server.objects, "the first log object is deleted")
    assert count_archived_keys(archive) == 40


def test_ambiguous_prefix_is_refused_unless_it_has_an_archive(cluster, server):
    def select_archive(prefix):
        return ["--archive", f"s3://backups/{prefix}", "--s3-endpoint", server.endpoint]

    for prefix in ("a//b", "/a", "a/./b", "a/../b", "a/..", "./a"):
        arguments = make_backup_arguments(cluster, select_archive(prefix))
        assert "'..' segment" in run_tool(*arguments, "--once", check=False).stderr
    assert not server.objects

    write_keys(cluster, "key")
    run_backup_once(cluster, select_archive("..a/b.//"))
    server.objects = {
        name.replace("..a/b./", "a//b/"): body for name, body in server.objects.items()
    }
    assert count_archived_keys(select_archive("a//b")) == 20
