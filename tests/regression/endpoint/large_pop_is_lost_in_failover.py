"""A blocking pop hands each element to one client, also if its reply exceeds 1 MiB.

1. The sites are 30 ms apart. A client blocks in BLPOP on the endpoint of a site without the
   primary.
2. Push an element of 16 MB (the control pushes 16 KB). Kill the primary once the push is
   acknowledged.
3. Expected: the client has the element, or the list still has it.
"""

import os
import signal

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main, wait_until
from regression.support.queue_helpers import (
    QUEUE_KEY,
    call_checked,
    get_endpoint,
    get_pid,
    read_queue_length,
)

IS_SOAK = True


def main():
    with Cluster(
        1, "--workers", 1, "--site-delay-ms", 30, "--set", "server.write_timeout=20s"
    ) as cluster:
        cluster.wait_until_healthy()
        primary = cluster.get_primary()
        primary_pid = get_pid(cluster, primary["node"])
        endpoint = get_endpoint(cluster, "data-b1" if primary["node"] != "data-b1" else "data-c1")
        producer, consumer = Connection(primary["address"], 30), Connection(endpoint, 60)
        consumer.send("BLPOP", QUEUE_KEY, 0)
        wait_until(
            lambda: "total_blocking_keys:1" in producer.call("INFO", "clients"),
            20,
            "the blocked pop",
        )
        call_checked(producer, "RPUSH", QUEUE_KEY, os.urandom(16_000 if IS_CONTROL else 16_000_000))
        wait_until(lambda: producer.call("LLEN", QUEUE_KEY) == 0, 20, "the commit of the pop")
        os.kill(primary_pid, signal.SIGKILL)
        reply = consumer.receive()
        returned_count, remaining_count = int(isinstance(reply, list)), read_queue_length(endpoint)
    outcome = "the element" if returned_count else repr(reply[:60])
    return (
        returned_count + remaining_count == 1,
        f"expected 1 element; BLPOP got {outcome}, and {remaining_count} remain",
    )


run_main(main)
