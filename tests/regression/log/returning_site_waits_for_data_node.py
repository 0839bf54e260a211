"""A shard takes writes while two of its log nodes and one of its copies run. No machine reboots.

1. Kill site a, and write a key.
2. Kill site c, and then data-b1 (the trigger). Log-b1 keeps running.
3. Start site a.
4. Expected: a write succeeds within 20 s.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, run_main
from regression.support.outage_helpers import check_shard_serves, wait_for_write
from regression.support.queue_helpers import get_endpoint

KNOWN_ISSUE = "returning site waits for data node"
IS_SOAK = True


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        returning_addresses = [get_endpoint(cluster, "data-a1"), cluster.address]
        other_addresses = [get_endpoint(cluster, "data-b1")]
        cluster.run_local("kill", "a")
        wait_for_write(other_addresses)
        time.sleep(2)  # The primary excludes the member of site a.
        wait_for_write(other_addresses)
        cluster.run_local("kill", "c")
        if not IS_CONTROL:
            cluster.run_local("kill", "data-b1")
        cluster.run_local("start", "a")
        return check_shard_serves(cluster, returning_addresses)


run_main(main)
