"""A forced recovery continues from the most recent reachable log, also after an unfinished one.

1. Write 100 keys, which all three members store. Stop site c, and replace the machines of site b.
2. Run `force-recover` (the trigger), and kill site a while site b still copies the snapshot.
3. Restart site b, start site c with its intact log, and run `force-recover`.
4. Expected: no key is missing, because log-c1 is reachable and holds them all.
"""

from regression.log.slow_refill import SlowRefillCluster
from regression.scenario import IS_CONTROL, run_main


def main():
    with SlowRefillCluster() as cluster:
        keys = cluster.write_snapshot()
        cluster.run_local("kill", "c")
        cluster.run_local("wipe", "b")
        cluster.run_local("start", "b")
        if not IS_CONTROL:
            cluster.start_recovery()
        cluster.run_local("kill", "a", "b")
        cluster.remove_rate_limit()
        cluster.run_local("start", "b", "c")
        cluster.force_recovery()
        missing_count = cluster.count_missing_keys(keys)
        print(cluster.get_problems())
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
