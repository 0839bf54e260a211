"""A replica that is cut off stops serving after 10 s, but does not invalidate its clients' caches.

1. Site b is isolated, except in the control. Clients still reach it.
2. Four seconds later, a READONLY tracking connection reads a key from its replica.
3. The key changes in site a. Within 25 s, the connection must get an invalidation or be closed,
   as a subscriber is.
"""

import time

from regression.clients.client_helpers import PushConnection, check_reply, hand_over_shard
from regression.scenario import IS_CONTROL, ErrorReply, HealthyCluster, Router, run_main, wait_until


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        writer = Router([cluster.address])
        wait_until(lambda: writer.call("SET", "price", "old") == "OK", 30, "the first write")
        wait_until(lambda: writer.call("WAIT", 2, 1000) == 2, 30, "both replicas")
        reader = PushConnection(cluster.get_nodes(name="data-b1")[0]["address"])
        check_reply(reader.call("READONLY"), "OK")
        if not IS_CONTROL:
            cluster.run_local("isolate", "b")
        time.sleep(4)
        check_reply(reader.call("CLIENT", "TRACKING", "ON"), "OK")
        if isinstance(reply := reader.call("GET", "price"), ErrorReply):
            return True, f"nothing was cached, because GET got {reply}"
        wait_until(lambda: writer.call("SET", "price", "new") == "OK", 30, "the second write")
        is_invalidated = reader.wait_for_invalidation("price", 25)
        return is_invalidated, f"expected an invalidation or a close; got one: {is_invalidated}"


run_main(main)
