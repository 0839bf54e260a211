"""Acknowledged writes survive one reverted log node while the disk of their other holder stalls.

1. Stop log-a1, take an image of log-b1's machine, and write 100 keys, which log-b1 and log-c1
   store.
2. Kill the data nodes, and revert log-b1 to the image. Stall the disk of log-c1 (the trigger),
   which then reports its status but cannot promise.
3. Start log-a1, log-b1 and data-a1.
4. Expected: no key reads as missing, and all read back once the stall ends.
"""

from pathlib import Path

from regression.scenario import IS_CONTROL, ErrorReply, run_main
from regression.log.disk_shim import start_with_disk_fault
from regression.log.log_faults import DATA_NODES, LogCluster, MachineImage


def main():
    with LogCluster() as cluster:
        stall_path = Path(cluster.directory) / "stall"
        cluster.run_local("kill", "log-c1")
        start_with_disk_fault(cluster, "log-c1", STALL_WHILE_FILE_EXISTS=stall_path)
        cluster.wait_until_healthy()
        image = MachineImage(cluster, "log-b1")
        cluster.run_local("kill", "log-a1")
        keys = cluster.write_keys("new", 100)
        cluster.run_local("kill", *DATA_NODES, "log-b1")
        image.restore_disk_and_memory()
        if not IS_CONTROL:
            stall_path.touch()
        cluster.run_local("start", "log-a1", "log-b1", "data-a1")
        missing_count = cluster.count_missing_keys(keys, deadline_s=8)
        stall_path.unlink(missing_ok=True)
        if isinstance(missing_count, ErrorReply):
            cluster.run_local("start", *DATA_NODES)
            missing_count = cluster.count_missing_keys(keys, deadline_s=60)
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
