"""The backup detects a corrupt object, and `--once` exits with 0 only if the present is archived.

1. `backup run --once` archives a cluster, and one byte of its first log object is then flipped.
2. Three more writes follow, each with another `backup run --once`. A round may verify 16 objects,
   and there are fewer.
3. The last run and `backup status` must report the damage, or else the latest time must be
   restorable.
The control flips no byte.
"""

import time

from regression.backup.backup_helpers import Archive, call_checked, create_router
from regression.scenario import IS_CONTROL, Cluster, run_keelkv, run_main


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        call_checked(router, "SET", "first", 1)
        archive.run_backup_once()
        if not IS_CONTROL:
            archive.corrupt_first_log_object()
            archive.delete_parity()
        exit_codes = []
        for index in range(3):
            call_checked(router, "SET", f"key:{index}", index)
            time.sleep(2.5)  # The log is then idle and committed, so the run needs one round.
            exit_codes.append(archive.run_backup_once(check=False).returncode)
        status = archive.run_status()
        check = run_keelkv("restore", *archive.options, "--check", check=False)
    return (
        check.returncode == 0 or (exit_codes[-1] != 0 and status.returncode != 0),
        (
            f"expected a restorable archive or a report; got exit statuses {exit_codes} of --once,"
            f" {status.returncode} of backup status, and {check.returncode} of restore --check:"
            f" {(check.stderr or check.stdout).strip()[:70]}"
        ),
    )


run_main(main)
