"""After an archive object is lost, `cluster snapshot` makes the present restorable again.

1. `backup run --once` archives a cluster, and its first log object is then deleted.
2. The operator runs `cluster snapshot`, as the manual says, and ten more `backup run --once`.
3. A restore of the latest time must have every key.
The control runs a continuous backup for 3 s instead.
"""

import time

from regression.backup.backup_helpers import Archive, call_checked, create_router
from regression.scenario import IS_CONTROL, Cluster, run_keelkv, run_main


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        call_checked(router, "SET", "first", 1)
        archive.run_backup_once()
        archive.find_first_log_object().unlink()
        archive.delete_parity()
        call_checked(router, "SET", "second", 2)
        run_keelkv("cluster", "snapshot", "--address", cluster.address)
        exit_codes = []
        if IS_CONTROL:
            with archive.run_backup():
                time.sleep(3)
        else:
            exit_codes = [archive.run_backup_once(check=False).returncode for _ in range(10)]
        check = run_keelkv("restore", *archive.options, "--check", check=False)
    return (
        check.stdout.startswith("The archive has 2 keys"),
        (
            f"expected 2 restorable keys; got exit statuses {exit_codes} of --once, and from"
            f" restore --check: {(check.stdout or check.stderr).strip()[:130]}"
        ),
    )


run_main(main)
