"""Times that need a missing object are withdrawn only until it is put back.

1. A log object is moved out of the archive, and the backup reports it. Then the cluster and the
   backup process stop.
2. The object is put back, and a new backup process runs for 5 s while the cluster stays down.
3. A restore must have all 20 keys.
The control puts the object back while the first backup process still runs.
"""

import time

from regression.backup.backup_helpers import Archive, call_checked, create_router
from regression.scenario import IS_CONTROL, Cluster, run_keelkv, run_main


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        for index in range(20):
            call_checked(router, "SET", f"key:{index}", index)
        with archive.run_backup():
            archive.wait_until_archived()
        path = archive.find_first_log_object()
        moved_path = path.rename(archive.directory / "moved-object")
        archive.delete_parity()
        # The backup would request a snapshot, and then no longer need the object.
        for site in "abc":
            cluster.run_local("kill", f"data-{site}1")
        with archive.run_backup():
            time.sleep(3)
            if IS_CONTROL:
                moved_path.rename(path)
                time.sleep(3)
        cluster.run_local("down")
        if not IS_CONTROL:
            moved_path.rename(path)
        with archive.run_backup():
            time.sleep(5)
        check = run_keelkv("restore", *archive.options, "--check", check=False)
    return (
        check.stdout.startswith("The archive has 20 keys"),
        (
            "expected 20 keys from the intact archive; got:"
            f" {(check.stdout or check.stderr).strip()[:130]}"
        ),
    )


run_main(main)
