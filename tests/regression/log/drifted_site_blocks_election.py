"""A site that returns from a partition forms a quorum, although all of its clocks have lost time.

1. Isolate site c. The clocks of its machines lose 3 s meanwhile (the trigger).
2. Pause site a, and end the isolation.
3. Expected: a write succeeds within 8 s.
"""

import time

from regression.support.cluster_helpers import Clocks
from regression.log.log_faults import LogCluster
from regression.log.two_site_outage import can_write
from regression.scenario import IS_CONTROL, poll_until, run_main

KNOWN_ISSUE = "drifted site blocks election"
IS_RACE_DEPENDENT = True  # On a busy machine, log-c1 may not have received the primary's time.
DRIFTING_NODES = () if IS_CONTROL else ("log-c1", "data-c1")


def main():
    with Clocks() as clocks, LogCluster() as cluster:
        time.sleep(3)  # The primary sends its time once a second.
        cluster.run_local("isolate", "c")
        clocks.stop_clocks(*DRIFTING_NODES)
        time.sleep(3)
        clocks.resume_clocks(*DRIFTING_NODES)
        cluster.run_local("pause", "a")
        time.sleep(3)  # The connections to site a time out.
        cluster.run_local("heal")
        cluster.seeds = cluster.seeds[1:]
        if poll_until(lambda: can_write(cluster), 8):
            return True, "the shard takes writes"
        return False, f"expected a write to succeed with two sites, got {cluster.get_problems()}"


run_main(main)
