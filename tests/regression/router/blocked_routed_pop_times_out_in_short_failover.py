"""Through a router, blocked pops get UNCERTAIN in a failover that ends within write_timeout.

1. `write_timeout` is 4 s and the lease 3.3 s. 20 clients of a router block in `BLPOP queue:N 0`, 80
   ms apart.
2. Five seconds later, the node with the router's endpoint and the primary is paused. The control
   pauses nothing.
3. An INCR through the router succeeds within `write_timeout`, which shows that the failover was
   short enough.
4. Each queue then gets an element, and each pop must return it, as it does on another node's
   endpoint.
"""

import os
import signal
import time

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main

IS_SOAK = True
CLIENT_COUNT = 20
START_INTERVAL_S = 0.08
BLOCKED_DURATION_S = 5
WRITE_TIMEOUT_S = 4


def start_pop(address, index):
    connection = Connection(address, timeout_s=20)
    connection.send("BLPOP", f"queue:{index}", 0)
    time.sleep(START_INTERVAL_S)
    return connection


def main():
    with Cluster(
        1,
        "--workers",
        1,
        "--routers",
        "standalone",
        "--set",
        "log.lease_duration=3300ms",
        "--set",
        f"server.write_timeout={WRITE_TIMEOUT_S}s",
    ) as cluster:
        cluster.wait_until_healthy()
        node = cluster.get_nodes(name=cluster.get_primary()["node"])[0]
        address = next(
            router["address"]
            for router in cluster.get_status()["routers"]
            if router["site"] == node["site"]
        )
        writer = Connection(address, timeout_s=20)
        # An endpoint that has never had a pending request ignores the time that the router has
        # already waited.
        other_clients = [
            start_pop(site["standalone_endpoints"][0], "unused")
            for site in cluster.get_status()["sites"]
        ]
        consumers = [start_pop(address, index) for index in range(CLIENT_COUNT)]
        time.sleep(BLOCKED_DURATION_S)

        if not IS_CONTROL:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            start_time = time.monotonic()
            reply = writer.call("INCR", "counter")
            failover_s = time.monotonic() - start_time
            if reply != 1 or failover_s >= WRITE_TIMEOUT_S:
                raise SetupError(f"INCR got {reply} after {failover_s:.1f} s")
            for index in range(CLIENT_COUNT):
                writer.call("RPUSH", f"queue:{index}", "element")
            failures = [
                reply
                for index, consumer in enumerate(consumers)
                if (reply := consumer.receive()) != [f"queue:{index}", "element"]
            ]
        finally:
            os.kill(node["pid"], signal.SIGCONT)
            for connection in other_clients:
                connection.close()
        return (
            not failures,
            (
                f"expected no failed pop in a failover of {failover_s:.1f} s, "
                f"got {len(failures)} of {CLIENT_COUNT}: {failures[:1]}"
            ),
        )


run_main(main)
