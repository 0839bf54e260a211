"""`rebalance` evens out primaries, and a command waits until its change is complete.

1. With 6 shards, restart data-a1, which hands its 2 primaries over. Wait until `status` has no
   problem.
   The control then also waits for `spread_primaries_after` (10 s).
2. Run `cluster rebalance`. One second after it has succeeded, each data node must have 2 primaries.
"""

import time

from regression.topology.deployment import Deployment
from regression.scenario import IS_CONTROL, run_main


def main():
    with Deployment(6) as cluster:
        cluster.restart_node("data-a1")
        if IS_CONTROL:
            time.sleep(12)
        output = cluster.run_command("rebalance", "--timeout", 60)[1]
        time.sleep(1)
        counts = [
            node["primary_count"]
            for node in cluster.get_cluster_status()["nodes"]
            if node["role"] == "data"
        ]
        return (
            counts == [2, 2, 2],
            f"expected primary counts [2, 2, 2] after {output.splitlines()[-1]!r}, got {counts}",
        )


run_main(main)
