"""Through a router, one crash causes no error and loses no popped element of under 1 MiB.

1. The log disks have 64 MiB. Push 20,000 elements of 300 bytes.
2. Store other keys until SET gets OOM (the trigger).
3. 32 clients pop through the router of the primary's site. Kill the primary.
4. Expected: the returned and the remaining elements add up to 20,000.
"""

import os
import signal

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main, wait_until
from regression.support.queue_helpers import (
    Consumers,
    fill_until_refused,
    get_pid,
    get_router_address,
    push_elements,
    read_queue_length,
)

IS_SOAK = True
ELEMENT_COUNT = 20_000


def main():
    with Cluster(
        1,
        "--workers",
        1,
        "--site-delay-ms",
        10,
        "--routers",
        "cluster",
        "--set",
        "server.write_timeout=20s",
        "--set",
        "log_nodes.max_disk_size=64MiB",
        "--set",
        "log.journal_size=4MiB",
    ) as cluster:
        cluster.wait_until_healthy()
        producer = Connection(cluster.get_primary()["address"], 30)
        push_elements(producer, ELEMENT_COUNT, 300)
        if not IS_CONTROL:
            fill_until_refused(producer, 200_000, 5)
        node_name = cluster.get_primary()["node"]
        primary_pid, address = get_pid(cluster, node_name), get_router_address(
            cluster, node_name[5]
        )
        consumers = Consumers(address, 32)
        wait_until(lambda: len(consumers.element_sizes) > 200, 30, "200 pops")
        os.kill(primary_pid, signal.SIGKILL)
        count_at_crash = len(consumers.element_sizes)
        wait_until(
            lambda: len(consumers.element_sizes) + len(consumers.errors) > count_at_crash + 200,
            60,
            "later pops",
        )
        consumers.stop()
        lost_count = ELEMENT_COUNT - len(consumers.element_sizes) - read_queue_length(address)
    return (
        lost_count == 0,
        f"expected no lost element, got {lost_count}; errors: {consumers.count_errors()}",
    )


run_main(main)
