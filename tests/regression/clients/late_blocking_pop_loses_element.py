"""GLIDE discards the element of a blocking pop whose reply an outage delays beyond its deadline.

1. GLIDE sends `BLPOP jobs 3` to the address of site b. The primary is in site a.
2. After 1 s, the data node of site b is paused. The control leaves that out.
3. A producer pushes an element. The node resumes when the call has ended.
4. The consumer must have the element, or it must be in the list.
"""

import signal
import time

from regression.clients.client_helpers import get_site_address, hand_over_shard, send_signal
from regression.clients.stock_clients import BlockingConsumer
from regression.scenario import IS_CONTROL, Cluster, Router, run_main

KNOWN_ISSUE = "late blocking pop loses element"
IS_RACE_DEPENDENT = True


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        producer = Router([get_site_address(cluster, "a")])
        with BlockingConsumer(get_site_address(cluster, "b")) as consumer:
            time.sleep(1)
            if not IS_CONTROL:
                send_signal(cluster, "data-b1", signal.SIGSTOP)
            producer.call("RPUSH", "jobs", "job")
            elements = consumer.wait_for_elements()
            send_signal(cluster, "data-b1", signal.SIGCONT)
            remaining_elements = producer.call("LRANGE", "jobs", 0, -1)
        return [*elements, *remaining_elements] == ["job"], (
            f"expected 'job' once; the consumer got {elements}, and the list has "
            f"{remaining_elements}"
        )


run_main(main)
