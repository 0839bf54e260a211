"""A forced recovery continues from the most recent reachable log, also after an unfinished one.

1. Write 100 keys, which all three members store. Stop site c, and replace the machines of site b.
2. Run `force-recover` (the trigger), and kill site a while site b still copies the snapshot.
3. Start site c with its intact log, and run `force-recover`.
4. Expected: no key is missing, because log-c1 is reachable and holds them all.
"""

from regression.log.log_faults import LogCluster, write_random_values
from regression.scenario import IS_CONTROL, Connection, run_main


def main():
    with LogCluster(1, "--set", "snapshots.max_rebuild_size_per_second=1MiB") as cluster:
        keys = cluster.write_keys("old", 100)
        write_random_values(Connection(cluster.get_primary()["address"]), range(120))
        cluster.run_cluster("snapshot")
        cluster.wait_until_replicated()
        cluster.run_local("kill", "c")
        cluster.run_local("wipe", "b")
        cluster.run_local("start", "b")
        if not IS_CONTROL:
            cluster.force_recovery(timeout_s=4)
        cluster.run_local("kill", "a")
        cluster.run_local("start", "c")
        cluster.force_recovery()
        missing_count = cluster.count_missing_keys(keys)
        print(cluster.get_problems())
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
