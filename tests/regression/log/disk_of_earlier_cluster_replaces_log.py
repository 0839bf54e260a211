"""One log node that starts on a disk from before `cluster init` costs no acknowledged write.

1. Write `version` = "earlier cluster", with a few failovers. Take an image of log-a1's disk.
2. Wipe every node, and create a new cluster with the same configuration file. Write `version` and
   100 keys.
3. Reboot log-a1 with the image (the trigger). Then restart the data nodes.
4. Expected: the keys and the new `version` read back. log-a1 may refuse to start.
"""

import time

from regression.scenario import IS_CONTROL, run_main
from regression.log.log_faults import DATA_NODES, LogCluster, MachineImage


def main():
    with LogCluster() as cluster:
        for _ in range(3):
            cluster.restart_data_nodes()
        cluster.write_key("version", "earlier cluster")
        cluster.wait_until_replicated()
        image = MachineImage(cluster, "log-a1")
        cluster.create_again()
        cluster.write_key("version", "new cluster")
        keys = cluster.write_keys("new", 100)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "--reboot", "log-a1")
        if not IS_CONTROL:
            image.restore_disk()
        cluster.run_local("start", "log-a1", check=False)
        time.sleep(5)
        print(
            "before the restart:",
            cluster.call("GET", "version", deadline_s=5),
            cluster.get_problems(),
        )
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("start", *DATA_NODES)
        result, version = cluster.describe_missing_keys(keys), cluster.call(
            "GET", "version", deadline_s=5
        )
        return (result, version) == (
            "0",
            "new cluster",
        ), f"expected 0 of 100 keys missing and 'new cluster', got {result} and {version!r}"


run_main(main)
