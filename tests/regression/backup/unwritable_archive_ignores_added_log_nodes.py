"""While its archive is readable but not writable, a backup holds the trims of added log nodes.

1. Run a backup, and remount its archive read-only. The control does that after step 2.
2. Add a log node to each site, rebalance, and wait for 50 intervals.
3. Write 30 keys, note the time, write 30 more, and request snapshots.
4. Make the archive writable again. The noted time must be restorable.
"""

import subprocess
import time

from regression.backup.backup_helpers import Archive, format_time, mark_time, write_numbered_keys
from regression.scenario import IS_CONTROL, run_main, wait_until
from regression.topology.deployment import Deployment


def mount_archive(archive, options):
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", archive.directory], check=True)


def make_read_only(archive):
    # The remount fails while the backup has a file open for writing.
    command = ["mount", "-o", "remount,ro", archive.directory]
    wait_until(lambda: subprocess.run(command).returncode == 0, 10, "the remount")
    time.sleep(1)


def main():
    with Deployment(2, "--set", "log.journal_size=8MiB") as cluster, Archive(cluster) as archive:
        mount_archive(archive, "rw")
        with archive.run_backup():
            archive.wait_until_archived()
            archive.wait_until_archived()
            if not IS_CONTROL:
                make_read_only(archive)
            for site in "abc":
                cluster.add_node(f"log-{site}2")
            cluster.run_command("rebalance")
            time.sleep(5)
            if IS_CONTROL:
                make_read_only(archive)
            write_numbered_keys(cluster, "before")
            restore_time = format_time(mark_time())
            write_numbered_keys(cluster, "after")
            cluster.run_command("snapshot", "--timeout", 3, check=False)
            mount_archive(archive, "remount,rw")
            archive.wait_until_archived()
        return archive.check_key_count(restore_time, 30)


run_main(main)
