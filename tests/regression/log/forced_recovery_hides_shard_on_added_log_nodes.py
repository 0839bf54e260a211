"""A forced recovery does not silently drop a shard whose three members are intact and running.

1. Stop log-c1 (the trigger). Add three log nodes that the configuration file lists, and reshard to
   two, which puts shard 1 on them. Write keys to shard 1.
2. Kill the data nodes, wipe log-a1 and log-b1, start everything, and force the recovery.
3. Expected: no key reads as missing, and the command and `status` name shard 1. Once the operator
   has given it up, shard 0 recovers, and the keys of shard 1 are quarantined.
"""

import time
from pathlib import Path

from regression.log.log_faults import DATA_NODES, LogCluster
from regression.scenario import IS_CONTROL, ErrorReply, SetupError, poll_until, run_main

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
        if (result := cluster.force_recovery(timeout_s=20)) is None:
            raise SetupError("status did not ask for a forced recovery")
        missing_count = cluster.count_missing_keys(keys, 3)
        if not isinstance(missing_count, ErrorReply):
            return (
                missing_count == 0,
                f"expected 0 of {len(keys)} keys missing, got {missing_count}",
            )
        if "shard 1" not in result.stderr or "shard 1" not in str(cluster.get_problems()):
            return False, f"expected the command and status to name shard 1: {result.stderr}"
        cluster.run_cluster("force-recover", "--accept-data-loss", "--shard", 1)
        cluster.force_recovery()
        cluster.write_keys("new", 20)
        cluster.run_cluster("add-node", "--name", "log-a2", "--config", path)
        poll_until(lambda: "quarantined" in str(cluster.get_problems()), 30)
        lost_keys = set(keys) - cluster.export_quarantined_keys("log-a2")
        return not lost_keys, f"expected 0 keys missing from the quarantine, got {len(lost_keys)}"


run_main(main)
