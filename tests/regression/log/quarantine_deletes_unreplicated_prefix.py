"""A member that returns during a forced recovery keeps the records that the recovery has adopted.

1. Write 100 keys, which all three members store. Stop log-a1, and write one more key.
2. Stop every node, wipe log-b1, start sites a and b, and force the recovery (the trigger).
3. While log-b1 still copies the snapshot, start site c. Then kill site a, and restart site b.
4. Expected: the 100 keys read back after another forced recovery, since log-c1 had them all.
"""

import time

from regression.log.slow_refill import SlowRefillCluster
from regression.scenario import IS_CONTROL, run_main


def main():
    with SlowRefillCluster() as cluster:
        keys = cluster.write_snapshot()
        cluster.run_local("kill", "log-a1")
        cluster.write_keys("later", 1)
        cluster.run_local("kill", "a", "b", "c")
        cluster.run_local("wipe", "log-b1")
        cluster.run_local("start", "a", "b")
        if not IS_CONTROL:
            cluster.start_recovery()
        cluster.remove_rate_limit()
        cluster.run_local("start", "c")
        time.sleep(2)
        cluster.run_local("kill", "a", "b")
        cluster.run_local("start", "b")
        print("snapshots:", list(cluster.get_log_directory("log-c1").glob("snapshot-0-*")))
        cluster.force_recovery()
        missing_count = cluster.count_missing_keys(keys)
        print("quarantined keys:", cluster.export_quarantined_keys("log-c1"))
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
