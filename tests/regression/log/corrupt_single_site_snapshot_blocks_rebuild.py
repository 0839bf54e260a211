"""Data nodes rebuild from three complete logs when the only copy of a snapshot is corrupt.

1. Write 100 keys. Stop log-b1 and log-c1, and request a snapshot, which only log-a1 stores. No log
   is trimmed.
2. Change one byte of that file (the trigger), and start log-b1 and log-c1.
3. Restart the data nodes. Expected: every key reads back within 40 s.
"""

import time

from regression.scenario import IS_CONTROL, Connection, poll_until, run_main
from regression.log.log_faults import DATA_NODES, LogCluster, flip_byte


def main():
    with LogCluster() as cluster:
        keys = cluster.write_keys("key", 100)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-b1", "log-c1")
        Connection(cluster.address).call("KEELKV", "SNAPSHOT", 0)
        poll_until(lambda: cluster.get_shard()["snapshot_lsn"] > 0, 10)
        cluster.run_local("kill", *DATA_NODES)
        for path in [] if IS_CONTROL else cluster.get_log_directory("log-a1").glob("snapshot-0-*"):
            flip_byte(path, 100)
        cluster.run_local("start", "log-b1", "log-c1")
        time.sleep(2)
        cluster.run_local("start", *DATA_NODES)
        missing_count = cluster.count_missing_keys(keys, deadline_s=40)
        print(cluster.get_problems())
        return missing_count == 0, f"expected 100 readable keys within 40 s, got {missing_count!r}"


run_main(main)
