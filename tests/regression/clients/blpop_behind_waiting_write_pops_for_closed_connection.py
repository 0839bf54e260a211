"""A BLPOP that is pipelined behind a waiting write takes an element after its client has closed.

1. A list has one element, and the primary has CLIENT PAUSE WRITE.
2. A consumer sends the pipeline SET heartbeat, BLPOP, and closes its connection. The control
   omits SET.
3. A second later the pause ends. No consumer exists, so the element must be in the list.
"""

import time

from regression.clients.client_helpers import (
    check_reply,
    get_site_address,
    hand_over_shard,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def list_remaining_elements(primary_address, consumer_address, key):
    operator = Connection(primary_address)
    consumer = Connection(consumer_address)
    check_reply(consumer.call("RPUSH", key, "job"), 1)
    check_reply(operator.call("CLIENT", "PAUSE", 10000, "WRITE"), "OK")
    time.sleep(0.1)
    send_pipeline(consumer, *([] if IS_CONTROL else [("SET", "heartbeat", 1)]), ("BLPOP", key, 0))
    time.sleep(0.1)
    consumer.close()
    time.sleep(1)
    check_reply(operator.call("CLIENT", "UNPAUSE"), "OK")
    time.sleep(0.3)
    return operator.call("LRANGE", key, 0, -1)


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        primary_address = cluster.get_primary()["address"]
        addresses = {"direct": primary_address, "site": get_site_address(cluster, "b")}
        lists = {
            name: [
                list_remaining_elements(primary_address, address, f"{name}{index}")
                for index in range(3)
            ]
            for name, address in addresses.items()
        }
        is_kept = all(elements == ["job"] for rounds in lists.values() for elements in rounds)
        return is_kept, f"expected ['job'] in each list, which has no consumer; got {lists}"


run_main(main)
