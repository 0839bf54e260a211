"""A slot that a live migration has yet to load gets LOADING, fails an export, and is a backup's
gap.

1. `import --follow` copies a Valkey cluster of two shards. One is loaded. The other has yet to
   begin its snapshot, as during `repl-diskless-sync-delay` (5 s by default) or a BGSAVE.
2. GET of a key of that shard must return its value or an error.
3. `export`, and `restore --check` of a backup of that time, must report all 2,000 keys or fail.
Control: both snapshots begin at once, and are loaded.
"""

import re
from pathlib import Path

from regression.scenario import IS_CONTROL, Cluster, run_keelkv, run_main
from regression.support.operator_helpers import (
    CLUSTER_ENDPOINT,
    SourceCluster,
    call_checked,
    call_once,
    get_archive_options,
    run_backup_once,
)

IS_SOAK = True


def parse_key_count(result):
    """Returns None if the tool has failed."""
    return None if result.returncode else int(re.search(r"(\d+) keys", result.stdout)[1])


def main():
    with Cluster(1, "--workers", 1) as cluster, SourceCluster(cluster.directory) as source:
        expected_count = sum(map(len, source.keys))
        if not IS_CONTROL:
            call_checked(source.ADDRESSES[1], "CONFIG", "SET", "repl-diskless-sync-delay", 170)
        source.start_import()
        source.wait_until_loaded(0)
        if IS_CONTROL:
            source.wait_until_loaded(1)
        is_missing = call_once(CLUSTER_ENDPOINT, "GET", source.keys[1][0]) is None
        exported_count = parse_key_count(
            run_keelkv(
                "export",
                "--address",
                CLUSTER_ENDPOINT,
                Path(cluster.directory) / "dump.rdb",
                check=False,
            )
        )
        run_backup_once(cluster)
        archived_count = parse_key_count(
            run_keelkv("restore", *get_archive_options(cluster), "--check", check=False)
        )
    # The latest restorable time may precede the migration, when the cluster was empty.
    promise_holds = (
        not is_missing
        and exported_count in (None, expected_count)
        and archived_count in (None, 0, expected_count)
    )
    return (
        promise_holds,
        (
            f"expected {expected_count} keys or errors; GET returned nil: {is_missing}; the export"
            f" has {exported_count} keys, and the latest restorable time {archived_count}"
        ),
    )


run_main(main)
