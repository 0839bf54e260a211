"""After the router's process has stalled for 2 s, blocked commands get UNCERTAIN from a healthy
cluster.

1. Ten clients of a router wait in `BLPOP queue 0`. Every server keeps running and answering.
2. The router is suspended for 2 s, as by swapping or a migration of its virtual machine. The
   control is not.
3. Each queue gets an element, which its client must receive.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main, wait_until
from regression.support.router_helpers import (
    RouterProcess,
    call_checked,
    count_blocked_clients,
    get_endpoint,
    suspend_process,
)

IS_SOAK = True
CLIENT_COUNT = 10


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        endpoints = [get_endpoint(cluster, f"data-{site}1") for site in "abc"]
        with RouterProcess(endpoints) as router:
            clients = [Connection(router.address, 30) for _ in range(CLIENT_COUNT)]
            for index, client in enumerate(clients):
                client.send("BLPOP", f"queue{index}", 0)
            wait_until(
                lambda: count_blocked_clients(endpoints[0]) == CLIENT_COUNT,
                30,
                "the blocked clients",
            )
            if not IS_CONTROL:
                with suspend_process(router.process.pid):
                    time.sleep(2)
            time.sleep(0.5)
            producer = Connection(endpoints[0], 30)
            for index in range(CLIENT_COUNT):
                call_checked(producer, "RPUSH", f"queue{index}", "element")
            replies = [client.receive() for client in clients]
    failures = [
        reply for index, reply in enumerate(replies) if reply != [f"queue{index}", "element"]
    ]
    return (
        not failures,
        (
            f"expected {CLIENT_COUNT} elements; {len(failures)} BLPOP 0 got another reply"
            f" {failures[:1]}"
        ),
    )


run_main(main)
