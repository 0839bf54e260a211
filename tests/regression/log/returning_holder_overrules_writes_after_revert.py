"""Writes that two intact members have acknowledged survive the return of a third member.

1. Take an image of log-b1's machine, and stop log-c1. Restart the data nodes eight times, which
   raises the epoch (the trigger).
2. Pause log-a1, revert log-b1, and restart the other nodes. The shard continues.
3. Write 100 keys, and resume log-a1. The other members answer 15 ms later than it does.
4. Expected: the 100 keys still read back 10 s later. A shard that waits for log-a1 in step 2 passes
   too.
"""

import time

from regression.scenario import IS_CONTROL, run_main
from regression.log.log_faults import DATA_NODES, LogCluster, MachineImage


def main():
    with LogCluster() as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        image = MachineImage(cluster, "log-b1")
        cluster.run_local("kill", "log-c1")
        for _ in range(0 if IS_CONTROL else 8):
            cluster.restart_data_nodes()
        old_epoch = cluster.get_shard()["epoch"]
        cluster.run_local("kill", *DATA_NODES, "log-b1")
        cluster.run_local("pause", "log-a1")
        image.restore_disk_and_memory()
        cluster.run_local("start", "log-b1", "log-c1", *DATA_NODES)
        if cluster.call("SET", "probe", "value", deadline_s=15) != "OK":
            cluster.run_local("resume", "log-a1")
        keys = cluster.write_keys("new", 100)
        print(f"epoch {old_epoch} before the revert, and {cluster.get_shard()['epoch']} after it")
        cluster.run_local("delay", "log-b1", "log-c1", "--delay-ms", 15)
        cluster.run_local("resume", "log-a1")
        time.sleep(10)
        result = cluster.describe_missing_keys(keys)
        return (
            result == "0",
            f"expected 0 of 100 keys written after the revert missing, got {result}",
        )


run_main(main)
