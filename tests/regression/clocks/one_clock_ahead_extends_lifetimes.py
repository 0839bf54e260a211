"""One wrong clock does not extend a lifetime.

1. Each site is one machine with a data node and a log node. One site without the primary is down.
2. The wall clock of the other such machine is an hour ahead. In the control, it is right.
3. Send `SET lock 1 EX 2`. Then the third site returns, and the clock is corrected.
4. If the SET was acknowledged, the lock must be gone 6 s after it.
"""

import time

from regression.support.cluster_helpers import (
    Clocks,
    SmallCluster,
    call_checked,
    leave_two_machines,
)
from regression.scenario import IS_CONTROL, Connection, Router, run_main


def main():
    with Clocks() as clocks, SmallCluster(1, "log.lease_duration=1s") as cluster:
        primary, fast_site, dark_site = leave_two_machines(cluster)
        clocks.set_wall_offset(0 if IS_CONTROL else 3600, f"log-{fast_site}1", f"data-{fast_site}1")
        time.sleep(4)
        reply = Connection(primary["address"]).call("SET", "lock", 1, "EX", 2)
        cluster.run_local("start", dark_site)
        clocks.set_wall_offset(0, f"log-{fast_site}1", f"data-{fast_site}1")
        time.sleep(6)
        lifetime_s = call_checked(Router(cluster.get_addresses()), "TTL", "lock")
    return (
        reply != "OK" or lifetime_s == -2,
        (
            f"expected TTL -2 or a refusal; SET EX 2 got {reply[:40]!r}, and 6 s later TTL is"
            f" {lifetime_s}"
        ),
    )


run_main(main)
