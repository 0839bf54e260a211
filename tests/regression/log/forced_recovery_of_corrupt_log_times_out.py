"""A forced recovery continues before a corrupt entry of the only log, if no replica is left.

1. Write 100 keys, and then a marker. Kill every node.
2. Wipe log-b1 and log-c1, and corrupt the marker in a segment of log-a1 (the trigger).
3. Start the nodes, and force the recovery, again if the command asks for that.
4. Expected: the 100 keys read back, and log-a1 quarantines the rest of its log.
"""

from regression.log.log_faults import LogCluster, overwrite_marker
from regression.scenario import IS_CONTROL, SetupError, poll_until, run_main

MARKER = b"CORRUPTION-MARKER"


def main():
    with LogCluster() as cluster:
        keys = cluster.write_keys("early", 100)
        cluster.write_keys("marker", 1, MARKER)
        # This moves the marker from the journal into a segment.
        cluster.write_large_values(range(300))
        cluster.wait_until_replicated()
        cluster.run_local("kill", "a", "b", "c")
        directory = cluster.get_log_directory("log-a1")
        if not IS_CONTROL and not overwrite_marker(directory, "segment-0-*", MARKER):
            raise SetupError("no segment of log-a1 has the marker")
        cluster.run_local("wipe", "log-b1", "log-c1")
        cluster.run_local("start", "a", "b", "c")
        if (result := cluster.force_recovery(timeout_s=30)) is None:
            raise SetupError("status did not ask for a forced recovery")
        if result.returncode:
            result = cluster.force_recovery(timeout_s=30)
        if result is None or result.returncode:
            return False, "expected the second forced recovery to succeed"
        if not IS_CONTROL and "unreadable" not in result.stdout:
            return False, "expected force-recover to state that the log is unreadable"
        if not IS_CONTROL and not poll_until(
            lambda: "quarantined" in str(cluster.get_problems()), 30
        ):
            return False, f"expected a quarantined log, got {cluster.get_problems()}"
        cluster.restart_data_nodes()
        missing_count = cluster.count_missing_keys(keys)
        return missing_count == 0, f"expected 0 of 100 keys missing, got {missing_count!r}"


run_main(main)
