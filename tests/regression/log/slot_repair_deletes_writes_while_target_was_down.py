"""A write that a recovered shard acknowledges survives the return of a lost move's target.

1. Start three shards. Shards 0 and 2 share their log nodes with the system shard, and shard 1 does
   not. Stop log-c1, and reshard to two (the trigger), which moves slots from shard 2 to shard 1.
2. Kill every node, wipe log-a1 and log-b1, and start all but the log nodes of shard 1.
3. Force the recovery of the other shards, and write keys. Start the log nodes of shard 1.
4. Repeat any recovery that was refused.
5. Expected: every key whose SET got OK after the recovery reads back.
"""

import time

from regression.log.log_faults import DATA_NODES, LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, SetupError, run_main, wait_until


def main():
    with LogCluster(3, "--log-nodes", 2) as cluster:
        target_members = cluster.get_member_names(1)
        cluster.write_keys("old", 60)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1")
        time.sleep(2)
        if not IS_CONTROL:
            cluster.run_cluster("reshard", "--shards", 2)
        cluster.run_local("kill", *DATA_NODES, *target_members)
        cluster.run_local("wipe", "log-a1", "log-b1")
        cluster.run_local("start", *LOG_NODES, *DATA_NODES)
        if cluster.force_recovery(timeout_s=5) is None:
            raise SetupError("status did not ask for a forced recovery")
        for shard_id in (0, 2):
            cluster.run_cluster(
                "force-recover", "--accept-data-loss", "--shard", shard_id, check=False
            )
        time.sleep(3)
        keys = [f"new:{index}" for index in range(60)]
        keys = [key for key in keys if cluster.call("SET", key, "value", deadline_s=0.1) == "OK"]
        cluster.run_local("start", *target_members)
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
