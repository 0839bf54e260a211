"""One machine's stopped elapsed-time clock causes no stale read, and a crash revokes the lease."""

import pytest

from harness import Connection, ReplyError
from harness.cluster_client import NOT_EXECUTED_CODES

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
