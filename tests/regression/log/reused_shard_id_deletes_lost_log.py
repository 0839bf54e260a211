"""A returning log node keeps the log of a lost shard, also if a new shard has its ID.

1. Stop log-c1. Add three log nodes, and reshard to two, which puts shard 1 on them. Write keys.
2. Kill every node, wipe log-a1 and log-b1, start all but the added nodes, and force the recovery.
   The recovered map has neither those nodes nor shard 1.
3. Reshard to two again (the trigger), and write more keys. Start log-a2, and add it again.
4. Expected: `status` reports its log of shard 1 as unknown or as quarantined.
"""

from pathlib import Path

from regression.log.log_faults import DATA_NODES, LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until

KNOWN_ISSUE = "a log node deletes the log of a lost shard whose ID was reused"
IS_RACE_DEPENDENT = True  # Failovers can give the lost log a higher epoch, which quarantines it.
ADDED_NODES = ("log-a2", "log-b2", "log-c2")


def main():
    with LogCluster(1, "--log-nodes", 2) as cluster:

        def force_recovery():
            cluster.run_cluster("force-recover", "--accept-data-loss", "--timeout", 20, check=False)
            return cluster.get_shard().get("primary")

        def is_log_reported():
            problems = str(cluster.get_problems())
            return "quarantined" in problems or "does not know it" in problems

        config_path = Path(cluster.directory) / "keelkv.toml"
        for name in ADDED_NODES:
            cluster.run_cluster("remove-node", "--name", name)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1")
        for name in ADDED_NODES:
            cluster.run_cluster("add-node", "--name", name, "--config", config_path)
        cluster.run_cluster("reshard", "--shards", 2)
        cluster.write_keys("old", 10)
        cluster.run_local("kill", *DATA_NODES, *ADDED_NODES)
        cluster.run_local("wipe", "log-a1", "log-b1")
        cluster.run_local("start", *LOG_NODES, *DATA_NODES)
        wait_until(force_recovery, 90, "the forced recovery")
        if not IS_CONTROL:
            cluster.run_cluster("reshard", "--shards", 2, "--timeout", 30, check=False)
        cluster.write_keys("new", 200)
        cluster.run_local("start", "log-a2")
        cluster.run_cluster("add-node", "--name", "log-a2", "--config", config_path)
        return (
            bool(poll_until(is_log_reported, 8)),
            f"expected a report of the lost log, got the problems {cluster.get_problems()} and the"
            f" files {sorted(path.name for path in cluster.get_log_directory('log-a2').iterdir())}",
        )


run_main(main)
