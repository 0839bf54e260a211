"""While a site is unreachable, a shard serves again after the restart of a hung log process.

1. Kill data-b1, so that log-b1 has no tie-breaker. Isolate site c.
2. Pause log-b1 for 3 s (the trigger), and then restart its process.
3. Expected: a write succeeds within 10 s.
"""

import time

from regression.log.log_faults import LogCluster
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until

KNOWN_ISSUE = "restart of hung member stops shard"


def main():
    with LogCluster() as cluster:
        cluster.run_local("kill", "data-b1")
        cluster.run_local("isolate", "c")
        cluster.seeds = cluster.seeds[:1]
        time.sleep(3)  # The connections to site c time out.
        wait_until(lambda: cluster.call("SET", "old", "value") == "OK", 60, "a write")
        if not IS_CONTROL:
            cluster.run_local("pause", "log-b1")
            time.sleep(3)
        cluster.run_local("kill", "log-b1")
        cluster.run_local("start", "log-b1")
        if poll_until(lambda: cluster.call("SET", "key", "value", deadline_s=1) == "OK", 10):
            return True, "the shard takes writes"
        return False, f"expected a write to succeed with two sites, got {cluster.get_problems()}"


run_main(main)
