"""A primary on a suspended virtual machine does not continue with a reverted log node.

1. Make data-c1 the primary. Pause and isolate site c. The clocks of data-c1 stop meanwhile (the
   trigger).
2. Take an image of log-b1's machine. Write 100 keys in sites a and b.
3. Kill sites a and b, revert log-b1 to the image, restart its process, and resume site c.
4. Expected: no key reads as missing, and all read back once site a returns.
"""

import time

from regression.support.cluster_helpers import Clocks
from regression.log.log_faults import LogCluster, MachineImage
from regression.scenario import IS_CONTROL, ErrorReply, run_main


def main():
    with Clocks() as clocks, LogCluster() as cluster:
        cluster.move_primary("data-c1")
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        # Their restart leaves no connection on which the relay could only delay the writes.
        cluster.run_local("kill", "data-a1", "data-b1")
        stopped_names = () if IS_CONTROL else ("data-c1",)
        cluster.run_local("pause", "c")
        clocks.stop_clocks(*stopped_names)
        cluster.run_local("isolate", "c")
        image = MachineImage(cluster, "log-b1")
        cluster.run_local("start", "data-a1", "data-b1")
        time.sleep(3)
        all_seeds, cluster.seeds = cluster.seeds, cluster.seeds[:2]
        keys = cluster.write_keys("new", 100)
        cluster.run_local("kill", "a", "b")
        image.restore_disk_and_memory()
        cluster.run_local("start", "b")
        cluster.run_local("heal")
        time.sleep(0.5)
        clocks.resume_clocks(*stopped_names)
        cluster.run_local("resume", "c")
        cluster.seeds = all_seeds
        time.sleep(4)  # The earlier lease has ended by then, so no read is merely stale.
        missing_count = cluster.count_missing_keys(keys, deadline_s=10)
        if isinstance(missing_count, ErrorReply):
            cluster.run_local("start", "a")
            missing_count = cluster.count_missing_keys(keys)
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
