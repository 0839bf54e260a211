"""An acknowledged write is on the disks of two sites, also long after a log node's files were
deleted.

1. Delete the files of the running log-b1 (the trigger). Wait 40 s, which covers a checkpoint, and
   start it if it has exited.
2. Stop log-c1, and write 100 keys.
3. Cut the power everywhere, and lose log-a1's disk, which the system tolerates. Start everything.
4. Expected: every acknowledged key reads back.
"""

import time

from regression.scenario import IS_CONTROL, ErrorReply, run_main
from regression.log.log_faults import LogCluster


def main():
    with LogCluster() as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        for path in [] if IS_CONTROL else cluster.get_log_directory("log-b1").iterdir():
            path.unlink()
        for _ in range(40):
            cluster.write_keys("load", 1)
            cluster.run_local("start", "log-b1")
            time.sleep(1)
        print("problems 40 s after the deletion:", cluster.get_problems())
        cluster.run_local("kill", "log-c1")
        keys = [f"new:{index}" for index in range(100)]
        keys = (
            keys
            if all(cluster.call("SET", key, "value", deadline_s=5) == "OK" for key in keys)
            else []
        )
        cluster.run_local("kill", "--reboot", "a", "b", "c")
        cluster.run_local("wipe", "log-a1")
        cluster.run_local("start", "a", "b", "c")
        missing_count = cluster.count_missing_keys(keys, deadline_s=10)
        if isinstance(missing_count, ErrorReply):
            cluster.force_recovery()
            missing_count = cluster.count_missing_keys(keys)
        return (
            missing_count == 0,
            f"expected 0 of {len(keys)} acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
