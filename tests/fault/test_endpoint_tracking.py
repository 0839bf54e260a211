"""A cache behind an endpoint ends equal to the server, whatever happens to the shards."""

from contextlib import ExitStack

import pytest

from harness import Connection, ReplyError, wait_until
from harness.tracking import ALL_KEYS, TrackingClient

KEYS = [f"key{index}" for index in range(12)]


def increment_keys(writer, keys):
    """An increment that fails in an outage is repeated, because only the final values matter."""
    for key in keys:
        wait_until(lambda: isinstance(writer.execute_pipeline([("INCR", key)])[0], int), "a write")


def test_cache_follows_failovers_and_slot_moves(start_cluster):
    cluster = start_cluster(shard_count=3, up_arguments=["--data-nodes", 2])
    address = cluster.get_endpoints("cluster", "a")[0]
    with TrackingClient(address) as client, cluster.connect_to_endpoint("cluster", "a") as writer:

        def is_cache_current():
            client.execute("PING")
            values = writer.execute_pipeline([("GET", key) for key in KEYS])
            return all(client.cache.get(key, value) == value for key, value in zip(KEYS, values))

        def fill_cache():
            for key in KEYS:
                reply = client.execute_pipeline([("GET", key)])[0]
                if not isinstance(reply, ReplyError):
                    client.cache[key] = reply

        for change_cluster in [
            lambda: None,
            lambda: cluster.run_cluster("failover", "--shard", 0),
            lambda: cluster.kill_nodes("data-b1"),
            lambda: cluster.start_nodes("data-b1"),
            lambda: cluster.isolate_site("c"),
            lambda: (cluster.heal_network(), cluster.wait_until_healthy()),
            lambda: cluster.run_cluster("reshard", "--shards", 4),
            lambda: cluster.run_cluster("reshard", "--shards", 2),
        ]:
            fill_cache()
            change_cluster()
            # The second round reads after any invalidation of all keys.
            for _ in range(2):
                increment_keys(writer, KEYS)
                wait_until(is_cache_current, "the cache has no stale value")
                fill_cache()


@pytest.mark.parametrize("options", [[], ["BCAST"]])
def test_noloop_hides_only_the_own_writes(shared_cluster, options):
    address = shared_cluster.get_endpoints("cluster", "b")[0]
    own_keys = [f"own{index}" for index in range(12)]

    def collect_invalidations():
        with ExitStack() as cleanup:
            # One of these shares the tracking client's worker, and so its origin.
            writers = [cleanup.enter_context(Connection(address)) for _ in range(2)]
            client = cleanup.enter_context(TrackingClient(address, "NOLOOP", *options))
            client.execute_pipeline([("GET", key) for key in own_keys + KEYS])
            client.execute_pipeline([("INCR", key) for key in own_keys])
            for index, key in enumerate(KEYS):
                writers[index % 2].execute("INCR", key)
            wait_until(
                lambda: client.execute("PING")
                and (ALL_KEYS in client.invalidations or set(KEYS) <= set(client.invalidations)),
                "the other clients' writes are reported",
            )
            # A starved machine can have a failover.
            return None if ALL_KEYS in client.invalidations else set(client.invalidations)

    assert wait_until(collect_invalidations, "a run without a failover") == set(KEYS)


def test_redirection_reaches_every_worker(shared_cluster):
    address = shared_cluster.get_endpoints("standalone", "c")[0]
    with ExitStack() as cleanup:
        receivers = [cleanup.enter_context(Connection(address)) for _ in range(3)]
        client, writer = (cleanup.enter_context(Connection(address)) for _ in range(2))
        for receiver in receivers:
            receiver_id = receiver.execute("CLIENT", "ID")
            receiver.execute("SUBSCRIBE", "__redis__:invalidate")
            client.execute("CLIENT", "TRACKING", "ON", "REDIRECT", receiver_id)
            assert client.execute("CLIENT", "GETREDIR") == receiver_id
            client.execute("GET", "redirected")
            writer.execute("INCR", "redirected")
            assert receiver.read_reply()[2] in (["redirected"], ALL_KEYS)
