"""A forced recovery does not continue from a replica of a discarded forced recovery.

1. Force recoveries from site a, from site c with a wall clock 2 h ahead (the trigger), and from
   site a again. Write 10 keys, and kill every node.
2. Start site c, so that data-c1 reads log-c1. Kill log-c1, and start log-a1 and log-b1.
3. Force the recovery. If that is refused, restart the data nodes and repeat it.
4. Expected: the 10 keys read back.
"""

from regression.support.cluster_helpers import Clocks
from regression.log.log_faults import DATA_NODES, LogCluster
from regression.log.separate_recoveries import recover_after_wrong_clock
from regression.scenario import run_main, wait_until


def main():
    with Clocks() as clocks, LogCluster() as cluster:
        recover_after_wrong_clock(cluster, clocks, record_count=50)
        keys = cluster.write_keys("new", 10)
        cluster.run_local("kill", "a", "log-b1")
        cluster.run_local("start", "c")
        wait_until(lambda: cluster.get_shard().get("replicas"), 60, "a replica on data-c1")
        cluster.run_local("kill", "log-c1")
        cluster.run_local("start", "log-a1", "log-b1")
        if (result := cluster.force_recovery()) is None or result.returncode:
            cluster.run_local("kill", "data-c1")
            cluster.run_local("start", *DATA_NODES)
            cluster.force_recovery()
        missing_count = cluster.count_missing_keys(keys)
        return missing_count == 0, f"expected 0 of 10 keys missing, got {missing_count!r}"


run_main(main)
