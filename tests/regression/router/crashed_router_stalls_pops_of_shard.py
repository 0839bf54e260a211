"""The crash of a router that has a large pop in flight delays no client of another endpoint.

1. A router's client blocks for 20 MB of a list. The router hangs, the pop executes, and the router
   is killed. In the control, the router resumes and delivers the reply before it is killed.
2. A client of another site's endpoint pops an element of 1 kB from another list of the shard.
3. Expected: that takes less than 5 s.
"""

import os
import time

from regression.scenario import IS_CONTROL, Connection, run_main, wait_until
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.router_helpers import count_blocked_clients

IS_SOAK = True
ELEMENT_COUNT = 20
SMALL_ELEMENT = "x" * 1000
MAX_POP_DURATION_S = 5


def main():
    cluster = SmallCluster(4, "data_nodes.max_memory=256MiB")
    cluster.options += ["--routers", "standalone"]
    with cluster:
        status = cluster.get_status()
        address = status["sites"][0]["standalone_endpoints"][0]
        client = Connection(address, 60)
        for _ in range(ELEMENT_COUNT):
            call_checked(client, "RPUSH", "{queue}staged", os.urandom(1_000_000))
        call_checked(client, "RPUSH", "{queue}small", SMALL_ELEMENT)
        consumer = Connection(status["routers"][2]["address"], 60)
        consumer.send("BLMPOP", 0, 1, "{queue}large", "LEFT", "COUNT", ELEMENT_COUNT)
        wait_until(lambda: count_blocked_clients(address), 30, "the blocked pop")
        cluster.run_local("pause", "router-c")
        call_checked(client, "RENAME", "{queue}staged", "{queue}large")
        wait_until(lambda: client.call("LLEN", "{queue}large") == 0, 30, "the large pop")
        if IS_CONTROL:
            cluster.run_local("resume", "router-c")
            consumer.receive()
            call_checked(consumer, "GET", "{queue}absent")
            time.sleep(1)
        cluster.run_local("kill", "router-c")
        start_time = time.monotonic()
        reply = client.call("LPOP", "{queue}small")
        duration_s = time.monotonic() - start_time
    return (
        duration_s < MAX_POP_DURATION_S and len(reply) == len(SMALL_ELEMENT),
        f"the small pop took {duration_s:.2f} s, and got {reply[:60]!r}",
    )


if __name__ == "__main__":
    run_main(main)
