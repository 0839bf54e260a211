"""Acknowledged writes survive one reverted log node.

1. Stop site c, take an image of log-b1's machine, and write 100 keys.
2. Kill sites a and b, revert log-b1 to the image (the trigger), and start sites b and c.
3. Expected: no key reads as missing, and all read back once site a returns.
"""

from regression.scenario import IS_CONTROL, ErrorReply, run_main
from regression.log.log_faults import LogCluster, MachineImage


def main():
    with LogCluster() as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "c")
        image = MachineImage(cluster, "log-b1")
        keys = cluster.write_keys("new", 100)
        cluster.run_local("kill", "a", "b")
        if not IS_CONTROL:
            image.restore_disk_and_memory()
        cluster.run_local("start", "b", "c")
        missing_count = cluster.count_missing_keys(keys, deadline_s=10)
        if isinstance(missing_count, ErrorReply):
            cluster.run_local("start", "a")
            missing_count = cluster.count_missing_keys(keys)
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
