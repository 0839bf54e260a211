"""A shard with one stalled log disk takes writes again once the other log processes have restarted.

1. Stall the disk of the log node in the primary's site (the trigger). The other two take writes.
2. Kill those two, and send the primary a write. Only the stalled member receives it.
3. Start them after 1 s.
4. Expected: a write succeeds within 15 s.
"""

from regression.log.log_faults import LogCluster, prefer_memory_file_system
from regression.log.stalled_member import leave_last_record_on_stalled_member
from regression.log.two_site_outage import can_write
from regression.scenario import poll_until, run_main

KNOWN_ISSUE = "an election after a log restart waits for the unsynced record of a stalled member"
IS_RACE_DEPENDENT = True  # On a busy machine, the primary can lose its lease before the write.


def main():
    prefer_memory_file_system()
    with LogCluster() as cluster:
        _, stall_path = leave_last_record_on_stalled_member(cluster)
        is_serving = bool(poll_until(lambda: can_write(cluster), 15))
        problems = cluster.get_problems()
        stall_path.unlink(missing_ok=True)
        if is_serving:
            return True, "the shard takes writes"
        return False, f"expected a write to succeed with two healthy members, got {problems}"


run_main(main)
