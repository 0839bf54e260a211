"""A blocked client's close goes unnoticed if 256 KiB of its requests wait, so its BLPOP loses an
element.

1. A consumer sends BLPOP to the primary's direct address. There is no fault.
2. As a client that shares one connection does, it sends 3,000 GETs (360 KB) behind that. The
   control sends 10.
3. It closes the connection. A second later a producer pushes an element.
4. No consumer exists, so the element must be in the list.
"""

import time

from regression.clients.client_helpers import check_reply, send_pipeline
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        address = cluster.get_primary()["address"]
        producer, consumer = Connection(address), Connection(address)
        consumer.send("BLPOP", "jobs", 0)
        for _ in range(1 if IS_CONTROL else 300):
            send_pipeline(consumer, *[("GET", "k" * 100)] * 10)
            time.sleep(0.001)
        time.sleep(0.3)
        consumer.close()
        time.sleep(1)
        check_reply(producer.call("RPUSH", "jobs", "match-1"), 1)
        time.sleep(0.3)
        elements = producer.call("LRANGE", "jobs", 0, -1)
        return (
            elements == ["match-1"],
            f"expected ['match-1'] in the list, which has no consumer; got {elements}",
        )


run_main(main)
