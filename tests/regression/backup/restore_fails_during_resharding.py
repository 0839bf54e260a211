"""A restore continues through slot moves.

1. An archive has one key. The cluster is emptied, and resharded between 2 and 3 shards in a loop.
   The control omits the resharding.
2. `keelkv restore --replace` runs up to 10 times. Each run must exit with 0.
"""

import threading

from regression.backup.backup_helpers import Archive, call_checked, create_router
from regression.support.cluster_helpers import SmallCluster
from regression.scenario import IS_CONTROL, run_main


def reshard_until(cluster, is_stopping):
    shard_count = 3
    while not IS_CONTROL and not is_stopping.is_set():
        cluster.run_cluster("reshard", "--shards", shard_count)
        shard_count = 5 - shard_count


def main():
    with SmallCluster(2, "log.lease_duration=2s") as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        call_checked(router, "SET", "key", 1)
        archive.run_backup_once()
        call_checked(router, "DEL", "key")
        is_stopping = threading.Event()
        thread = threading.Thread(target=reshard_until, args=(cluster, is_stopping))
        thread.start()
        for _ in range(10):
            result = archive.repair(cluster.address, None, check=False)
            if result.returncode != 0:
                break
        is_stopping.set()
        thread.join()
    return (
        result.returncode == 0,
        f"expected exit status 0; got {result.returncode}: {result.stderr.strip()[-200:]}",
    )


run_main(main)
