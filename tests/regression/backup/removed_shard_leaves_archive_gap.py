"""A running backup gets no gap when log machines reboot after a shard's removal.

1. Run a backup with the default interval. Write 30 keys after its second round.
2. Remove one of two shards.
3. Reboot log-a1, wait for a healthy cluster, and do the same with log-b1. The control restarts only
   their processes. All three disks keep the removed shard's log.
4. The time after step 1 must be restorable.
"""

from regression.backup.backup_helpers import Archive, format_time, mark_time, write_numbered_keys
from regression.scenario import IS_CONTROL, run_main, wait_until
from regression.topology.deployment import Deployment


def main():
    with Deployment(2, "--set", "log.journal_size=8MiB") as cluster, Archive(cluster) as archive:
        with archive.run_backup(interval="5s"):
            wait_until(archive.get_times, 40, "the first round")
            archive.wait_until_archived()
            write_numbered_keys(cluster, "key")
            restore_time = format_time(mark_time())
            cluster.run_command("reshard", "--shards", 1)
            for name in ("log-a1", "log-b1"):
                cluster.run_local("kill", *([] if IS_CONTROL else ["--reboot"]), name)
                cluster.start_node(name)
                cluster.wait_until_healthy()
            archive.wait_until_archived(60)
        return archive.check_key_count(restore_time, 30)


run_main(main)
