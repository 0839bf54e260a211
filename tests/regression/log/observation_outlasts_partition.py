"""A copy that was cut off does not vouch for a log node whose exit it had seen before.

1. Take an image of log-b1's machine. Kill log-a1, which data-c1 sees (the trigger), and isolate
   site c. The control isolates site c first.
2. Start log-a1, and write 100 keys in sites a and b.
3. Kill sites a and b, revert log-b1 to the image, restart its process, and end the isolation.
4. Expected: no key reads as missing, and all read back once site a returns.
"""

import time

from regression.log.log_faults import LogCluster, MachineImage
from regression.scenario import IS_CONTROL, ErrorReply, run_main


def main():
    with LogCluster() as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        if not IS_CONTROL:
            cluster.run_local("kill", "log-a1")
            time.sleep(0.3)
        cluster.run_local("isolate", "c")
        time.sleep(3)
        image = MachineImage(cluster, "log-b1")
        if not IS_CONTROL:
            cluster.run_local("start", "log-a1")
        all_seeds, cluster.seeds = cluster.seeds, cluster.seeds[:2]
        keys = cluster.write_keys("new", 100)
        cluster.run_local("kill", "a", "b")
        image.restore_disk_and_memory()
        cluster.run_local("start", "b")
        cluster.run_local("heal")
        cluster.seeds = all_seeds
        missing_count = cluster.count_missing_keys(keys, deadline_s=10)
        if isinstance(missing_count, ErrorReply):
            cluster.run_local("start", "a")
            missing_count = cluster.count_missing_keys(keys)
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
