"""A member that returns during a forced recovery keeps the only intact copy of the log.

1. Write 101 keys and stop the log nodes. Wipe log-b1, and corrupt one byte of a segment of log-a1.
2. Start those two, and force the recovery (the trigger). Since log-b1 cannot catch up, nothing
   commits. Start the intact log-c1, as the command advises.
3. Restart the data nodes.
4. Expected: every key reads back, at the latest after another forced recovery.
"""

import time

from regression.log.log_faults import (
    DATA_NODES,
    LOG_NODES,
    LogCluster,
    overwrite_marker,
)
from regression.scenario import IS_CONTROL, SetupError, run_main

MARKER = b"CORRUPTION-MARKER"


def main():
    with LogCluster() as cluster:
        keys = cluster.write_keys("marker", 1, MARKER) + cluster.write_keys("key", 100)
        # This moves the marker from the journal into a segment.
        cluster.write_large_values(range(100, 400))
        cluster.wait_until_replicated()
        cluster.run_local("kill", *LOG_NODES)
        if not overwrite_marker(cluster.get_log_directory("log-a1"), "segment-0-*", MARKER):
            raise SetupError("no segment of log-a1 has the marker")
        cluster.run_local("wipe", "log-b1")
        cluster.run_local("start", "log-a1", "log-b1")
        if not IS_CONTROL and cluster.force_recovery(timeout_s=4) is None:
            raise SetupError("status did not ask for a forced recovery")
        cluster.run_local("start", "log-c1")
        time.sleep(8)
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("start", *DATA_NODES)
        missing_keys = cluster.describe_missing_keys(keys)
        intact_paths = [
            f"{name}/{path.name}"
            for name in LOG_NODES
            for path in cluster.get_log_directory(name).rglob("*")
            if path.is_file() and MARKER in path.read_bytes()
        ]
        print(f"files with the intact record: {intact_paths}")
        return missing_keys == "0", f"expected 0 of 101 keys missing, got {missing_keys}"


run_main(main)
