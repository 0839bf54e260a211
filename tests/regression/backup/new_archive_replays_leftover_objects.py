"""An archive belongs to one cluster.

1. A backup archives a cluster with the keys old:0 to old:19. The archive loses its catalog.
2. `backup run --once` begins a new archive there for another cluster, which has the keys new:0 to
   new:99.
3. A restore must give the 100 new keys, unless it or the backup is refused.
The control also deletes the objects of the first cluster.
"""

import shutil

from regression.backup.backup_helpers import Archive, call_checked, create_router, list_keys
from regression.scenario import IS_CONTROL, Cluster, run_main


def write_keys(cluster, prefix, key_count):
    router = create_router(cluster)
    for index in range(key_count):
        call_checked(router, "SET", f"{prefix}:{index}", index)


def main():
    with Cluster(1) as old_cluster, Archive(old_cluster) as old_archive, Cluster(
        1, base_port=9000
    ) as cluster, Archive(cluster, old_archive.options) as archive:
        write_keys(old_cluster, "old", 20)
        old_archive.run_backup_once()
        for path in old_archive.directory.glob("catalog*"):
            path.unlink()
        shutil.rmtree(old_archive.directory / "numbered-catalogs")
        if IS_CONTROL:
            shutil.rmtree(old_archive.directory)
        write_keys(cluster, "new", 100)
        if exit_code := archive.run_backup_once(check=False).returncode:
            return not IS_CONTROL, f"the backup was refused with exit status {exit_code}"
        call_checked(create_router(old_cluster), "FLUSHALL")
        result = archive.restore(old_cluster.address, check=False)
        keys = list_keys(old_cluster)
    old_count, new_count = (
        sum(key.startswith(prefix) for key in keys) for prefix in ("old", "new")
    )
    return (old_count, new_count) == (
        0,
        100,
    ) or result.returncode != 0, (
        "expected 100 new keys and no old key; "
        f"got {new_count} new and {old_count} old keys, "
        f"with exit status {result.returncode}"
    )


run_main(main)
