"""On an endpoint, one crash of another node causes no error for a write whose reply is under 1 MiB.

1. Memory and disks are plentiful. Push 600 elements of 400 KB.
2. 150 clients (the control has 10) pop them through the endpoint of a site without the primary.
3. Kill the primary once 160 elements have left the list.
4. Expected: the returned and the remaining elements add up to 600.
"""

import os
import signal

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main, wait_until
from regression.support.queue_helpers import (
    QUEUE_KEY,
    Consumers,
    get_endpoint,
    get_pid,
    push_elements,
    read_queue_length,
)

IS_SOAK = True
ELEMENT_COUNT = 600


def main():
    with Cluster(
        1, "--workers", 1, "--site-delay-ms", 10, "--set", "server.write_timeout=20s"
    ) as cluster:
        cluster.wait_until_healthy()
        push_elements(Connection(cluster.get_primary()["address"], 30), ELEMENT_COUNT, 400_000)
        primary = cluster.get_primary()
        primary_pid, observer = get_pid(cluster, primary["node"]), Connection(
            primary["address"], 30
        )
        endpoint = get_endpoint(cluster, "data-b1" if primary["node"] != "data-b1" else "data-c1")
        consumers = Consumers(endpoint, 10 if IS_CONTROL else 150)
        wait_until(lambda: observer.call("LLEN", QUEUE_KEY) <= ELEMENT_COUNT - 160, 60, "160 pops")
        os.kill(primary_pid, signal.SIGKILL)
        consumers.stop()
        lost_count = ELEMENT_COUNT - len(consumers.element_sizes) - read_queue_length(endpoint)
    return (
        lost_count == 0,
        f"expected no lost element, got {lost_count}; errors: {consumers.count_errors()}",
    )


run_main(main)
