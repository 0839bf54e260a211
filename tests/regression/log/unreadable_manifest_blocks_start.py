"""A log node with one unreadable manifest starts from the other.

1. Write 10 keys, and kill log-b1.
2. Start it on a disk that returns EIO for the first sector of manifest-0 until that is rewritten
   (the trigger).
3. Expected: the cluster is healthy within 20 s.
"""

from regression.log.disk_shim import start_with_disk_fault
from regression.scenario import IS_CONTROL, poll_until, run_main
from regression.log.log_faults import LogCluster


def main():
    with LogCluster() as cluster:
        cluster.write_keys("key", 10)
        cluster.run_local("kill", "log-b1")
        start_with_disk_fault(
            cluster, "log-b1", UNREADABLE_FILE="absent" if IS_CONTROL else "manifest-0"
        )
        is_healthy = poll_until(
            lambda: cluster.get_node("log-b1")["pid"] and not cluster.get_problems(), 20
        )
        cluster.print_output("log-b1", line_count=2)
        return bool(is_healthy), f"expected no problem within 20 s, got {cluster.get_problems()}"


run_main(main)
