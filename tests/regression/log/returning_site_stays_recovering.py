"""A shard serves once the first of two failed sites returns without a reboot.

The sites are named as if the primary were in site a, which runs throughout.

1. Isolate site b (the trigger), and write 10 keys. Kill its processes, and heal the partition.
2. Kill site c.
3. Start site b, whose disk and shared memory are intact.
4. Expected: a write succeeds within 15 s, and every key reads back.
"""

import time

from regression.log.log_faults import LogCluster, prefer_memory_file_system
from regression.log.two_site_outage import can_write
from regression.scenario import IS_CONTROL, poll_until, run_main


def main():
    prefer_memory_file_system()
    with LogCluster() as cluster:
        primary = cluster.get_primary()
        first_site, second_site = sorted(set("abc") - {primary["node"][len("data-")]})
        cluster.seeds = [primary["address"]]
        cluster.run_local("kill" if IS_CONTROL else "isolate", first_site)
        time.sleep(3)
        keys = cluster.write_keys("old", 10)
        if not IS_CONTROL:
            cluster.run_local("kill", first_site)
            cluster.run_local("heal")
        time.sleep(1)
        cluster.wait_until_excluded(f"log-{first_site}1")
        cluster.run_local("kill", second_site)
        time.sleep(1)
        cluster.run_local("start", first_site)
        if not poll_until(lambda: can_write(cluster), 15):
            return False, f"expected a write with two sites, got {cluster.get_problems()}"
        missing_count = cluster.count_missing_keys(keys)
        return missing_count == 0, f"expected 0 of 10 keys missing, got {missing_count!r}"


run_main(main)
