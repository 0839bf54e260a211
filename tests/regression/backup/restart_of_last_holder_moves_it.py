"""A waiting removal keeps the last member with unarchived entries across a restart.

1. A backup runs and stops. A client writes 30 keys, and the shard takes a snapshot.
2. Two log members move to new nodes. The removal of log-c1, the last holder, waits.
3. log-c1 restarts, together with every data node, so that a new controller has no status of it.
   The control restarts none.
4. The removal must still wait, and a backup must make the time after the 30 keys restorable.
"""

import time

from regression.backup.backup_helpers import Archive, format_time, mark_time, write_numbered_keys
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until
from regression.topology.deployment import Deployment

DATA_NODES = ["data-a1", "data-b1", "data-c1"]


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
        for site in "abc":
            cluster.add_node(f"log-{site}2")
        for site in "ab":
            cluster.retire_node(f"log-{site}1")
        cluster.run_command("remove-node", "--name", "log-c1", "--timeout", 1, check=False)
        wait_until(
            lambda: "removal of log-c1 waits" in cluster.run_command("status")[1], 30, "the wait"
        )
        if not IS_CONTROL:
            cluster.stop_node("log-c1")
            for name in DATA_NODES:
                cluster.stop_node(name)
                cluster.start_node(name)
            wait_until(lambda: cluster.run_command("status", check=False)[0] == 0, 60, "a status")
            poll_until(lambda: "log-c1" not in cluster.run_command("status", check=False)[1], 8)
            cluster.start_node("log-c1")
        time.sleep(2)
        if "removal of log-c1 waits" not in (status := cluster.run_command("status")[1]):
            return False, f"expected the removal of log-c1 to keep waiting; got {status}"
        with archive.run_backup():
            archive.wait_until_archived()
        return archive.check_key_count(restore_time, 60)


run_main(main)
