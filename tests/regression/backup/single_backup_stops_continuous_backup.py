"""`backup run --once` on the archive of a running backup must be refused, or leave a backup that
works.

1. Run a continuous backup, and run `backup run --once` on the same archive. The control omits the
   second command.
2. The archive must keep following the cluster, or the continuous backup must exit so that its
   service restarts it.
"""

import time

from regression.backup.backup_helpers import Archive
from regression.scenario import IS_CONTROL, Cluster, poll_until, run_main


def main():
    with Cluster(1, "--workers", 2) as cluster, Archive(cluster) as archive, archive.run_backup(
        interval="2s"
    ) as process:
        archive.wait_until_archived()
        exit_code = None if IS_CONTROL else archive.run_backup_once(check=False).returncode
        now = time.time()
        is_handled = poll_until(
            lambda: process.poll() is not None or archive.get_times()["latest"] > now, 15
        )
        return bool(is_handled), (
            f"--once exited with {exit_code}; the continuous backup's exit status is "
            f"{process.poll()}, and "
            f"the latest restorable time is {time.time() - archive.get_times()['latest']:.0f} s old"
        )


run_main(main)
