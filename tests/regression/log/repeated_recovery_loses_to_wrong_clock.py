"""One wrong wall clock does not let a discarded branch overrule a repeated forced recovery.

1. Force a recovery without log-c1.
2. Force one from log-c1 without log-a1, with the wall clock of data-c1 2 h ahead (the trigger).
3. Force one from log-a1 without log-c1 again, and write 100 keys.
4. Restart the data nodes, and start log-c1 with them. Expected: the 100 keys read back.
"""

import time

from regression.documented.cluster_helpers import Clocks
from regression.log.log_faults import DATA_NODES, LogCluster
from regression.scenario import IS_CONTROL, SetupError, run_main

KNOWN_ISSUE = "repeated recovery loses to wrong clock"
IS_RACE_DEPENDENT = True


def force_recovery(cluster, *names):
    """Restarts only `names` and an empty log-b1, and forces the recovery."""
    cluster.run_local("kill", "a", "b", "c", check=False)
    cluster.run_local("wipe", "log-b1")
    cluster.run_local("start", "log-b1", *names)
    if (result := cluster.force_recovery()) is None or result.returncode:
        raise SetupError("the forced recovery failed")
    print(f"epoch {cluster.get_shard()['epoch']:#x}")


def main():
    with Clocks() as clocks, LogCluster() as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        force_recovery(cluster, "a")
        clocks.set_wall_offset(0 if IS_CONTROL else 7200, "data-c1")
        force_recovery(cluster, "c")
        clocks.set_wall_offset(0, "data-c1")
        force_recovery(cluster, "a")
        keys = cluster.write_keys("new", 100)
        cluster.run_local("kill", "data-a1")
        cluster.run_local("start", "log-c1", *DATA_NODES)
        time.sleep(8)
        missing_keys = cluster.describe_missing_keys(keys)
        return missing_keys == "0", f"expected 0 of 100 keys missing, got {missing_keys}"


run_main(main)
