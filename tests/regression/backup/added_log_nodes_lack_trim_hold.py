"""A running backup gets no gap when a shard's log moves to added log nodes.

1. Run a backup with the default interval. Write 30 keys after its second round.
2. Add a log node to each site, and rebalance. The control adds them before the backup starts.
3. Take snapshots, which trims the logs.
4. The time after step 1 must be restorable.
"""

from regression.backup.backup_helpers import Archive, format_time, mark_time, write_numbered_keys
from regression.scenario import IS_CONTROL, run_main, wait_until
from regression.topology.deployment import Deployment


def add_log_nodes(cluster):
    for site in "abc":
        cluster.add_node(f"log-{site}2")
    cluster.run_command("rebalance")


def main():
    with Deployment(2, "--set", "log.journal_size=8MiB") as cluster, Archive(cluster) as archive:
        if IS_CONTROL:
            add_log_nodes(cluster)
        with archive.run_backup(interval="5s"):
            wait_until(archive.get_times, 30, "the first round")
            archive.wait_until_archived()
            write_numbered_keys(cluster, "before")
            restore_time = format_time(mark_time())
            if not IS_CONTROL:
                add_log_nodes(cluster)
            write_numbered_keys(cluster, "after")
            cluster.run_command("snapshot")
            archive.wait_until_archived(60)
        return archive.check_key_count(restore_time, 30)


run_main(main)
