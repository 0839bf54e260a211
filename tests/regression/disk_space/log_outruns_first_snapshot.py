"""Deleting half of the keys frees full log disks, also if they filled before the first snapshot.

1. Without automatic snapshots, pipeline incompressible values until the disks are full. The control
   stops after 10 MB.
2. Delete every second key, and request a snapshot.
3. Expected: the snapshot is stored, and a write then succeeds.
"""

from regression.log.log_faults import (
    LogCluster,
    call_with_retries,
    prefer_memory_file_system,
    write_random_values,
)
from regression.scenario import IS_CONTROL, Connection, Router, SetupError, poll_until, run_main

SETTINGS = [
    "log_nodes.max_disk_size=160MiB",
    "log.lease_duration=5s",
    "server.write_timeout=20s",
    "snapshots.min_log_size=100GiB",
    "controller.trim_when_disk_is_low=false",
]
BATCH_SIZE = 200
TIMEOUT_S = 40


def fill_disks(cluster):
    """Returns the number of keys that may exist. Repeats a batch that a stall has interrupted."""
    key_count = 0
    for _ in range(100):
        connection = Connection(cluster.get_primary()["address"], 60)
        replies = write_random_values(connection, range(key_count, key_count + BATCH_SIZE))
        if IS_CONTROL or "OOM" in replies:
            return key_count + BATCH_SIZE
        if set(replies) == {"OK"}:
            key_count += BATCH_SIZE
    raise SetupError(f"the disks are not full after {key_count} keys")


def main():
    prefer_memory_file_system()
    with LogCluster(1, *(f"--set={setting}" for setting in SETTINGS)) as cluster:
        router = Router(cluster.seeds)
        for index in range(0, fill_disks(cluster), 2):
            call_with_retries(router, "DEL", f"key:{index}")

        def try_snapshot():
            result = cluster.run_cluster("snapshot", "--timeout", TIMEOUT_S, check=False)
            return result.returncode == 0

        if not poll_until(try_snapshot, TIMEOUT_S):
            return False, f"expected a snapshot to fit, got {cluster.get_problems()}"
        if poll_until(lambda: router.call("SET", "new", "value") == "OK", 8):
            return True, "the shard takes writes"
        return False, f"expected a write to succeed, got {cluster.get_problems()}"


run_main(main)
