"""One DEL of thousands of keys succeeds during a snapshot.

1. With `max_memory` 224 MiB, store 8,000 values of 16,000 bytes under one hash tag.
2. Kill the replicas, so that the primary takes the snapshots.
3. Start a snapshot that the log nodes write at 1 MiB/s, except in the control.
4. One DEL must remove all keys.
"""

import random

from regression.support.cluster_helpers import SmallCluster
from regression.scenario import IS_CONTROL, Connection, run_main, wait_until
from regression.store.store_helpers import store_with_retries

KNOWN_ISSUE = "A DEL is charged for the copies that a snapshot makes of its keys"
IS_RACE_DEPENDENT = True
KEYS = [f"{{tag}}{index}" for index in range(8000)]
SETTINGS = (
    *("data_nodes.max_memory=224MiB", "log.lease_duration=5s", "server.write_timeout=30s"),
    *("snapshots.min_log_size=1GiB", "snapshots.max_write_size_per_second=1MiB"),
)


def main():
    with SmallCluster(1, *SETTINGS) as cluster:
        primary = cluster.get_primary()
        client = Connection(primary["address"], 60)
        store_with_retries(client, [("SET", key, random.randbytes(16_000)) for key in KEYS])
        for node in cluster.get_nodes(role="data"):
            if node["name"] != primary["node"]:
                cluster.run_local("kill", node["name"])

        def start_snapshot():
            cluster.run_cluster("snapshot", "--timeout", 1, check=False)
            return cluster.get_shard()["is_taking_snapshot"]

        if not IS_CONTROL:
            wait_until(start_snapshot, 60, "a snapshot")
        reply = client.call("DEL", *KEYS)
    return reply == len(KEYS), f"expected DEL to remove {len(KEYS)} keys, got {reply!r}"


run_main(main)
