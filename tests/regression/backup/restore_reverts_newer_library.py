"""A restore has every acknowledged write, and the function libraries.

1. Both shards have version 1 of a library. Version 2 is loaded on shard 1, and --time precedes its
   load on shard 0.
2. A function of that library returns 2 for a key of shard 1.
3. After a restore to --time, it must return 2 for that key, unless the restore was refused.
The control loads version 2 on both shards before --time.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main


KEY_OF_SHARD_1 = "foo"


def load_library(cluster, shard_index, version):
    source = (
        f"#!lua name=rules\nredis.register_function('get_version', function() return {version} end)"
    )
    call_checked(
        Connection(cluster.get_primary(shard_index)["address"]),
        "FUNCTION",
        "LOAD",
        "REPLACE",
        source,
    )


def main():
    with Cluster(2) as cluster, Archive(cluster) as archive, Cluster(2, base_port=9000) as target:
        for shard_index, version in [(0, 1), (1, 1), (1, 2)] + [(0, 2)] * IS_CONTROL:
            load_library(cluster, shard_index, version)
        if create_router(cluster).call("FCALL", "get_version", 1, KEY_OF_SHARD_1) != 2:
            raise SetupError(f"{KEY_OF_SHARD_1} is not a key of shard 1")
        restore_time = mark_time()
        load_library(cluster, 0, 2)
        archive.run_backup_once()
        result = archive.restore(target.address, restore_time, check=False)
        version = create_router(target).call("FCALL", "get_version", 1, KEY_OF_SHARD_1)
    return (
        version == 2 or result.returncode != 0,
        (
            f"expected version 2 or a refusal; got version {version} with exit status"
            f" {result.returncode}"
        ),
    )


run_main(main)
