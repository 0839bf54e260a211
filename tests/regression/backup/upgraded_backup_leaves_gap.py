"""Replacing a backup process of release 0.4.0 leaves no gap in the archive.

1. The nodes are upgraded. A backup of 0.4.0 holds their logs, and is stopped with SIGTERM.
2. A client writes 30 keys, and one of two shards is removed.
3. The new backup starts. The time after those writes must be restorable.
The control stops the old backup with SIGKILL.
"""

from harness.paths import RELEASED_KEELKV
from regression.backup.backup_helpers import Archive, format_time, mark_time, write_numbered_keys
from regression.log.log_faults import DATA_NODES
from regression.log.previous_release import UpgradedCluster
from regression.scenario import IS_CONTROL, run_keelkv, run_main, wait_until


def main():
    with UpgradedCluster(2) as cluster, Archive(cluster) as archive:
        cluster.is_upgraded = True
        for name in ("log-a1", "log-b1", "log-c1", *DATA_NODES):
            cluster.run_local("kill", name)
            cluster.run_local("start", name)
            cluster.wait_until_healthy()
        with archive.run_backup(executable=RELEASED_KEELKV["0.4.0"]) as backup:
            wait_until(archive.get_times, 40, "the first round")
            archive.wait_until_archived()
            if IS_CONTROL:
                backup.kill()
        write_numbered_keys(cluster, "key")
        restore_time = format_time(mark_time())
        run_keelkv("cluster", "reshard", "--address", cluster.address, "--shards", 1)
        with archive.run_backup():
            archive.wait_until_archived()
        return archive.check_key_count(restore_time, 30)


run_main(main)
