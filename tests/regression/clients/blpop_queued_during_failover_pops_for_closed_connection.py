"""A gateway forwards the BLPOP of a connection that closed while the request waited for a failover.

1. The primary data-a1 is killed, with sites 20 ms apart. The control leaves that out.
2. A consumer sends BLPOP for an empty list to site b's address, and closes its connection 10 ms
   later.
3. After another 10 ms, a producer pushes an element through the same address.
4. No consumer exists, so the element must be in the list.
"""

import os
import signal
import time

from regression.clients.client_helpers import check_reply, get_site_address, hand_over_shard
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    with Cluster(1, "--workers", 1, "--site-delay-ms", 20) as cluster:
        hand_over_shard(cluster, "data-a1")
        site_address = get_site_address(cluster, "b")
        primary_pid = cluster.get_nodes(name="data-a1")[0]["pid"]
        producer, consumer = Connection(site_address), Connection(site_address)
        for connection in (producer, consumer):
            check_reply(connection.call("LLEN", "jobs"), 0)
        if not IS_CONTROL:
            os.kill(primary_pid, signal.SIGKILL)
        time.sleep(0.06)
        consumer.send("BLPOP", "jobs", 0)
        time.sleep(0.01)
        consumer.close()
        time.sleep(0.01)
        check_reply(producer.call("RPUSH", "jobs", "match-1"), 1)
        time.sleep(0.5)
        elements = producer.call("LRANGE", "jobs", 0, -1)
        return (
            elements == ["match-1"],
            f"expected ['match-1'] in the list, which has no consumer; got {elements}",
        )


run_main(main)
