"""One wrong clock does not extend a lifetime.

1. Each site is one machine with a data node and a log node. One site without the primary is down.
2. The wall clock of the other such machine is 0.9 s ahead. In the control, it is right.
3. The deadline of `SET lock 1 PX 30000` must be at most 30 s after its reply.
"""

import time

from regression.support.cluster_helpers import (
    Clocks,
    SmallCluster,
    call_checked,
    leave_two_machines,
)
from regression.scenario import IS_CONTROL, Router, poll_until, run_main

LIFETIME_MS = 30_000
TOLERANCE_MS = 300


def main():
    with Clocks() as clocks, SmallCluster(1, "log.lease_duration=1s") as cluster:
        primary, other_site, _ = leave_two_machines(cluster)
        clocks.set_wall_offset(
            0 if IS_CONTROL else 0.9, f"log-{other_site}1", f"data-{other_site}1"
        )
        client = Router([primary["address"]], 30)

        def find_excess_ms():
            call_checked(client, "SET", "lock", 1, "PX", LIFETIME_MS)
            max_deadline_ms = int(time.time() * 1000) + LIFETIME_MS
            excess_ms = call_checked(client, "PEXPIRETIME", "lock") - max_deadline_ms
            return excess_ms if excess_ms > TOLERANCE_MS else None

        excess_ms = poll_until(find_excess_ms, 15)
    return excess_ms is None, f"expected no longer lifetime; the excess in ms is {excess_ms}"


run_main(main)
