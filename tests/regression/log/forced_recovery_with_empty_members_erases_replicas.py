"""A forced recovery continues from the most recent reachable log or replica, even with two empty
members.

1. Write 100 keys, and wait until all three data nodes have them. They keep running.
2. Wipe and start log-a1 and log-b1. log-c1 is down (the trigger; in the control it runs).
3. Run `force-recover --accept-data-loss`, as `status` advises.
4. Expected: every key reads back, or the command refuses and the keys read back once log-c1
   returns.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.log.log_faults import LogCluster


def main():
    with LogCluster() as cluster:
        keys = cluster.write_keys("key", 100)
        cluster.wait_until_replicated()
        if not IS_CONTROL:
            cluster.run_local("kill", "log-c1")
        cluster.run_local("wipe", "log-a1", "log-b1")
        cluster.run_local("start", "log-a1", "log-b1")
        cluster.force_recovery(timeout_s=20)
        missing_count = cluster.count_missing_keys(keys, deadline_s=10)
        if missing_count != 0:
            print(f"before log-c1 returns: {missing_count!r}", cluster.get_problems())
            cluster.run_local("start", "log-c1")
            cluster.force_recovery(timeout_s=20)
            missing_count = cluster.count_missing_keys(keys, deadline_s=10)
        status = cluster.get_status()
        print(cluster.get_problems())
        return (
            missing_count == 0,
            (
                f"expected 0 of 100 keys missing, got {missing_count!r} with "
                f"is_initialized {status['cluster']['is_initialized']}"
            ),
        )


run_main(main)
