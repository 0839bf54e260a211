"""CLIENT KILL of a site client loses a popped element if another request preceded its BLPOP.

1. Sites are 20 ms apart. A consumer on site b's address sends the pipeline SET heartbeat, BLPOP,
   reads the reply to SET, and is blocked. The control sends BLPOP after the reply to SET.
2. A producer pushes an element on the primary in site a, and an operator kills the consumer before
   the reply has reached site b.
3. The element must be in the list or be delivered.
"""

import time

from regression.clients.client_helpers import (
    check_reply,
    get_site_address,
    hand_over_shard,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

ROUND_COUNT = 5


def is_element_lost(site_address, producer, key):
    consumer, operator = Connection(site_address), Connection(site_address)
    consumer_id = consumer.call("CLIENT", "ID")
    commands = [("SET", "heartbeat", 1), ("BLPOP", key, 0)]
    send_pipeline(consumer, *commands[: 1 if IS_CONTROL else 2])
    check_reply(consumer.receive(), "OK")
    if IS_CONTROL:
        consumer.send(*commands[1])
    time.sleep(0.5)
    producer.send("RPUSH", key, "job")
    check_reply(operator.call("CLIENT", "KILL", "ID", consumer_id), 1)
    check_reply(producer.receive(), 1)
    return consumer.receive() != [key, "job"] and producer.call("LLEN", key) == 0


def main():
    with Cluster(1, "--workers", 1, "--site-delay-ms", 20) as cluster:
        hand_over_shard(cluster, "data-a1")
        producer = Connection(cluster.get_primary()["address"])
        site_address = get_site_address(cluster, "b")
        lost_count = sum(
            is_element_lost(site_address, producer, f"jobs{index}") for index in range(ROUND_COUNT)
        )
        return lost_count == 0, f"expected no lost element; lost {lost_count} of {ROUND_COUNT}"


run_main(main)
