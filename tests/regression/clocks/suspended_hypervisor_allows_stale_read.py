"""A read from a primary is linearizable, with the default read mode.

1. The primary and its site's log node are guests of one hypervisor, and `machine` is not set.
2. Suspend both with their clocks stopped, and cut their site off. In the control, only the
   primary's clocks stop.
3. A successor acknowledges `SET key new`. Resume both guests, whose clocks continue from where they
   stopped.
4. A GET that is sent to the former primary after the SET must not return the old value.
"""

import os
import signal
import time

from regression.support.cluster_helpers import (
    Clocks,
    SmallCluster,
    call_checked,
    get_site,
    get_site_address,
)
from regression.scenario import IS_CONTROL, Connection, run_main, wait_until


def main():
    with Clocks() as clocks, SmallCluster(1, "log.lease_duration=300ms") as cluster:
        cluster.run_local("kill", "a", "b", "c")
        cluster.replace_in_configuration("machine = ", "# machine = ")
        cluster.run_local("start", "a", "b", "c")
        cluster.wait_until_healthy()
        primary = cluster.get_primary()
        site, reader = get_site(primary["node"]), Connection(primary["address"])
        guest_names = [primary["node"], f"log-{site}1"]
        stopped_names, pids = guest_names[: 1 if IS_CONTROL else 2], [
            cluster.get_pid(name) for name in guest_names
        ]
        call_checked(reader, "SET", "key", "old")
        time.sleep(1)
        call_checked(reader, "GET", "key")
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        clocks.stop_clocks(*stopped_names)
        cluster.run_local("isolate", site)
        writer_address = get_site_address("b" if site == "a" else "a")
        wait_until(
            lambda: Connection(writer_address).call("SET", "key", "new") == "OK", 30, "a successor"
        )
        reader.send("GET", "key")
        clocks.resume_clocks(*stopped_names)
        for pid in reversed(pids):
            os.kill(pid, signal.SIGCONT)
        reply = reader.receive()
    return reply != "old", f"expected 'new' or an error, got {reply[:40]!r}"


run_main(main)
