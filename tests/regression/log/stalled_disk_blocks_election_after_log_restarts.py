"""A shard with one stalled log disk takes writes again once the other log processes have restarted.

1. Stall the disk of the log node in the primary's site (the trigger). The other two take writes.
2. Kill those two, and send the primary a write. Only the stalled member receives it.
3. Start them after 1 s.
4. Expected: a write succeeds within 15 s.
"""

import time
from pathlib import Path

from regression.log.disk_shim import start_with_disk_fault
from regression.log.log_faults import LOG_NODES, LogCluster, prefer_memory_file_system
from regression.log.two_site_outage import can_write
from regression.scenario import IS_CONTROL, Connection, poll_until, run_main

KNOWN_ISSUE = "an election after a log restart waits for the unsynced record of a stalled member"
IS_RACE_DEPENDENT = True  # On a busy machine, the primary can lose its lease before the write.


def main():
    prefer_memory_file_system()
    with LogCluster() as cluster:
        stall_path = Path(cluster.directory) / "stall"
        primary = cluster.get_primary()
        stalled_name = primary["node"].replace("data", "log")
        other_names = sorted(set(LOG_NODES) - {stalled_name})
        cluster.run_local("kill", stalled_name)
        start_with_disk_fault(cluster, stalled_name, STALL_WHILE_FILE_EXISTS=stall_path)
        cluster.wait_until_healthy()
        connection = Connection(primary["address"])
        if not IS_CONTROL:
            stall_path.touch()
        cluster.write_keys("old", 10)
        cluster.run_local("pause", *other_names)
        connection.send("SET", "uncommitted", "value")
        cluster.run_local("kill", *other_names)
        time.sleep(1)
        cluster.run_local("start", *other_names)
        is_serving = bool(poll_until(lambda: can_write(cluster), 15))
        problems = cluster.get_problems()
        stall_path.unlink(missing_ok=True)
        if is_serving:
            return True, "the shard takes writes"
        return False, f"expected a write to succeed with two healthy members, got {problems}"


run_main(main)
