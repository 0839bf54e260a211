"""One wrong wall clock does not let a missing member overrule a forced recovery.

1. Stop log-c1. Restart data-a1 alone with a wall clock that is 2 hours ahead (the trigger), so that
   it wins an election. Correct its clock.
2. Pause log-a1, wipe log-b1, restart the other nodes, and run `force-recover --accept-data-loss`.
3. Write 100 keys, and resume log-a1. The other members answer 15 ms later than it does.
4. Expected: the 100 keys still read back 10 s later.
"""

import time

from regression.support.cluster_helpers import Clocks
from regression.log.log_faults import DATA_NODES, LogCluster
from regression.scenario import IS_CONTROL, SetupError, run_main


def main():
    with Clocks() as clocks, LogCluster() as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1", *DATA_NODES)
        clocks.set_wall_offset(0 if IS_CONTROL else 2 * 3600, "data-a1")
        cluster.run_local("start", "data-a1")
        cluster.write_keys("abandoned", 10)
        old_epoch = cluster.get_shard()["epoch"]
        cluster.run_local("kill", "data-a1")
        clocks.set_wall_offset(0, "data-a1")
        cluster.run_local("pause", "log-a1")
        cluster.run_local("wipe", "log-b1")
        cluster.run_local("start", "log-b1", "log-c1", *DATA_NODES)
        if (result := cluster.force_recovery()) is None or result.returncode:
            raise SetupError("the forced recovery failed")
        keys = cluster.write_keys("new", 100)
        print(f"epoch {old_epoch} before the recovery, and {cluster.get_shard()['epoch']} after it")
        cluster.run_local("delay", "log-b1", "log-c1", "--delay-ms", 15)
        cluster.run_local("resume", "log-a1")
        time.sleep(10)
        result = cluster.describe_missing_keys(keys)
        return (
            result == "0",
            f"expected 0 of 100 keys written after the recovery missing, got {result}",
        )


run_main(main)
