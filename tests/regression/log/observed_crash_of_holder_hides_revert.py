"""Acknowledged writes survive one reverted log node whose other holder has crashed.

The sites are named as if the primary were in site a. Data-b1 runs throughout.

1. On an idle cluster, take an image of log-a1's machine. Pause log-b1, and write 10 keys, which
   log-a1 and log-c1 store.
2. Pause log-a1, and kill data-a1, data-c1 and log-b1. Kill log-c1 too (the trigger). The control
   run pauses it first, so that data-b1 stops observing it.
3. After 4 s, revert log-a1 to the image. Start log-a1 and log-b1.
4. Expected: no key reads as missing, and all read back once log-c1 has returned.
"""

import os
import signal
import time

from regression.log.log_faults import LogCluster, MachineImage
from regression.scenario import IS_CONTROL, ErrorReply, run_main


def main():
    with LogCluster() as cluster:
        # Data-b1 learns the last synced journal record of log-a1, which the image then contains.
        time.sleep(7)
        primary = cluster.get_primary()
        reverted_site = primary["node"][len("data-")]
        lagging_site, holder_site = sorted(set("abc") - {reverted_site})
        reverted, lagging, holder = (
            f"log-{site}1" for site in (reverted_site, lagging_site, holder_site)
        )
        pids = {node["name"]: node["pid"] for node in cluster.get_nodes()}
        all_seeds, cluster.seeds = cluster.seeds, [primary["address"]]
        image = MachineImage(cluster, reverted)
        os.kill(pids[lagging], signal.SIGSTOP)
        keys = cluster.write_keys("new", 10)
        os.kill(pids[reverted], signal.SIGSTOP)
        os.kill(pids[holder], signal.SIGSTOP if IS_CONTROL else signal.SIGKILL)
        for name in (f"data-{holder_site}1", primary["node"], lagging):
            os.kill(pids[name], signal.SIGKILL)
        cluster.seeds = all_seeds
        time.sleep(4)
        cluster.run_local("kill", reverted, holder)
        image.restore_disk_and_memory()
        cluster.run_local("start", lagging, reverted)
        missing_count = cluster.count_missing_keys(keys, deadline_s=6)
        print(cluster.get_problems())
        if isinstance(missing_count, ErrorReply):
            cluster.run_local("start", "a", "b", "c")
            missing_count = cluster.count_missing_keys(keys, deadline_s=60)
        return (
            missing_count == 0,
            f"expected 0 of 10 acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
