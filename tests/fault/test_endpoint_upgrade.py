"""Tests the upgrade from release 0.5.0 with the clients of its routers and endpoints."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from harness import (
    ENDPOINT_KINDS,
    KEELKV,
    SITES,
    Connection,
    ReplyError,
    backup,
    run_keelkv,
    wait_until,
)
from harness.paths import RELEASED_KEELKV

pytestmark = pytest.mark.prefers_memory

PREVIOUS_KEELKV = RELEASED_KEELKV["0.5.0"]
SETTINGS = {"server.write_timeout": "20s"}
FAILING_INCREMENT = "redis.call('INCR', KEYS[1]) return redis.error_reply('OOM of the script')"
client_ids = itertools.count()


class CheckedClient:
    """It is the only writer of its keys, so each reply has one right value."""

    def __init__(self, address):
        self.pipeline_count = 0
        self._address = address
        self._tags = [f"{{client{next(client_ids)}}}" for _ in range(8)]

    def run(self, stop_event):
        with Connection(self._address, timeout_s=120) as connection:
            while not stop_event.wait(0.01):
                steps = [step for tag in self._tags for step in self._make_steps(tag)]
                steps += [(("GET", tag), str(3 * self.pipeline_count + 3)) for tag in self._tags]
                replies = connection.execute_pipeline([command for command, _ in steps])
                replies = [getattr(reply, "message", reply) for reply in replies]
                assert replies == [expected for _, expected in steps]
                self.pipeline_count += 1

    def _make_steps(self, tag):
        count = 3 * self.pipeline_count
        element = str(count).rjust(1000)
        return [
            (("INCR", tag), count + 1),
            (("MULTI",), "OK"),
            (("INCR", tag), "QUEUED"),
            (("RPUSH", f"{tag}:queue", element), "QUEUED"),
            (("EXEC",), [count + 2, 1]),
            (("EVAL", FAILING_INCREMENT, 1, tag), "OOM of the script"),
            (("LPOP", f"{tag}:queue"), element),
        ]


@contextlib.contextmanager
def run_clients(addresses):
    """Yields a function that waits until each client has completed another pipeline."""
    clients = [CheckedClient(address) for address in addresses]
    stop_event = Event()

    def wait_for_progress():
        for client, future in zip(clients, futures):
            count = client.pipeline_count
            wait_until(
                lambda: future.result() if future.done() else client.pipeline_count > count,
                "the client completes a pipeline",
            )

    with ThreadPoolExecutor(len(clients)) as pool:
        futures = [pool.submit(client.run, stop_event) for client in clients]
        try:
            wait_for_progress()
            yield wait_for_progress
            wait_for_progress()
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def restart_site(cluster, site, executable, is_crash=False):
    """The clients of the other sites' endpoints must not notice."""
    other_sites = [other for other in SITES if other != site]
    endpoints = [cluster.get_endpoints(*pair)[0] for pair in zip(ENDPOINT_KINDS, other_sites)]
    cluster.executable = executable
    with run_clients(endpoints) as wait_for_progress:
        for name in (f"log-{site}1", f"data-{site}1"):
            cluster.kill_nodes(name) if is_crash else cluster.terminate_node(name)
            cluster.start_nodes(name)
            cluster.wait_until_healthy()
            wait_for_progress()


@pytest.mark.parametrize("kind", ENDPOINT_KINDS)
def test_rolling_upgrade_with_a_rollback_fails_no_request(start_cluster, kind):
    cluster = start_cluster(
        shard_count=3,
        executable=PREVIOUS_KEELKV,
        settings=SETTINGS,
        up_arguments=["--routers", kind],
    )
    cluster.kill_nodes("router-c")
    cluster.executable = KEELKV
    cluster.start_nodes("router-c")
    with run_clients(cluster.get_entry_addresses("router")):
        restart_site(cluster, "a", KEELKV)
        # Slots move between the primaries of both releases, in both directions.
        for shard_count in (4, 3):
            cluster.run_cluster("reshard", "--shards", shard_count)
        restart_site(cluster, "b", KEELKV, is_crash=True)
        restart_site(cluster, "c", KEELKV)
        cluster.run_cluster("snapshot")
        restart_site(cluster, "a", PREVIOUS_KEELKV, is_crash=True)
        restart_site(cluster, "a", KEELKV)
        assert cluster.get_status()["cluster"]["version"] == 4
        cluster.run_cluster("finalize-upgrade", "--without-backup")
        assert cluster.get_status()["cluster"]["version"] == 5
        restart_site(cluster, "b", KEELKV, is_crash=True)


@pytest.mark.parametrize("kind", ENDPOINT_KINDS)
def test_requests_span_shards_only_after_finalization(start_cluster, kind):
    cluster = start_cluster(shard_count=3, executable=PREVIOUS_KEELKV, settings=SETTINGS)
    cluster.stop_cluster()
    cluster.executable = KEELKV
    cluster.start_cluster()
    keys = [cluster.find_key_in_shard(shard_id) for shard_id in range(3)]
    first, second, _ = keys
    undeclared_write = ("EVAL", "return redis.call('INCR', ARGV[1])", 1, first, second)
    pipelines = [
        [("MSET", first, 1, second, 1)],
        [("MGET", first, second)],
        [("WATCH", first, second)],
        [("UNWATCH",), ("BLPOP", f"{{{first}}}:queue", f"{{{second}}}:queue", 0.01)],
        [("IDEMPOTENT", f"{{{first}}}:token", "INCR", second)],
        [("MULTI",), ("INCR", first), ("INCR", second), ("EXEC",)],
    ]
    with cluster.connect_to_endpoint(kind) as connection:
        for pipeline in pipelines:
            assert "CROSSSLOT" in connection.execute_pipeline(pipeline)[-1].message
        assert "non local key" in connection.execute_pipeline([undeclared_write])[0].message
        assert connection.execute_pipeline([("GET", key) for key in keys * 4]) == [None] * 12

        cluster.run_cluster("finalize-upgrade", "--without-backup")

        # Each node learns the version by itself.
        def is_executed(pipeline):
            return not isinstance(connection.execute_pipeline(pipeline)[-1], ReplyError)

        for pipeline in [*pipelines, [undeclared_write]]:
            wait_until(lambda: is_executed(pipeline), f"{pipeline} is executed")
        assert connection.execute("MGET", first, second) == ["2", "4"]


def test_previous_release_refuses_the_archive_after_finalization(start_cluster, tmp_path):
    cluster = start_cluster(executable=PREVIOUS_KEELKV)
    cluster.stop_cluster()
    cluster.executable = KEELKV
    cluster.start_cluster()
    archive = ["--archive", tmp_path / "archive"]
    backup.write_keys(cluster, "before")
    backup.run_backup_once(cluster, archive)
    check = run_keelkv("restore", *archive, "--check", executable=PREVIOUS_KEELKV)
    assert "has 20 keys" in check.stdout

    cluster.run_cluster("finalize-upgrade", "--without-backup")
    backup.run_backup_once(cluster, archive)
    arguments = ["restore", *archive, "--replace", "--address", cluster.address]
    restore = run_keelkv(*arguments, executable=PREVIOUS_KEELKV, check=False)
    assert "has format version 3" in restore.stderr
    assert backup.count_archived_keys(archive) == backup.count_keys(cluster) == 20


@pytest.mark.parametrize("selection", [[], ["--hash-tag", "player"]], ids=["whole", "repair"])
def test_restore_keeps_a_token_that_the_previous_release_left_without_a_deadline(
    start_cluster, tmp_path, selection
):
    cluster = start_cluster(executable=PREVIOUS_KEELKV, settings=SETTINGS)
    block = [
        ("MULTI",),
        ("IDEMPOTENT", "{player}payout"),
        ("INCRBY", "{player}gold", 50),
        ("ZUNIONSTORE", "{player}board", 1, "board"),
        ("EXEC",),
    ]
    archive = ["--archive", tmp_path / "archive"]
    with cluster.connect_to_endpoint("standalone") as connection:
        for first in range(0, 100_000, 1000):
            members = range(first, first + 1000)
            connection.execute(
                "ZADD", "board", *(word for rank in members for word in (rank, rank))
            )
        assert connection.execute_pipeline(block)[-1] == ["OK", 50, 100_000]
    backup.run_backup_once(cluster, archive)

    target = start_cluster(settings=SETTINGS)
    if selection:
        latest_time = backup.format_time(backup.read_restorable_range(archive)["latest"])
        selection = [*selection, "--time", latest_time, "--replace"]
    run_keelkv("restore", *archive, *selection, "--address", target.address)
    with target.connect_to_endpoint("standalone") as connection:
        assert connection.execute_pipeline(block)[-1] == ["DUPLICATE", 50, 100_000]
