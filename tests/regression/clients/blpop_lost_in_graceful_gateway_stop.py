"""A planned stop of a gateway loses elements that are popped for its blocked clients.

1. The primary is in site a, and the sites are 5 ms apart. 800 consumers send one BLPOP each to site
   b's address.
2. A producer pushes one element every 4 ms to the primary.
3. data-b1 gets SIGTERM. The control leaves that out.
4. Each acknowledged element must have reached a consumer or be in the list.
"""

import signal
import time

from regression.clients.client_helpers import get_site_address, hand_over_shard, send_signal
from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main


CONSUMER_COUNT = 800


def main():
    with Cluster(1, "--workers", 1, "--site-delay-ms", 5) as cluster:
        hand_over_shard(cluster, "data-a1")
        site_address = get_site_address(cluster, "b")
        consumers = [Connection(site_address) for _ in range(CONSUMER_COUNT)]
        for consumer in consumers:
            consumer.send("BLPOP", "jobs", 0)
        time.sleep(1)
        producer = Connection(cluster.get_primary()["address"])
        if not IS_CONTROL:
            send_signal(cluster, "data-b1", signal.SIGTERM)
        for index in range(CONSUMER_COUNT):
            producer.send("RPUSH", "jobs", index)
            time.sleep(0.004)
        if not all(isinstance(producer.receive(), int) for _ in range(CONSUMER_COUNT)):
            raise SetupError("an RPUSH failed")
        replies = [consumer.receive() for consumer in consumers]
        delivered = {reply[1] for reply in replies if isinstance(reply, list)}
        remaining = set(producer.call("LRANGE", "jobs", 0, -1))
        lost = sorted(set(map(str, range(CONSUMER_COUNT))) - delivered - remaining)
        return (
            not lost,
            (
                f"expected each of {CONSUMER_COUNT} elements at a consumer or in the list;"
                f" {len(delivered)} delivered, {len(remaining)} in the list, {len(lost)} lost"
                f" {lost[:8]}"
            ),
        )


run_main(main)
