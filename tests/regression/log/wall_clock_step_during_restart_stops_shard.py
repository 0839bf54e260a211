"""While a site is down, a shard serves after a log process restarts with a corrected wall clock.

1. The wall clock of log-b1 is 5 s behind. Kill site c, and data-b1, so that log-b1 has no
   tie-breaker.
2. Kill log-b1, correct its wall clock (the trigger), and start it.
3. Expected: a write succeeds within 30 s.
"""

import time

from regression.support.cluster_helpers import Clocks
from regression.log.log_faults import LogCluster, prefer_memory_file_system
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until


def main():
    prefer_memory_file_system()
    with Clocks() as clocks, LogCluster() as cluster:
        time.sleep(3)
        clocks.set_wall_offset(-5, "log-b1")
        cluster.run_local("kill", "c", "data-b1")
        cluster.seeds = cluster.seeds[:1]
        wait_until(lambda: cluster.call("SET", "old", "value") == "OK", 60, "a write")
        time.sleep(3)
        cluster.run_local("kill", "log-b1")
        if not IS_CONTROL:
            clocks.set_wall_offset(0, "log-b1")
        cluster.run_local("start", "log-b1")
        if poll_until(lambda: cluster.call("SET", "key", "value", deadline_s=1) == "OK", 30):
            return True, "the shard takes writes"
        return False, f"expected a write to succeed with two sites, got {cluster.get_problems()}"


run_main(main)
