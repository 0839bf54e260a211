"""A time that `backup status` has reported stays restorable.

1. `backup run` archives one key, and `backup status` reports a time after that write.
2. One byte of the first log object is flipped. The control flips none.
3. The reported time must still be restorable.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router
from regression.scenario import IS_CONTROL, Cluster, SetupError, run_main


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        call_checked(create_router(cluster), "SET", "key", 1)
        with archive.run_backup():
            archive.wait_until_archived()
        times = dict(map(str.split, archive.run_status().stdout.splitlines()[1:]))
        is_restorable, description = archive.check_key_count(times["latest"], 1)
        if not is_restorable:
            raise SetupError(description)
        if not IS_CONTROL:
            archive.corrupt_first_log_object()
        return archive.check_key_count(times["latest"], 1)


run_main(main)
