"""A hung router does not stop the pops of other clients.

1. Twelve clients of a router send BLPOP. The router is paused, except in the control.
2. Another client supplies twelve elements of 1 MB, which the pops take.
3. That client then pops 1 kB from another list of the shard, through an endpoint.
4. Expected: it gets the element within 5 s.
"""

import os
import time

from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import find_tag

IS_SOAK = True
CONSUMER_COUNT = 12
ELEMENT_BYTES = 1_000_000
MAX_POP_DURATION_S = 5


def main():
    cluster = SmallCluster(4, "data_nodes.max_memory=256MiB")
    cluster.options += ["--routers", "standalone"]
    with cluster:
        routers = cluster.get_status()["routers"]
        primary, tag = cluster.get_primary(0), find_tag(cluster, 0)
        router = next(item for item in routers if item["site"] != primary["node"][5])
        client = Connection(primary["address"], 60)
        for _ in range(CONSUMER_COUNT):
            call_checked(client, "RPUSH", f"{tag}staged", os.urandom(ELEMENT_BYTES))
        consumers = [Connection(router["address"], 5) for _ in range(CONSUMER_COUNT)]
        for consumer in consumers:
            consumer.send("BLPOP", f"{tag}jobs", 0)
        time.sleep(1)
        if not IS_CONTROL:
            cluster.run_local("pause", f"router-{router['site']}")
        call_checked(client, "RENAME", f"{tag}staged", f"{tag}jobs")
        call_checked(client, "RPUSH", f"{tag}small", "x" * 1000)
        time.sleep(1)
        other_client = Connection(cluster.get_status()["sites"][2]["standalone_endpoints"][0], 60)
        start_time = time.monotonic()
        reply = other_client.call("LPOP", f"{tag}small")
        duration_s = time.monotonic() - start_time
    return (
        duration_s < MAX_POP_DURATION_S and not isinstance(reply, ErrorReply),
        f"the small pop took {duration_s:.2f} s, and got {reply[:160]!r}",
    )


if __name__ == "__main__":
    run_main(main)
