"""The hold of an archive without a running backup neither fills a disk nor stops writes.

1. A backup runs and is killed. All log nodes restart, so only the archive's hold remains. In the
   control, no backup runs.
2. A client overwrites one key with three times the size of a log node's disk.
3. No write may fail, and the hold must still keep entries once there is room again.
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
        router, value = create_router(cluster), os.urandom(VALUE_BYTES // 2).hex()
        for index in range(3 * DISK_MIB * 2**20 // VALUE_BYTES):
            if (reply := router.call("SET", "key", value)) != "OK":
                return False, f"expected write {index} to succeed; got {reply}"
            time.sleep(0.02)
        # The disk may still be short of space for the first snapshot, which then frees it.
        outputs = []
        for _ in range(3):
            router.call("SET", "key", "small")
            outputs.append(cluster.run_command("snapshot")[1])
    return IS_CONTROL or "backup retire" in outputs[-1], f"expected a held log; got {outputs}"


run_main(main)
