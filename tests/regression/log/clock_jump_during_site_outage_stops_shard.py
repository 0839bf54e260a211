"""While a site is unreachable, a shard serves after one log node's elapsed-time clock has jumped.

1. Kill data-b1, so that log-b1 has no tie-breaker. Isolate site c.
2. Advance the elapsed-time clock of log-a1 by 60 s (the trigger).
3. Expected: a write succeeds within 30 s.
"""

import time

from regression.support.cluster_helpers import Clocks
from regression.log.log_faults import LogCluster, prefer_memory_file_system
from regression.scenario import IS_CONTROL, poll_until, run_main


def main():
    prefer_memory_file_system()
    with Clocks() as clocks, LogCluster() as cluster:
        cluster.run_cluster("failover", "--shard", 0, "--to", "data-a1", check=False)
        time.sleep(3)
        cluster.run_local("kill", "data-b1")
        cluster.run_local("isolate", "c")
        cluster.seeds = cluster.seeds[:1]
        time.sleep(4)
        if not IS_CONTROL:
            clocks.get_clocks("log-a1").elapsed.shift_by(60)
        time.sleep(2)
        if poll_until(lambda: cluster.call("SET", "key", "value", deadline_s=1) == "OK", 30):
            return True, "the shard takes writes"
        return False, f"expected a write to succeed with two sites, got {cluster.get_problems()}"


run_main(main)
