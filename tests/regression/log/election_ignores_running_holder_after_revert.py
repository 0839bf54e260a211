"""Acknowledged writes survive one reverted log node while their other holder runs.

1. Stop log-a1, take an image of log-b1's machine, and write 100 keys, which log-b1 and log-c1
   store.
2. Kill the data nodes, and revert log-b1 to the image (the trigger). log-c1 keeps running, 30 ms
   away.
3. Start everything. Expected: every key reads back.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.log.log_faults import DATA_NODES, LogCluster, MachineImage


def main():
    with LogCluster() as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        image = MachineImage(cluster, "log-b1")
        cluster.run_local("kill", "log-a1")
        keys = cluster.write_keys("new", 100)
        cluster.wait_until_replicated()
        cluster.run_local("kill", *DATA_NODES, "log-b1")
        if not IS_CONTROL:
            image.restore_disk_and_memory()
        cluster.run_local("delay", "log-c1", "--delay-ms", 30)
        cluster.run_local("start", "log-a1", "log-b1")
        cluster.run_local("start", *DATA_NODES)
        missing_count = cluster.count_missing_keys(keys, deadline_s=40)
        print(cluster.get_problems())
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing while log-c1 runs, got {missing_count}",
        )


run_main(main)
