"""A returning holder quarantines the committed writes that its shard has lost, however late it
returns.

1. Stop site c, take an image of log-b1's machine, and write 20 keys.
2. Kill sites a and b, revert log-b1, and start sites b and c. The shard continues without the keys.
3. Write 100 other keys, and fail over 70 times (the trigger). Start site a, and take a snapshot.
4. Expected: each of the 20 keys reads back, or is in the `quarantine export` of log-a1.
"""

import time

from regression.scenario import IS_CONTROL, poll_until, run_main
from regression.log.log_faults import LogCluster, MachineImage


def main():
    with LogCluster() as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "c")
        image = MachineImage(cluster, "log-b1")
        keys = cluster.write_keys("lost", 20)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "a", "b")
        image.restore_disk_and_memory()
        cluster.run_local("start", "b", "c")
        if cluster.call("SET", "probe", "value", deadline_s=15) != "OK":
            cluster.run_local("start", "a")
        cluster.write_keys("new", 100)
        first_epoch = cluster.get_shard()["epoch"]
        while not IS_CONTROL and cluster.get_shard()["epoch"] < first_epoch + 70:
            cluster.run_cluster("failover", "--shard", 0, check=False)
        cluster.run_local("start", "a")
        time.sleep(8)
        print(cluster.get_shard()["log_members"], cluster.get_problems())
        cluster.run_cluster("snapshot", "--timeout", 20, check=False)
        poll_until(
            lambda: not any("log member" in problem for problem in cluster.get_problems()), 10
        )
        missing_count = cluster.count_missing_keys(
            sorted(set(keys) - cluster.export_quarantined_keys("log-a1"))
        )
        return (
            missing_count == 0,
            f"expected 0 of 20 keys neither stored nor quarantined, got {missing_count!r}",
        )


run_main(main)
