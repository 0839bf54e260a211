"""`problems` is empty only in a healthy cluster, which a rolling restart waits for before the next
site.

1. Replace all three log nodes as the manual says. The control then restarts data-a1 with the
   current file.
2. Restart data-a1 with the earlier file, as on a machine that has missed the update. It cannot read
   the cluster map.
3. After 15 s, each shard must have its three copies, or `status` on data-b1 must list a problem.
"""

import time

from regression.topology.deployment import Deployment
from regression.scenario import IS_CONTROL, run_main


def main():
    with Deployment(2) as cluster:
        earlier_configuration = cluster.read_configuration()
        for site in "abc":
            cluster.add_node(f"log-{site}2")
            cluster.retire_node(f"log-{site}1")
        cluster.stop_node("data-a1")
        current_configuration = cluster.read_configuration()
        cluster.write_configuration(current_configuration if IS_CONTROL else earlier_configuration)
        cluster.start_node("data-a1")
        cluster.write_configuration(current_configuration)
        time.sleep(15)
        status = cluster.get_cluster_status(cluster.get_address("data-b1"))
        copy_counts = [
            len(shard["replicas"]) + bool(shard["primary"]) for shard in status["shards"]
        ]
        return (
            copy_counts == [3, 3] or bool(status["problems"]),
            (
                f"expected 3 copies of each shard or a problem; got {copy_counts} copies and"
                f" {len(status['problems'])} problems"
            ),
        )


run_main(main)
