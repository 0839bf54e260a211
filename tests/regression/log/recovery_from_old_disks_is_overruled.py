"""A member that missed a forced recovery from old disks does not overrule it.

1. Take images of log-b1 and log-c1. Twice (the trigger), wipe both and force the recovery. The
   control does that once.
2. Kill all nodes. Restore both disks, start all but log-a1, force the recovery, and write 100 keys.
3. Restart the data nodes, and start log-a1 with them.
4. Expected: the 100 keys read back.
"""

import time

from regression.log.log_faults import DATA_NODES, LogCluster, MachineImage
from regression.scenario import IS_CONTROL, SetupError, run_main

NAMES = ("log-b1", "log-c1")


def force_recovery(cluster):
    if (result := cluster.force_recovery()) is None or result.returncode:
        raise SetupError("the forced recovery failed")
    print(f"epoch {cluster.get_shard()['epoch']:#x}")


def main():
    with LogCluster() as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        images = [MachineImage(cluster, name) for name in NAMES]
        for _ in range(1 if IS_CONTROL else 2):
            cluster.run_local("kill", "--reboot", *NAMES)
            cluster.run_local("wipe", *NAMES)
            cluster.run_local("start", *NAMES)
            force_recovery(cluster)
            cluster.wait_until_replicated()
        cluster.run_local("kill", "--reboot", "a", "b", "c")
        for image in images:
            image.restore_disk()
        cluster.run_local("start", *NAMES, *DATA_NODES)
        force_recovery(cluster)
        keys = cluster.write_keys("new", 100)
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("start", "log-a1", *DATA_NODES)
        time.sleep(8)
        missing_keys = cluster.describe_missing_keys(keys)
        return missing_keys == "0", f"expected 0 of 100 keys missing, got {missing_keys}"


run_main(main)
