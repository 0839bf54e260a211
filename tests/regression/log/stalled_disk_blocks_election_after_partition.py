"""A shard with one stalled log disk takes writes again once a partition has healed.

1. Stall the disk of the log node in the primary's site. Writes continue on the other two.
2. Isolate all sites, and send the primary a write (the trigger). Only the stalled member receives
   it, and cannot sync it.
3. Heal the partition after 3 s. No process has restarted.
4. Expected: a write succeeds within 20 s.
"""

import time
from pathlib import Path

from regression.log.disk_shim import start_with_disk_fault
from regression.log.log_faults import LogCluster
from regression.log.two_site_outage import can_write
from regression.scenario import IS_CONTROL, Connection, poll_until, run_main


def main():
    with LogCluster() as cluster:
        stall_path = Path(cluster.directory) / "stall"
        primary = cluster.get_primary()
        site = primary["node"][len("data-")]
        cluster.run_local("kill", f"log-{site}1")
        start_with_disk_fault(cluster, f"log-{site}1", STALL_WHILE_FILE_EXISTS=stall_path)
        cluster.wait_until_healthy()
        connection = Connection(primary["address"])
        stall_path.touch()
        cluster.write_keys("old", 10)
        for other_site in sorted(set("abc") - {site}):
            cluster.run_local("isolate", other_site)
        if not IS_CONTROL:
            connection.send("SET", "uncommitted", "value")
        time.sleep(3)
        cluster.run_local("heal")
        if poll_until(lambda: can_write(cluster), 20):
            stall_path.unlink()
            return True, "the shard takes writes"
        problems = cluster.get_problems()
        stall_path.unlink()
        return False, f"expected a write to succeed with two healthy members, got {problems}"


run_main(main)
