"""One machine's stopped elapsed-time clock causes no stale read, and a crash revokes the lease."""

import threading
import time
import uuid
from contextlib import contextmanager, suppress

import pytest

from harness import Connection, ReplyError
from harness.cluster_client import NOT_EXECUTED_CODES, ClusterClient

pytestmark = pytest.mark.prefers_memory

# Starting the commands that inject a fault can take longer than the default lease.
LEASE = {"log.lease_duration": "2s"}


def read_from_replaced_primary(start_cluster, settings, is_paused):
    """Returns the reply of a primary that was replaced while its clocks stood still."""
    cluster = start_cluster(settings=LEASE | settings, has_clock_shim=True)
    node = cluster.wait_until_replicated()["shards"][0]["primary"]["node"]
    clocks = cluster.get_clocks(node)
    with cluster.connect_to_primary() as old_connection:
        old_connection.execute("SET", "key", "old")
        clocks.elapsed.stop()
        clocks.wall.stop()
        assert old_connection.execute("GET", "key") == "old"
        if is_paused:
            cluster.pause_nodes(node)
        cluster.isolate_site(cluster.get_site(node))
        with Connection(cluster.wait_for_primary(other_than=node)["address"]) as connection:
            connection.execute("SET", "key", "new")
        old_connection.send_command("GET", "key")
        if is_paused:
            cluster.resume_nodes(node)
        with Connection(old_connection.address) as connection:
            assert connection.execute("PING") == "PONG"  # The worker has also executed the GET.
        clocks.elapsed.resume()
        clocks.wall.resume()
        return old_connection.read_reply()


@pytest.mark.parametrize(
    "settings, is_paused",
    [({}, True), ({}, False), ({"log.read_mode": "quorum"}, False)],
    ids=["suspended", "running", "quorum"],
)
def test_primary_with_stopped_clock_refuses_read(start_cluster, settings, is_paused):
    reply = read_from_replaced_primary(start_cluster, settings, is_paused)
    assert isinstance(reply, ReplyError) and reply.code in NOT_EXECUTED_CODES, reply


def test_lease_read_with_stopped_clock_is_stale(start_cluster):
    assert read_from_replaced_primary(start_cluster, {"log.read_mode": "lease"}, True) == "old"


def test_crashed_primary_is_replaced_before_its_lease_expires(start_cluster):
    cluster = start_cluster(settings={"log.lease_duration": "600s"})
    node = cluster.wait_until_replicated()["shards"][0]["primary"]["node"]
    with cluster.connect_to_primary() as connection:
        connection.execute("SET", "key", "value")
    cluster.kill_nodes(node)
    with Connection(cluster.wait_for_primary(other_than=node)["address"]) as connection:
        assert connection.execute("GET", "key") == "value"


@contextmanager
def write_steadily(address):
    """Sends writes to `address` until the block ends. They make a primary renew its lease."""
    is_finished = threading.Event()

    def send_writes():
        with Connection(address) as connection, suppress(OSError):
            while not is_finished.wait(0.002):
                connection.send_command("INCR", "counter")
                connection.read_reply()

    writer = threading.Thread(target=send_writes, daemon=True)
    writer.start()
    try:
        yield
    finally:
        is_finished.set()


@pytest.mark.parametrize(
    "clock_names, settings",
    [(["elapsed"], {}), (["elapsed", "wall"], {}), (["elapsed"], {"log.lease_duration": "4s"})],
    ids=["elapsed", "both", "long lease"],
)
def test_deadlines_hold_when_a_running_primarys_clock_stops(start_cluster, clock_names, settings):
    cluster = start_cluster(settings=settings, has_clock_shim=True)
    primary = cluster.wait_until_replicated()["shards"][0]["primary"]
    min_deadlines_ms = {}
    with Connection(primary["address"]) as connection, write_steadily(primary["address"]):
        lock_deadline_ms = time.time_ns() // 1_000_000 + 1500
        connection.execute("SET", "lock", 1, "PXAT", lock_deadline_ms)
        for name in clock_names:
            getattr(cluster.get_clocks(primary["node"]), name).stop()
        while (now_ms := time.time_ns() // 1_000_000) < lock_deadline_ms + 500:
            connection.send_command("SET", now_ms, 1, "EX", 100)
            connection.send_command("GET", "lock")
            if connection.read_reply() == "OK":
                min_deadlines_ms[now_ms] = now_ms + 100_000 - 3
            assert connection.read_reply() != "1" or now_ms <= lock_deadline_ms
            time.sleep(0.01)
        successor = cluster.wait_for_primary(other_than=primary["node"])
    with ClusterClient([successor["address"]]) as client:
        assert client.execute("GET", "lock") is None
        for key, min_deadline_ms in min_deadlines_ms.items():
            assert client.execute("PEXPIRETIME", key) >= min_deadline_ms


def test_container_with_its_own_boot_id_trusts_no_clock_of_its_site(start_cluster):
    cluster = start_cluster(settings=LEASE, has_clock_shim=True)
    names = [node["name"] for node in cluster.get_status()["nodes"]]
    cluster.kill_nodes(*names)
    # With a relay, each node counts as a machine of its own.
    (path,) = cluster.directory.glob("*.toml")
    path.write_text(
        path.read_text()
        .replace("relay_address", "# relay_address")
        .replace("machine = ", "# machine = ")
    )
    for name in names:
        cluster.get_clocks(name).replace_boot_id(str(uuid.uuid4()))
    cluster.start_nodes(*names)
    node = cluster.wait_until_replicated()["shards"][0]["primary"]["node"]
    with cluster.connect_to_primary() as connection:
        connection.execute("SET", "key", "old")
        assert connection.execute("GET", "key") == "old"
        containers = [node, node.replace("data", "log")]
        # The suspended host cannot tell whether the other sites have elected another primary.
        cluster.pause_nodes(*(set(names) - set(containers)))
        for name in containers:
            cluster.get_clocks(name).elapsed.stop()
        connection.send_command("GET", "key")
        time.sleep(0.2)
        cluster.get_clocks(node).elapsed.resume()
        reply = connection.read_reply()
        assert isinstance(reply, ReplyError) and reply.code in NOT_EXECUTED_CODES, reply
