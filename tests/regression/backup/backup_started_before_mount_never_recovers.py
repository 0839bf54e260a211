"""A backup that starts before its archive's file system is mounted fails for ever, and does not
exit.

1. Back up to a directory. Make its path unresolvable, as at boot before a network mount (the
   trigger).
2. Start the continuous backup. It cannot read or write anything for 3 s. Then the unchanged archive
   is back.
3. Expected within 20 s: the archive covers the present, or the process exits with an error so that
   systemd restarts it.
"""

import time
from pathlib import Path

from regression.backup.archive_files import get_latest_time, make_backup_arguments, run_backup
from regression.scenario import IS_CONTROL, Cluster, Router, poll_until, run_keelkv, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        volume, unmounted_volume, mount_point = (
            Path(cluster.directory) / name for name in ("volume", "unmounted", "mnt")
        )
        volume.mkdir()
        mount_point.symlink_to(volume)
        archive = mount_point / "archive"
        Router(cluster.get_addresses()).call("SET", "key", "value")
        run_keelkv(*make_backup_arguments(cluster, archive), "--once")
        if not IS_CONTROL:
            volume.rename(unmounted_volume)
        with run_backup(cluster, archive) as process:
            time.sleep(3)
            if not IS_CONTROL:
                unmounted_volume.rename(volume)
            mount_time = time.time()
            has_recovered = poll_until(
                lambda: process.poll() or get_latest_time(archive) > mount_time, 20
            )
            return (
                bool(has_recovered),
                (
                    "expected a current archive or an exit within 20 s; the exit status is"
                    f" {process.poll()}, and the archive is"
                    f" {time.time() - get_latest_time(archive):.0f} s behind"
                ),
            )


run_main(main)
