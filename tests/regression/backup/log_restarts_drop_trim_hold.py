"""While a backup runs, log nodes delay a trim until it has the entries, also during an outage of
the archive.

1. The archive's directory is moved away while the backup runs. A client writes two keys, and the
   shard takes a snapshot.
2. The three log nodes are restarted, one at a time.
3. The directory returns. The time between the two writes must be restorable.
The control restarts no node.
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
    with Cluster(1) as cluster, Archive(cluster) as archive, archive.run_backup():
        router = create_router(cluster)
        archive.wait_until_archived()
        archive.wait_until_archived()
        moved_directory = archive.directory.rename(f"{archive.directory}-moved")
        time.sleep(1)
        call_checked(router, "SET", "first", 1)
        restore_time = mark_time()
        call_checked(router, "SET", "second", 2)
        snapshot = subprocess.Popen(
            [EXECUTABLE, "cluster", "snapshot", "--address", cluster.address],
            stdout=subprocess.DEVNULL,
        )
        wait_until(lambda: cluster.get_status()["shards"][0]["snapshot_lsn"], 20, "the snapshot")
        for node in ["log-a1", "log-b1", "log-c1"]:
            if not IS_CONTROL:
                cluster.run_local("kill", node)
                cluster.run_local("start", node)
            time.sleep(5)
            cluster.wait_until_healthy()
        moved_directory.rename(archive.directory)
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
