"""A pop keeps its element although two primaries crash while its reply is in flight.

1. Data-b1 is the primary. Delay data-a1, so that large replies reach it slowly and data-c1 wins
   the next election.
2. Pop an element of 36 MB through the endpoint of data-a1. Kill data-b1 once the pop has committed.
3. Kill data-c1 while it sends the stored reply, except in the control.
4. Expected: the client gets the element, or it is still in its list.
"""

import os
import signal
import time

from regression.scenario import (
    IS_CONTROL,
    Connection,
    HealthyCluster,
    run_keelkv,
    run_main,
    wait_until,
)
from regression.support.cluster_helpers import call_checked

ELEMENT = "x" * 36_000_000
SETTINGS = ("server.write_timeout=60s", "controller.spread_primaries_after=1h")
RESEND_DELAY_S = 0.4


def main():
    options = [word for setting in SETTINGS for word in ("--set", setting)]
    with HealthyCluster(1, "--workers", 1, *options) as cluster:
        if cluster.get_primary()["node"] != "data-b1":
            run_keelkv(
                "cluster", "failover", "--address", cluster.address, "--shard", 0, "--to", "data-b1"
            )
        pids = {node["name"]: node["pid"] for node in cluster.get_nodes(role="data")}
        client = Connection(cluster.get_status()["sites"][0]["cluster_endpoints"][0], 60)
        observer = Connection(cluster.get_primary()["address"], 60)
        call_checked(client, "RPUSH", "queue", ELEMENT)
        time.sleep(1)
        cluster.run_local("delay", "data-a1", "--delay-ms", 30)
        client.send("LPOP", "queue")
        wait_until(lambda: observer.call("LLEN", "queue") != 1, 60, "the pop")
        os.kill(pids["data-b1"], signal.SIGKILL)
        wait_until(lambda: cluster.get_primary()["node"] != "data-b1", 60, "a new primary")
        time.sleep(RESEND_DELAY_S)
        if not IS_CONTROL:
            os.kill(pids["data-c1"], signal.SIGKILL)
        reply = client.receive()
        cluster.run_local("heal")
        length = call_checked(client, "LLEN", "queue")
    return reply == ELEMENT or length == 1, f"got {reply!r:.80}, and the list has {length} elements"


run_main(main)
