"""Pub/Sub, keyspace events and MONITOR on an endpoint cover every shard, node and worker."""

from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from harness import ENDPOINT_KINDS, Connection, LocalCluster, compute_slot
from harness.client_sites import find_gateway
from harness.paths import find_memory_directory

SHARD_COUNT = 2


@pytest.fixture(scope="module")
def wide_cluster():
    """Returns a cluster in which each data node lacks a copy of some shard."""
    with (
        TemporaryDirectory(prefix="pytest-cluster-", dir=find_memory_directory()) as parent,
        LocalCluster(
            Path(parent, "wide"), SHARD_COUNT, up_arguments=["--data-nodes", 2]
        ) as cluster,
    ):
        cluster.wait_until_healthy()
        yield cluster


@pytest.fixture
def open_connection():
    with ExitStack() as cleanup:
        yield lambda address: cleanup.enter_context(Connection(address))


@pytest.fixture(params=ENDPOINT_KINDS)
def subscribers(request, wide_cluster, open_connection):
    """Returns connections to both workers of both nodes of one site."""
    addresses = wide_cluster.get_endpoints(request.param, "b")
    return [open_connection(address) for address in addresses for _ in range(2)]


def list_shard_keys(cluster, prefix):
    return [cluster.find_key_in_shard(shard_id, prefix) for shard_id in range(SHARD_COUNT)]


def test_messages_reach_every_worker_and_are_counted(wide_cluster, subscribers, open_connection):
    channel = f"news:{subscribers[0].address}"
    for subscriber in subscribers:
        assert subscriber.execute("SUBSCRIBE", channel) == ["subscribe", channel, 1]
        assert subscriber.execute("PSUBSCRIBE", channel + "*") == ["psubscribe", channel + "*", 2]
    assert open_connection(subscribers[0].address).execute("PUBLISH", channel, "near") == 4
    for subscriber in subscribers:
        assert subscriber.read_reply() == ["message", channel, "near"]
        assert subscriber.read_reply() == ["pmessage", channel + "*", channel, "near"]
    open_connection(wide_cluster.address).execute("PUBLISH", channel, "direct")
    for subscriber in subscribers:
        assert subscriber.read_reply() == ["message", channel, "direct"]


def test_shard_channels_reach_nodes_without_the_shard(wide_cluster, subscribers, open_connection):
    channels = list_shard_keys(wide_cluster, "room")
    for subscriber in subscribers:
        for channel in channels:
            assert subscriber.execute("SSUBSCRIBE", channel)[:2] == ["ssubscribe", channel]
    for shard_id, channel in enumerate(channels):
        for address in (
            wide_cluster.wait_for_primary(shard_id)["address"],
            find_gateway(wide_cluster, "c", compute_slot(channel)),
            wide_cluster.get_endpoints("cluster", "a")[0],
        ):
            open_connection(address).execute("SPUBLISH", channel, address)
            for subscriber in subscribers:
                assert subscriber.read_reply() == ["smessage", channel, address]


def test_each_keyspace_event_arrives_once(wide_cluster, subscribers, open_connection):
    for address in wide_cluster.seed_addresses:
        open_connection(address).execute("CONFIG", "SET", "notify-keyspace-events", "E$x")
    keys = list_shard_keys(wide_cluster, f"event:{subscribers[0].address}:")
    for subscriber in subscribers:
        subscriber.execute("PSUBSCRIBE", "__keyevent@0__:*")
    writer = open_connection(subscribers[0].address)
    for key in keys:
        writer.execute("SET", key, 1, "PX", 1)
    for subscriber in subscribers:
        events = Counter(tuple(subscriber.read_reply()[2:]) for _ in range(2 * len(keys)))
        assert events == Counter(
            (f"__keyevent@0__:{event}", key) for key in keys for event in ("set", "expired")
        )
    wide_cluster.run_cluster("failover", "--shard", 0)
    for key in keys:
        writer.execute("SET", key, 2)
        for subscriber in subscribers:
            assert subscriber.read_reply()[2:] == ["__keyevent@0__:set", key]


def test_monitor_shows_the_commands_of_every_primary(wide_cluster, subscribers, open_connection):
    monitor = subscribers[0]
    assert monitor.execute("MONITOR") == "OK"
    writer = open_connection(monitor.address)

    def read_write_line():
        return next(line for line in iter(monitor.read_reply, None) if '"SET"' in line)

    with wide_cluster.create_client() as direct_client:
        for key in list_shard_keys(wide_cluster, "monitored"):
            writer.execute("SET", key, "endpoint")
            assert read_write_line().endswith(f'"SET" "{key}" "endpoint"')
            direct_client.execute("SET", key, "direct")
            assert read_write_line().endswith(f'"SET" "{key}" "direct"')
