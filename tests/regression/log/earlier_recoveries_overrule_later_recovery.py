"""A member that missed a forced recovery does not overrule it with earlier forced recoveries.

1. Stop log-c1. Twice, sites a and b lose power, and the operator forces the recovery (the trigger).
   The control does that once.
2. Kill log-a1 and the data nodes, and wipe log-b1. Start all but log-a1, force the recovery, and
   write 100 keys.
3. Restart the data nodes, and start log-a1 with them.
4. Expected: the 100 keys read back.
"""

import time

from regression.log.log_faults import DATA_NODES, LogCluster
from regression.scenario import IS_CONTROL, SetupError, run_main


def force_recovery(cluster):
    if (result := cluster.force_recovery()) is None or result.returncode:
        raise SetupError("the forced recovery failed")
    print(f"epoch {cluster.get_shard()['epoch']:#x}")


def main():
    with LogCluster() as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1")
        for _ in range(1 if IS_CONTROL else 2):
            cluster.run_local("kill", "--reboot", "a", "b")
            cluster.run_local("start", "a", "b")
            force_recovery(cluster)
        cluster.run_local("kill", "log-a1", *DATA_NODES)
        cluster.run_local("wipe", "log-b1")
        cluster.run_local("start", "log-b1", "log-c1", *DATA_NODES)
        force_recovery(cluster)
        keys = cluster.write_keys("new", 100)
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("start", "log-a1", *DATA_NODES)
        time.sleep(8)
        missing_keys = cluster.describe_missing_keys(keys)
        return missing_keys == "0", f"expected 0 of 100 keys missing, got {missing_keys}"


run_main(main)
