"""The hold of an archive without a running backup neither fills a disk nor stops writes.

1. A backup runs and is killed. All log nodes restart, so only the archive's hold remains. In the
   control, no backup runs.
2. A client overwrites one key with three times the size of a log node's disk.
3. No write may fail, and the hold must still keep entries while there is room.
"""

import os
import time

from regression.backup.backup_helpers import Archive, create_router
from regression.scenario import IS_CONTROL, run_main
from regression.topology.deployment import Deployment

DISK_MIB = 96
VALUE_BYTES = 256 * 1024


def main():
    settings = ["--set", "log.journal_size=8MiB", "--set", "snapshots.min_log_size=4MiB"]
    with Deployment(1, *settings) as cluster, Archive(cluster) as archive:
        if not IS_CONTROL:
            with archive.run_backup():
                archive.wait_until_archived()
        configuration = cluster.read_configuration()
        for node in configuration["nodes"]:
            if node["role"] == "log":
                node["max_disk_size"] = f"{DISK_MIB}MiB"
        cluster.write_configuration(configuration)
        for site in "abc":
            cluster.stop_node(f"log-{site}1")
        for site in "abc":
            cluster.start_node(f"log-{site}1")
        cluster.wait_until_healthy()
        router, value, max_log_bytes = create_router(cluster), os.urandom(VALUE_BYTES // 2).hex(), 0
        write_count = 3 * DISK_MIB * 2**20 // VALUE_BYTES
        for index in range(write_count):
            if (reply := router.call("SET", "key", value)) != "OK":
                return False, f"expected write {index} to succeed; got {reply}"
            # A restarted node trims nothing at first, even without a hold.
            if index > write_count // 2 and index % 16 == 0:
                max_log_bytes = max(
                    max_log_bytes, cluster.get_cluster_status()["shards"][0]["log_bytes"]
                )
            time.sleep(0.02)
    is_held = IS_CONTROL or max_log_bytes > DISK_MIB * 2**20 // 4
    return is_held, f"expected the hold to use a quarter of the disk; got {max_log_bytes} bytes"


run_main(main)
