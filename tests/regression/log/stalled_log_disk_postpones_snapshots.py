"""The snapshot schedule holds while one log node's disk is stalled.

1. Set `min_log_size` to 8 MiB. Stall the file writes of log-c1, which keeps answering (the
   trigger).
2. Overwrite 5 MB of data with 400 MB of writes, and take a snapshot. A brief pause of log-c1 ends
   the trim's 2 min wait for it.
3. Write another 30 MB, which is over three times `min_log_size` and six times the data.
4. Expected: within 30 s, a snapshot covers at least half of those writes.
"""

import time
from pathlib import Path

from regression.log.disk_shim import start_with_disk_fault
from regression.scenario import IS_CONTROL, Connection, poll_until, run_main, wait_until
from regression.log.log_faults import LogCluster, prefer_memory_file_system, write_random_values


KEY_COUNT = 100


def overwrite_keys(cluster, round_count):
    for _ in range(round_count):
        connection = Connection(cluster.get_primary()["address"], 30)
        for first_index in range(0, KEY_COUNT, 20):
            write_random_values(connection, range(first_index, first_index + 20))
        connection.close()


def take_snapshot(cluster):
    lsn = cluster.get_shard()["commit_lsn"]

    def has_snapshot():
        cluster.call("KEELKV", "SNAPSHOT", 0)
        time.sleep(1)
        return cluster.get_shard()["snapshot_lsn"] >= lsn

    wait_until(has_snapshot, 40, "the requested snapshot")
    wait_until(
        lambda: not cluster.get_shard()["is_taking_snapshot"], 30, "the end of the snapshots"
    )


def main():
    prefer_memory_file_system()
    with LogCluster(
        1, "--set", "snapshots.min_log_size=8MiB", "--set", "log.lease_duration=1s"
    ) as cluster:
        stall_path = Path(cluster.directory) / "stall"
        cluster.run_local("kill", "log-c1")
        start_with_disk_fault(cluster, "log-c1", STALL_WHILE_FILE_EXISTS=stall_path)
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            stall_path.touch()
        overwrite_keys(cluster, 80)
        take_snapshot(cluster)
        cluster.run_local("pause", "log-c1")
        wait_until(lambda: cluster.get_shard()["log_bytes"] < 50e6, 60, "the trim")
        cluster.run_local("resume", "log-c1")
        wait_until(
            lambda: cluster.get_shard()["log_members"][2]["health"] == "voting",
            20,
            "log-c1 to answer",
        )
        time.sleep(2)
        expected_lsn = cluster.get_shard()["commit_lsn"] + 3 * KEY_COUNT
        overwrite_keys(cluster, 6)
        has_snapshot = poll_until(lambda: cluster.get_shard()["snapshot_lsn"] >= expected_lsn, 30)
        shard = cluster.get_shard()
        return (
            bool(has_snapshot),
            (
                f"expected a snapshot at LSN {expected_lsn} or later, got {shard['snapshot_lsn']} "
                f"with {shard['log_bytes']} bytes of log and commit LSN {shard['commit_lsn']}"
            ),
        )


run_main(main)
