"""A forced recovery continues from the replicas if the only remaining log is corrupt.

1. Write 101 keys and stop the log nodes. The data nodes keep running.
2. Wipe log-b1 and log-c1, and corrupt one byte of a segment of log-a1 (the trigger).
3. Start the log nodes, and force the recovery, twice if necessary.
4. Expected: every key reads back, because three replicas have it.
"""

from regression.log.log_faults import LOG_NODES, LogCluster, overwrite_marker
from regression.scenario import IS_CONTROL, SetupError, run_main

MARKER = b"CORRUPTION-MARKER"


def main():
    with LogCluster() as cluster:
        keys = cluster.write_keys("marker", 1, MARKER) + cluster.write_keys("key", 100)
        # This moves the marker from the journal into a segment.
        cluster.write_large_values(range(100, 400))
        cluster.wait_until_replicated()
        cluster.run_local("kill", *LOG_NODES)
        directory = cluster.get_log_directory("log-a1")
        if not IS_CONTROL and not overwrite_marker(directory, "segment-0-*", MARKER):
            raise SetupError("no segment of log-a1 has the marker")
        cluster.run_local("wipe", "log-b1", "log-c1")
        cluster.run_local("start", *LOG_NODES)
        if cluster.force_recovery(timeout_s=20) is None:
            raise SetupError("status did not ask for a forced recovery")
        missing_keys = cluster.describe_missing_keys(keys, deadline_s=5)
        return missing_keys == "0", f"expected 0 of 101 keys missing, got {missing_keys}"


run_main(main)
