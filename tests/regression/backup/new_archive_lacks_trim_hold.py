"""A new archive gets no gap from a snapshot between the backup's first two rounds.

1. Start a backup with the default interval. Wait for its first round; the control, for its second.
2. Write 30 keys, note the time, write another, and take a snapshot.
3. That time must be restorable.
"""

from regression.backup.backup_helpers import (
    Archive,
    call_checked,
    create_router,
    format_time,
    mark_time,
    write_numbered_keys,
)
from regression.scenario import IS_CONTROL, Cluster, run_keelkv, run_main, wait_until


def main():
    with Cluster(1, "--workers", 2) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        with archive.run_backup(interval="5s"):
            wait_until(archive.get_times, 30, "the first round")
            if IS_CONTROL:
                archive.wait_until_archived()
            write_numbered_keys(cluster, "key")
            restore_time = format_time(mark_time())
            call_checked(router, "SET", "later", 1)
            run_keelkv("cluster", "snapshot", "--address", cluster.address)
            archive.wait_until_archived(60)
        return archive.check_key_count(restore_time, 30)


run_main(main)
