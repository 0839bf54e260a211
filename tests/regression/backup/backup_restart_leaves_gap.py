"""Log nodes delay a trim until 60 s after they last heard from the backup.

1. A backup runs with the default interval. A client writes a key, and the shard takes a snapshot,
   whose trim waits.
2. The backup is stopped with SIGTERM, as in an upgrade, and started again 2 s later.
3. The time after that write must be restorable.
The control stops the backup with SIGKILL.
"""

import subprocess
import time

from regression.backup.backup_helpers import (
    Archive,
    call_checked,
    create_router,
    format_time,
    mark_time,
)
from regression.scenario import EXECUTABLE, IS_CONTROL, Cluster, run_keelkv, run_main, wait_until


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        archive.run_backup_once()
        with archive.run_backup(interval="5s") as backup:
            archive.wait_until_archived()
            call_checked(router, "SET", "first", 1)
            restore_time = mark_time()
            call_checked(router, "SET", "second", 2)
            snapshot = subprocess.Popen(
                [EXECUTABLE, "cluster", "snapshot", "--address", cluster.address],
                stdout=subprocess.DEVNULL,
            )
            wait_until(
                lambda: cluster.get_status()["shards"][0]["snapshot_lsn"], 20, "the snapshot"
            )
            if IS_CONTROL:
                backup.kill()
        time.sleep(2)
        with archive.run_backup():
            archive.wait_until_archived()
        snapshot.kill()
        check = run_keelkv(
            "restore", *archive.options, "--check", "--time", format_time(restore_time), check=False
        )
    return (
        check.stdout.startswith("The archive has 1 keys"),
        f"expected 1 restorable key; got: {(check.stdout or check.stderr).strip()[:130]}",
    )


run_main(main)
