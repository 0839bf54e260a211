"""A running member that was told of a commit blocks an election that lacks it, also on a full disk.

1. Restart log-c1 with a disk that has no room for the data (the trigger). Take an image of log-b1's
   machine.
2. Write 100 keys. For 3 s, every data node reports their commit to log-c1, which keeps running.
3. Kill site a, log-b1 and the data nodes. Revert log-b1, and start sites b and c.
4. Expected: no key reads as missing, and all read back once site a returns.
"""

import time
from pathlib import Path

from regression.scenario import IS_CONTROL, ErrorReply, run_main, wait_until
from regression.log.log_faults import DATA_NODES, LogCluster, MachineImage


def main():
    with LogCluster() as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        if not IS_CONTROL:
            path = Path(cluster.directory) / "keelkv.toml"
            path.write_text(
                path.read_text().replace(
                    'name = "log-c1"', 'name = "log-c1"\nmax_disk_size = "16MiB"'
                )
            )
            cluster.run_local("kill", "log-c1")
            cluster.run_local("start", "log-c1")
            wait_until(
                lambda: any("disk is full" in problem for problem in cluster.get_problems()),
                20,
                "a full disk",
            )
            cluster.write_large_values(range(300))
            time.sleep(2)
        image = MachineImage(cluster, "log-b1")
        keys = cluster.write_keys("new", 100)
        time.sleep(3)
        cluster.run_local("kill", "log-a1", "log-b1", *DATA_NODES)
        image.restore_disk_and_memory()
        cluster.run_local("start", "b", "c")
        missing_count = cluster.count_missing_keys(keys, deadline_s=10)
        if isinstance(missing_count, ErrorReply):
            cluster.run_local("start", "a")
            missing_count = cluster.count_missing_keys(keys)
        print(cluster.get_status()["problems"])
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
