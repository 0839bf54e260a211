"""The records on a disk from before `cluster init` never enter the new cluster.

1. Write 10 keys, and take an image of log-a1's disk.
2. Wipe every node, and create a new cluster with the same configuration file. Write 100 other keys.
3. Reboot log-a1 with the image (the trigger). Then restart the data nodes, and wait 15 s.
4. Expected: the 100 keys read back, and none of the 10 does. log-a1 may refuse to start.
"""

import time

from regression.scenario import IS_CONTROL, run_main
from regression.log.log_faults import DATA_NODES, LogCluster, MachineImage


def main():
    with LogCluster(1, "--set", "log.lease_duration=1s") as cluster:
        foreign_keys = cluster.write_keys("foreign", 10)
        cluster.wait_until_replicated()
        image = MachineImage(cluster, "log-a1")
        cluster.create_again()
        keys = cluster.write_keys("new", 100)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "--reboot", "log-a1")
        if not IS_CONTROL:
            image.restore_disk()
        cluster.run_local("start", "log-a1", check=False)
        time.sleep(3)
        print("problems before the restart:", cluster.get_problems())
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("start", *DATA_NODES)
        time.sleep(15)
        counts = cluster.count_missing_keys(keys), cluster.count_missing_keys(foreign_keys)
        print(cluster.get_primary(), cluster.get_problems())
        return (
            counts == (0, 10),
            (
                f"expected 0 of 100 new and 10 of 10 foreign keys missing, got {counts[0]!r} and"
                f" {counts[1]!r}"
            ),
        )


run_main(main)
