"""A router tells the RESP3 receiver of a tracking REDIRECT when its invalidations have ended.

1. One connection of a router tracks a key, and redirects its invalidations to another. That one
   does not subscribe to __redis__:invalidate (the trigger; in the control it does).
2. All data nodes stop until the router has closed the tracking connection. They start again, and
   the key changes.
3. Expected: the receiver gets an invalidation, or is closed.
"""

import os
import select

from harness import wait_until
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

DATA_NODES = ("data-a1", "data-b1", "data-c1")


def is_readable(connection, timeout_s):
    return bool(select.select([connection.socket], [], [], timeout_s)[0])


def main():
    os.environ["KEELKV_ROUTER_SILENCE_TIMEOUT"] = "1h"
    with Cluster(1, "--routers", "standalone") as cluster:
        cluster.wait_until_healthy()
        address = cluster.get_status()["routers"][0]["address"]
        receiver, tracker = Connection(address, 30), Connection(address, 30)
        receiver.call("HELLO", 3)
        receiver_id = receiver.call("CLIENT", "ID")
        if IS_CONTROL:
            receiver.call("SUBSCRIBE", "__redis__:invalidate")
        tracker.call("CLIENT", "TRACKING", "ON", "REDIRECT", receiver_id)
        tracker.call("GET", "key")
        cluster.run_local("pause", *DATA_NODES)
        cluster.run_local("kill", *DATA_NODES)
        wait_until(lambda: is_readable(tracker, 1), "the router closes the tracking connection")
        cluster.run_local("start", *DATA_NODES)
        cluster.wait_until_healthy()
        Connection(address, 30).call("SET", "key", "new")
        return is_readable(receiver, 30), "expected an invalidation or the end of the connection"


run_main(main)
