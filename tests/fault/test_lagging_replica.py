"""A replica catches up although its records keep pausing the feed."""

import time

from harness import wait_until
from harness.thresholds import make_threshold_options

WRITE_COUNT = 3000


def test_pause_of_the_feed_costs_no_round_trip(start_cluster):
    """One round trip for each write would take twice the timeout of the final wait."""
    settings = {
        "log.lease_duration": "2s",
        "server.write_timeout": "30s",
        "snapshots.min_log_size": "100GiB",
    }
    # With this seed, a replica applies each of the writes on another thread.
    cluster = start_cluster(site_delay_ms=20, settings=settings, **make_threshold_options(3))
    replica = cluster.wait_until_replicated()["shards"][0]["replicas"][0]["node"]
    cluster.kill_nodes(cluster.get_site(replica))
    with cluster.connect_to_primary() as connection:
        for index in range(WRITE_COUNT):
            connection.send_command(
                "MSET", *(word for key in range(40) for word in (f"{{t}}{key}", index))
            )
            time.sleep(0.001)  # Each write then gets its own entry.
        assert all(connection.read_reply() == "OK" for _ in range(WRITE_COUNT))
    cluster.start_nodes(replica)
    wait_until(lambda: len(cluster.get_shard()["replicas"]) == 2, "the replica has caught up")
