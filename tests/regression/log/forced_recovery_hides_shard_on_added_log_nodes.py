"""A forced recovery does not silently drop a shard whose three members are intact and running.

1. Stop log-c1 (the trigger). Add three log nodes that the configuration file lists, and reshard to
   two, which puts shard 1 on them. Write keys to shard 1.
2. Kill the data nodes, wipe log-a1 and log-b1, start everything, and force the recovery.
3. Expected: no key reads as missing, or `status` reports shard 1.
"""

import time
from pathlib import Path

from regression.log.log_faults import DATA_NODES, LogCluster
from regression.scenario import IS_CONTROL, SetupError, poll_until, run_main

ADDED_NODES = ["log-a2", "log-b2", "log-c2"]


def main():
    with LogCluster(1, "--log-nodes", 2) as cluster:
        for name in ADDED_NODES:
            cluster.run_cluster("remove-node", "--name", name)
        cluster.wait_until_replicated()
        if not IS_CONTROL:
            cluster.run_local("kill", "log-c1")
        time.sleep(2)
        for name in ADDED_NODES:
            path = Path(cluster.directory) / "keelkv.toml"
            cluster.run_cluster("add-node", "--name", name, "--config", path)
        cluster.run_cluster("reshard", "--shards", 2)
        if cluster.get_member_names(1) != ADDED_NODES:
            raise SetupError(f"shard 1 is on {cluster.get_member_names(1)}")
        ranges = cluster.get_shard(1)["slots"]
        slots = {slot for first, last in ranges for slot in range(first, last + 1)}
        keys = cluster.write_keys("key", 100)
        keys = [key for key in keys if cluster.call("CLUSTER", "KEYSLOT", key) in slots]
        cluster.wait_until_replicated()
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("wipe", "log-a1", "log-b1")
        cluster.run_local("start", "a", "b", "c")
        if cluster.force_recovery(timeout_s=20) is None:
            raise SetupError("status did not ask for a forced recovery")
        poll_until(lambda: "shard 1" in str(cluster.get_problems()), 20)
        missing_count, problems = cluster.count_missing_keys(keys, 3), cluster.get_problems()
        return (
            missing_count == 0 or any("shard 1" in problem for problem in problems),
            f"expected 0 of {len(keys)} keys missing, got {missing_count!r}; problems: {problems}",
        )


run_main(main)
