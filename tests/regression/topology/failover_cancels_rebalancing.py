"""The controller rebalances when a node is added, and `failover` only moves primaries.

1. With 12 shards, define data-a2 and run `add-node`. It "receives its share of the shards once it
   runs".
2. Run `failover --shard 0`. The control leaves this out.
3. Start data-a2. It must receive copies within 30 s.
"""

from regression.topology.deployment import Deployment
from regression.scenario import IS_CONTROL, poll_until, run_main


def main():
    with Deployment(12) as cluster:
        cluster.define_node("data-a2")
        cluster.run_command("add-node", "--config", cluster.configuration_path, "--name", "data-a2")
        if not IS_CONTROL:
            cluster.run_command("failover", "--shard", 0)
        cluster.start_node("data-a2")

        def count_copies():
            return next(
                node["shard_count"]
                for node in cluster.get_cluster_status()["nodes"]
                if node["name"] == "data-a2"
            )

        poll_until(lambda: count_copies() >= 5, 30)
        status, copy_count = cluster.get_cluster_status(), count_copies()
        return (
            copy_count >= 5,
            (
                f"expected 6 of 12 copies on data-a2, got {copy_count}; is_rebalancing is "
                f"{status['cluster']['is_rebalancing']}, with {len(status['problems'])} problems"
            ),
        )


run_main(main)
