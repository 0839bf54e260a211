"""A blocking pop without a timeout hands each element to one client, also after a stall of the log.

1. Push one element. Pause two log nodes (the trigger), as two stalled disks would.
2. Send `BLPOP key 0` through a router, and resume the nodes after its reply, or after 5 s.
3. Expected: the client has the element, or the list still has it.
"""

import os
import select
import signal

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.support.queue_helpers import (
    QUEUE_KEY,
    call_checked,
    get_pid,
    get_router_address,
    read_queue_length,
)

IS_SOAK = True


def main():
    with Cluster(1, "--workers", 1, "--routers", "cluster") as cluster:
        cluster.wait_until_healthy()
        site_name = cluster.get_primary()["node"][5]
        pids = (
            []
            if IS_CONTROL
            else [get_pid(cluster, f"log-{name}1") for name in "abc" if name != site_name]
        )
        address = get_router_address(cluster, site_name)
        consumer = Connection(address, 60)
        call_checked(consumer, "RPUSH", QUEUE_KEY, "element")
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        consumer.send("BLPOP", QUEUE_KEY, 0)
        select.select([consumer.socket], [], [], 5)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        reply = consumer.receive()
        returned_count, remaining_count = int(isinstance(reply, list)), read_queue_length(address)
    return (
        returned_count + remaining_count == 1,
        f"expected 1 element; BLPOP got {reply[:60]!r}, and {remaining_count} remain",
    )


run_main(main)
