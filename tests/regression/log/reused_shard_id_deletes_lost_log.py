"""A returning log node keeps the log of a lost shard, also if a shard was added meanwhile.

1. Stop log-c1. Add three log nodes, and reshard to two, which puts shard 1 on them. Write keys.
2. Kill every node, wipe log-a1 and log-b1, start all but the added nodes, and force the recovery.
   The recovered map has neither those nodes nor shard 1.
3. Reshard to two again (the trigger), and write more keys. Start two lost nodes, and add them.
4. Expected: `status` reports the log of shard 1 as unknown. Once the operator has abandoned it, its
   keys are in quarantine.
"""

from pathlib import Path

from regression.log.log_faults import DATA_NODES, LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until

ADDED_NODES = ("log-a2", "log-b2", "log-c2")


def main():
    with LogCluster(1, "--log-nodes", 2) as cluster:

        def force_recovery():
            cluster.run_cluster("force-recover", "--accept-data-loss", "--timeout", 20, check=False)
            return cluster.get_shard().get("primary")

        def has_problem(text):
            return any(text in problem for problem in cluster.get_problems())

        config_path = Path(cluster.directory) / "keelkv.toml"
        for name in ADDED_NODES:
            cluster.run_cluster("remove-node", "--name", name)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1")
        for name in ADDED_NODES:
            cluster.run_cluster("add-node", "--name", name, "--config", config_path)
        cluster.run_cluster("reshard", "--shards", 2)
        ranges = cluster.get_shard(1)["slots"]
        slots = {slot for first, last in ranges for slot in range(first, last + 1)}
        keys = cluster.write_keys("old", 20)
        keys = {key for key in keys if cluster.call("CLUSTER", "KEYSLOT", key) in slots}
        cluster.run_local("kill", *DATA_NODES, *ADDED_NODES)
        cluster.run_local("wipe", "log-a1", "log-b1")
        cluster.run_local("start", *LOG_NODES, *DATA_NODES)
        wait_until(force_recovery, 90, "the forced recovery")
        if not IS_CONTROL:
            cluster.run_cluster("reshard", "--shards", 2)
        cluster.write_keys("new", 200)
        for name in ADDED_NODES[:2]:
            cluster.run_local("start", name)
            cluster.run_cluster("add-node", "--name", name, "--config", config_path)
        if not poll_until(lambda: has_problem("does not know it"), 30):
            return False, f"expected a report of the lost log, got {cluster.get_problems()}"
        cluster.run_cluster("force-recover", "--accept-data-loss", "--shard", 1)
        poll_until(lambda: has_problem("log-a2, log-b2: keeps quarantined"), 30)
        for name in ADDED_NODES[:2]:
            keys -= cluster.export_quarantined_keys(name)
            config_path.with_name("quarantine.jsonl").unlink(missing_ok=True)
        return not keys, f"expected 0 keys missing from the quarantine, got {len(keys)}"


run_main(main)
