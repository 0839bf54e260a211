"""The removal of log nodes keeps the unarchived entries of a removed shard.

1. A backup of two shards runs and stops. A client writes 30 keys, and a resharding removes a shard.
2. One log node is replaced, and the removal of a second one starts. The control replaces none.
3. The backup starts again. The time after the 30 keys must be restorable, and the removal must end.
"""

from regression.backup.backup_helpers import Archive, format_time, mark_time, write_numbered_keys
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until
from regression.topology.deployment import Deployment


def main():
    with Deployment(2, "--set", "log.journal_size=8MiB") as cluster, Archive(cluster) as archive:
        with archive.run_backup():
            archive.wait_until_archived()
        write_numbered_keys(cluster, "during")
        restore_time = format_time(mark_time())
        cluster.run_command("reshard", "--shards", 1)
        if not IS_CONTROL:
            for site in "ab":
                cluster.add_node(f"log-{site}2")
            cluster.retire_node("log-a1")
            cluster.run_command("remove-node", "--name", "log-b1", "--timeout", 5, check=False)
            status = cluster.run_command("status")[1]
            if "removal of log-b1 waits" not in status:
                return False, f"expected the removal of log-b1 to wait; got {status}"
        with archive.run_backup():
            poll_until(lambda: archive.check_key_count(restore_time, 30)[0], 75)
            if not IS_CONTROL:
                wait_until(
                    lambda: "log-b1" not in cluster.run_command("status")[1], 60, "the removal"
                )
        return archive.check_key_count(restore_time, 30)


run_main(main)
