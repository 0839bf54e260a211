"""If an election waits for a member with a stalled disk, `status` names it and a step that works.

1. Stall the disk of one log node (the trigger). Only it receives a write while the others restart.
2. Kill that log node once `status` advises it.
3. Expected: the shard takes writes, and the acknowledged keys read back.
"""

from regression.log.log_faults import LogCluster, prefer_memory_file_system
from regression.log.stalled_member import leave_last_record_on_stalled_member
from regression.log.two_site_outage import can_write
from regression.scenario import poll_until, run_main


def main():
    prefer_memory_file_system()
    with LogCluster() as cluster:
        stalled_name, stall_path = leave_last_record_on_stalled_member(cluster)

        def follow_advice():
            advice = " ".join(problem["advice"] for problem in cluster.get_status()["problems"])
            if f"if the disk of {stalled_name} stays stalled, kill that log node" in advice:
                cluster.run_local("kill", stalled_name, check=False)
                stall_path.unlink(missing_ok=True)
            elif not stall_path.exists() and f"start or reconnect {stalled_name}" in advice:
                # A stall of the test's machine can keep the copies from observing the restarts.
                if poll_until(lambda: can_write(cluster), 5):
                    return True
                print(f"starting {stalled_name}")
                cluster.run_local("start", stalled_name, check=False)
            return can_write(cluster)

        is_serving = poll_until(follow_advice, 60)
        problems = cluster.get_status()["problems"]
        stall_path.unlink(missing_ok=True)
        if not is_serving:
            return False, f"expected advice that ends the outage, got {problems}"
        missing_count = cluster.count_missing_keys([f"old:{index}" for index in range(10)])
        return missing_count == 0, f"expected 0 of 10 keys missing, got {missing_count!r}"


run_main(main)
