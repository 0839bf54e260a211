"""A shard serves with two sites, although one of them has rebooted while the third was down.

1. Kill site c, and write a key.
2. Reboot all machines of site b (the trigger). The control only restarts their processes.
3. Expected: a write succeeds within 10 s.
"""

from regression.log.log_faults import LogCluster
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until

KNOWN_ISSUE = "site reboot during site outage stops shard"


def main():
    with LogCluster() as cluster:
        cluster.run_local("kill", "c")
        cluster.seeds = cluster.seeds[:1]
        wait_until(lambda: cluster.call("SET", "old", "value") == "OK", 60, "a write")
        cluster.run_local("kill", *(() if IS_CONTROL else ("--reboot",)), "b")
        cluster.run_local("start", "b")
        if poll_until(lambda: cluster.call("SET", "key", "value", deadline_s=1) == "OK", 10):
            return True, "the shard takes writes"
        return False, f"expected a write to succeed with two sites, got {cluster.get_problems()}"


run_main(main)
