"""A write that a recovered shard acknowledges survives the next election of a lost move's target.

1. Start three shards. Shards 0 and 2 share their log nodes with the system shard, and shard 1 does
   not. Stop the log nodes of site c, and reshard to two (the trigger), which moves slots from
   shard 2 to shard 1.
2. Kill every node, and wipe log-a1, log-b1 and one member of shard 1. Recover the system shard.
   Start the wiped and the stale member of shard 1, which then waits for the third.
3. Force the recovery of the other shards, and write keys. Start the third member of shard 1.
4. Repeat any recovery that was refused.
5. Expected: every key whose SET got OK after the recovery reads back.
"""

import time

from regression.log.log_faults import DATA_NODES, LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, run_main, wait_until


def main():
    with LogCluster(3, "--log-nodes", 2) as cluster:
        wiped_member, late_member, stale_member = cluster.get_member_names(1)
        cluster.write_keys("old", 60)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1", stale_member)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.run_cluster("reshard", "--shards", 2)
        cluster.run_local("kill", *DATA_NODES, late_member)
        cluster.run_local("wipe", "log-a1", "log-b1", wiped_member)
        cluster.run_local("start", *LOG_NODES, stale_member, *DATA_NODES)
        # This recovers the system shard, and asks for an empty node in place of the destroyed one.
        cluster.force_recovery(timeout_s=5)
        cluster.run_local("start", wiped_member)
        for shard in (0, 2):
            time.sleep(4)
            result = cluster.run_cluster(
                "force-recover", "--accept-data-loss", "--shard", shard, check=False
            )
            print(shard, result.returncode, result.stderr)
        keys = [f"new:{index}" for index in range(30)]
        keys = [key for key in keys if cluster.call("SET", key, "value", deadline_s=0.1) == "OK"]
        cluster.run_local("start", late_member)
        wait_until(lambda: cluster.get_shard(1).get("primary"), 60, "a primary of shard 1")
        wait_until(
            lambda: cluster.run_cluster(
                "force-recover", "--accept-data-loss", check=False
            ).returncode
            == 0,
            60,
            "the forced recovery",
        )
        cluster.wait_until_healthy()
        missing_count = cluster.count_missing_keys(keys)
        return (
            missing_count == 0,
            f"expected 0 of {len(keys)} acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
