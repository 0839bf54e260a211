"""A cluster takes writes while two of its sites can reach each other.

1. Site c goes silent. Within a second, the machine of log-b1 reboots with its disk intact.
   In the control, that reboot follows 4 s later. All data nodes of sites a and b keep running.
2. Expected: a write succeeds within 20 s.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, run_main
from regression.support.outage_helpers import check_shard_serves, wait_for_write
from regression.support.queue_helpers import get_endpoint

KNOWN_ISSUE = "log reboot after site loss stops shard"
IS_SOAK = True


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        addresses = [get_endpoint(cluster, "data-a1")]
        wait_for_write(addresses)
        cluster.run_local("isolate", "c")
        if IS_CONTROL:
            # The connections to site c time out, and the primary excludes its member.
            time.sleep(4)
            wait_for_write(addresses)
        cluster.run_local("kill", "--reboot", "log-b1")
        cluster.run_local("start", "log-b1")
        return check_shard_serves(cluster, addresses)


run_main(main)
