"""Creates a cluster again while its backup keeps running."""

import contextlib
import time

from regression.backup.backup_helpers import Archive, call_checked, create_router, list_keys
from regression.scenario import IS_CONTROL, Cluster, run_keelkv, wait_until


def write_keys(cluster, prefix, key_count):
    router = create_router(cluster)
    for index in range(key_count):
        call_checked(router, "SET", f"{prefix}:{index}", index)


def check_recreated_cluster(cluster):
    with cluster, Archive(cluster) as archive, Cluster(1, base_port=9000) as target:
        with contextlib.ExitStack() as backups:
            backups.enter_context(archive.run_backup())
            write_keys(cluster, "old", 20)
            archive.wait_until_archived()
            cluster.run_local("wipe", "a", "b", "c")
            if IS_CONTROL:
                backups.close()
            cluster.run_local("start", "a", "b", "c")
            wait_until(
                lambda: run_keelkv(
                    "cluster", "init", "--address", cluster.address, "--shards", 1, check=False
                ).returncode
                == 0,
                30,
                "cluster init",
            )
            cluster.wait_until_healthy()
            if IS_CONTROL:
                backups.enter_context(archive.run_backup())
            write_keys(cluster, "new", 100)
            time.sleep(3)
        status = archive.run_status()
        result = archive.restore(target.address, check=False)
        keys = list_keys(target)
    old_count, new_count = (
        sum(key.startswith(prefix) for key in keys) for prefix in ("old", "new")
    )
    return (old_count, new_count) in [
        (20, 0),
        (0, 100),
    ] or result.returncode != 0, (
        "expected 20 old keys and no new key; "
        f"got {old_count} old and {new_count} of 100 new keys, "
        f"exit status {result.returncode} of restore and {status.returncode} of backup status"
    )
