"""A tie-breaker that was down during a forced recovery does not elect the bypassed member's log.

1. Kill log-c1, and wait for its exclusion. Kill site a and data-b1. Start log-c1.
2. Copy the disk of log-b1. Force the recovery as `status` advises, and write 100 keys.
3. Kill site c. Reboot log-b1 with the old disk (the trigger). Start site a and data-b1.
4. Expected: no key reads as missing, and all read back once site c returns.

No file or shared memory object of a data node is restored, and no clock is changed.
"""

import shutil
import time
from pathlib import Path

from regression.log.log_faults import LogCluster
from regression.scenario import IS_CONTROL, ErrorReply, SetupError, run_main


def main():
    with LogCluster() as cluster:
        root = Path(cluster.directory)
        cluster.write_keys("old", 10)
        cluster.run_local("kill", "log-c1")
        cluster.wait_until_excluded("log-c1")
        time.sleep(2)
        cluster.run_local("kill", "a", "data-b1")
        cluster.run_local("start", "log-c1")
        time.sleep(5)
        cluster.run_local("pause", "log-b1")
        shutil.copytree(root / "log-b1", root / "old-disk")
        cluster.run_local("resume", "log-b1")
        print(cluster.run_cluster("status", check=False).stdout)
        if (result := cluster.force_recovery()) is None or result.returncode:
            raise SetupError("the forced recovery failed, or status did not ask for it")
        keys = cluster.write_keys("new", 100)
        time.sleep(2)

        cluster.run_local("kill", "c")
        cluster.run_local("kill", "--reboot", "log-b1")
        if not IS_CONTROL:
            shutil.rmtree(root / "log-b1")
            (root / "old-disk").rename(root / "log-b1")
        cluster.run_local("start", "a", "b")
        missing_count = cluster.count_missing_keys(keys, deadline_s=15)
        has_waited = isinstance(missing_count, ErrorReply)
        if has_waited:
            cluster.run_local("start", "c")
            missing_count = cluster.count_missing_keys(keys)
        return missing_count == 0, (
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r};"
            f" waited for site c: {has_waited}"
        )


run_main(main)
