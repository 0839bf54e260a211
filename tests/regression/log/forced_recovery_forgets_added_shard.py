"""A forced recovery of the system shard keeps a shard whose three log members are intact.

1. Start one shard on two log nodes for each site. Stop log-c1 (the trigger).
2. Reshard to two, which puts the new shard on the other log nodes, and write 100 keys.
3. Wipe log-a1 and log-b1, start all log nodes, and force the recovery. The data nodes keep running.
4. Expected: every key reads back.
"""

import time

from regression.scenario import IS_CONTROL, SetupError, run_main
from regression.log.log_faults import LOG_NODES, LogCluster


def main():
    with LogCluster(1, "--log-nodes", 2) as cluster:
        if not IS_CONTROL:
            cluster.run_local("kill", "log-c1")
            time.sleep(2)
        cluster.run_cluster("reshard", "--shards", 2)
        if set(cluster.get_member_names(1)) & set(LOG_NODES):
            raise SetupError(f"shard 1 is on {cluster.get_member_names(1)}")
        keys = cluster.write_keys("key", 100)
        cluster.wait_until_replicated()
        cluster.run_local("wipe", "log-a1", "log-b1")
        cluster.run_local("start", *LOG_NODES)
        cluster.force_recovery(timeout_s=40)
        time.sleep(3)
        missing_count = cluster.count_missing_keys(keys)
        shard_count = len(cluster.get_status()["shards"])
        print(cluster.get_problems())
        return (
            missing_count == 0,
            f"expected 2 shards and 0 of 100 keys missing, got {shard_count} and {missing_count!r}",
        )


run_main(main)
