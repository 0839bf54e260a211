"""One wrong wall clock does not let a discarded branch overrule a repeated forced recovery.

1. Force a recovery without log-c1.
2. Force one from log-c1 without log-a1, with the wall clock of data-c1 2 h ahead (the trigger).
3. Force one from log-a1 without log-c1 again, and write 100 keys.
4. Restart the data nodes, and start log-c1 with them. Expected: the 100 keys read back.
"""

import time

from regression.support.cluster_helpers import Clocks
from regression.log.log_faults import DATA_NODES, LogCluster
from regression.log.separate_recoveries import recover_after_wrong_clock
from regression.scenario import run_main


def main():
    with Clocks() as clocks, LogCluster() as cluster:
        recover_after_wrong_clock(cluster, clocks)
        keys = cluster.write_keys("new", 100)
        cluster.run_local("kill", "data-a1")
        cluster.run_local("start", "log-c1", *DATA_NODES)
        time.sleep(8)
        missing_keys = cluster.describe_missing_keys(keys)
        return missing_keys == "0", f"expected 0 of 100 keys missing, got {missing_keys}"


run_main(main)
