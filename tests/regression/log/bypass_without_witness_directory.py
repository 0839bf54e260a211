"""A bypass by a data node that could not open its directory is not forgotten.

1. Isolate site c, and wait for its exclusion. Kill data-a1 and data-b1, isolate site a instead,
   and copy the disk of log-b1.
2. Start data-b1 while its directory is unavailable (the trigger), as if a volume were not mounted.
   Write 100 keys in sites b and c.
3. Kill site c. Reboot site b, with the directory available again and the old disk of log-b1.
   End the isolation, and start data-a1.
4. Expected: no key reads as missing, and all read back once site c returns.

No file of a data node is restored or edited. With --state-directory, the trigger is one start with
$STATE_DIRECTORY, as systemd sets it.
"""

import os
import shutil
import sys
import time
from pathlib import Path

from regression.log.log_faults import LogCluster
from regression.scenario import IS_CONTROL, ErrorReply, run_main


def main():
    with LogCluster() as cluster:
        root = Path(cluster.directory)
        cluster.write_keys("old", 10)
        cluster.move_primary("data-a1")
        cluster.run_local("isolate", "c")
        cluster.wait_until_excluded("log-c1")
        time.sleep(2)
        cluster.run_local("pause", "a")
        cluster.run_local("kill", "data-b1", "data-a1")
        cluster.run_local("heal")
        cluster.run_local("isolate", "a")
        cluster.run_local("resume", "log-a1")
        time.sleep(3)
        cluster.run_local("pause", "log-b1")
        shutil.copytree(root / "log-b1", root / "old-disk")
        cluster.run_local("resume", "log-b1")

        directory, environment = root / "data-b1", dict(os.environ)
        hides_directory = not IS_CONTROL and "--state-directory" not in sys.argv
        if hides_directory:
            directory.mkdir(exist_ok=True)
            directory.rename(root / "unmounted")
            directory.symlink_to(root / "missing-volume" / "data-b1")
        elif not IS_CONTROL:
            environment["STATE_DIRECTORY"] = str(root / "state")
        cluster.run_local("start", "data-b1", env=environment)
        keys = cluster.write_keys("new", 100)
        time.sleep(2)

        cluster.run_local("kill", "c")
        cluster.run_local("kill", "--reboot", "b")
        if hides_directory:
            directory.unlink()
            (root / "unmounted").rename(directory)
        shutil.rmtree(root / "log-b1")
        (root / "old-disk").rename(root / "log-b1")
        cluster.run_local("heal")
        cluster.run_local("start", "data-a1", "b")
        missing_count = cluster.count_missing_keys(keys, deadline_s=15)
        has_waited = isinstance(missing_count, ErrorReply)
        if has_waited:
            print(cluster.get_problems())
            cluster.run_local("start", "c")
            missing_count = cluster.count_missing_keys(keys)
        return missing_count == 0, (
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r};"
            f" waited for site c: {has_waited}"
        )


run_main(main)
