"""A backup leaves no gap while the member with its unarchived entries is only restarting.

1. A backup runs and stops. A client writes 30 keys, and the shard takes a snapshot.
2. Two log members move to new nodes, so only log-c1 has the unarchived entries.
3. A backup with --once runs, and a continuous one starts, while log-c1 restarts. In the control,
   log-c1 stays up.
4. The time after the 30 keys must be restorable.
"""

import time

from regression.backup.backup_helpers import Archive, format_time, mark_time, write_numbered_keys
from regression.scenario import IS_CONTROL, run_main
from regression.topology.deployment import Deployment


def main():
    with Deployment(1, "--set", "log.journal_size=8MiB") as cluster, Archive(cluster) as archive:
        write_numbered_keys(cluster, "before")
        cluster.run_command("snapshot")
        with archive.run_backup():
            archive.wait_until_archived()
        write_numbered_keys(cluster, "during")
        restore_time = format_time(mark_time())
        write_numbered_keys(cluster, "after")
        cluster.run_command("snapshot")
        for site in "ab":
            cluster.add_node(f"log-{site}2")
            cluster.retire_node(f"log-{site}1")
        if not IS_CONTROL:
            cluster.stop_node("log-c1")
            error = archive.run_backup_once(check=False).stderr
            if "unless it returns" not in error:
                return False, f"expected --once to report the absent member; got {error!r}"
        with archive.run_backup():
            time.sleep(2)
            if not IS_CONTROL:
                cluster.start_node("log-c1")
            archive.wait_until_archived()
        return archive.check_key_count(restore_time, 60)


run_main(main)
