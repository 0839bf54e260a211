"""A gateway resends the BLPOP of a closed connection, which pops an element that was pushed later.

1. The primary data-a1 is paused. The control leaves that out.
2. A consumer sends BLPOP to site b's address, and closes its connection 20 ms later. The list is
   empty.
3. Another 20 ms later a producer sends RPUSH to the same address, and gets a success reply.
4. No consumer exists, so the element must be in the list.
"""

import signal
import time

from regression.clients.client_helpers import (
    check_reply,
    get_site_address,
    hand_over_shard,
    send_signal,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        site_address = get_site_address(cluster, "b")
        producer, consumer = Connection(site_address), Connection(site_address)
        check_reply(consumer.call("LLEN", "jobs"), 0)
        if not IS_CONTROL:
            send_signal(cluster, "data-a1", signal.SIGSTOP)
        consumer.send("BLPOP", "jobs", 0)
        time.sleep(0.02)
        consumer.close()
        time.sleep(0.02)
        check_reply(producer.call("RPUSH", "jobs", "match-1"), 1)
        time.sleep(0.5)
        elements = producer.call("LRANGE", "jobs", 0, -1)
        send_signal(cluster, "data-a1", signal.SIGCONT)
        return (
            elements == ["match-1"],
            f"expected ['match-1'] in the list, which has no consumer; got {elements}",
        )


run_main(main)
