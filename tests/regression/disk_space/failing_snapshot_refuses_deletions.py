"""A snapshot that does not fit on the log disks leaves the space that deletions need.

1. Store 20 MB, and 2,000 keys of 1 KB.
2. Restart the log nodes with disks that have 7 MiB free once their reserve files are deleted (the
   trigger). Snapshots are slow, so each takes over a second to fill that space.
3. Delete the small keys one by one, until two snapshots have failed.
4. Expected: no DEL gets OOM, and writes resume after FLUSHALL.
"""

import re
import time
from pathlib import Path

from regression.log.log_faults import (
    LOG_NODES,
    LogCluster,
    call_with_retries,
    prefer_memory_file_system,
)
from regression.scenario import IS_CONTROL, Router, SetupError, poll_until, run_main

KEY_COUNT = 2000
JOURNAL_BYTES = 8 << 20
FREE_BYTES = 7 << 20
SETTINGS = [
    "log_nodes.max_disk_size=999MiB",
    "snapshots.min_log_size=100GiB",
    "snapshots.max_write_size_per_second=4MiB",
]


def shrink_disks(cluster):
    cluster.wait_until_replicated()
    disk_bytes = JOURNAL_BYTES + cluster.get_shard()["log_bytes"] + FREE_BYTES
    cluster.run_local("kill", *LOG_NODES)
    # A node would delete the file itself, but only at its next segment write.
    for name in LOG_NODES:
        (cluster.get_log_directory(name) / "reserve").unlink()
    path = Path(cluster.directory) / "keelkv.toml"
    path.write_text(path.read_text().replace("999MiB", f"{disk_bytes >> 10}KiB"))
    cluster.run_local("start", *LOG_NODES)


def count_failed_snapshots(cluster):
    paths = Path(cluster.directory).glob("output/data-*.log")
    return sum(len(re.findall("snapshot failed.*writing", path.read_text())) for path in paths)


def main():
    prefer_memory_file_system()
    with LogCluster(1, *(f"--set={setting}" for setting in SETTINGS)) as cluster:
        router, keys = Router(cluster.seeds), [f"{{k}}{index}" for index in range(KEY_COUNT)]
        cluster.write_large_values(range(400))
        call_with_retries(router, "MSET", *(word for key in keys for word in (key, "x" * 1000)))
        if not IS_CONTROL:
            shrink_disks(cluster)
        for key in keys:
            if str(reply := call_with_retries(router, "DEL", key)).startswith("OOM"):
                return False, f"expected DEL {key} to succeed, got {reply!r}"
            if IS_CONTROL or count_failed_snapshots(cluster) >= 2:
                break
            time.sleep(0.02)
        else:
            raise SetupError(f"fewer than 2 snapshots failed in {KEY_COUNT} deletions")
        call_with_retries(router, "FLUSHALL")
        if poll_until(lambda: router.call("SET", "new", "value") == "OK", 60):
            return True, "every DEL succeeded, and the shard takes writes"
        return False, f"expected a write to succeed after FLUSHALL, got {cluster.get_problems()}"


run_main(main)
