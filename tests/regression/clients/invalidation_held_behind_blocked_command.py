"""After a change of primary, a blocked client of a site address gets no invalidation at all.

1. A connection to site b's address enables CLIENT TRACKING, reads a key and blocks in XREAD BLOCK
   0.
2. `cluster failover` hands the shard from site a to site c. The control leaves that out.
3. Another client changes the key.
4. The connection must get an invalidation of that key or of all keys within 5 s, or be closed.
"""

import time

from regression.clients.client_helpers import (
    PushConnection,
    check_reply,
    get_site_address,
    hand_over_shard,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        address = get_site_address(cluster, "b")
        writer, reader = Connection(address), PushConnection(address)
        check_reply(writer.call("SET", "price", "old"), "OK")
        time.sleep(0.2)
        check_reply(reader.call("CLIENT", "TRACKING", "ON"), "OK")
        check_reply(reader.call("GET", "price"), "old")
        reader.send("XREAD", "BLOCK", 0, "STREAMS", "events", "0-0")
        time.sleep(0.5)
        if not IS_CONTROL:
            hand_over_shard(cluster, "data-c1")
        time.sleep(0.5)
        check_reply(writer.call("SET", "price", "new"), "OK")
        is_invalidated = reader.wait_for_invalidation("price", 5)
        return (
            is_invalidated,
            (
                "expected an invalidation of 'price' within 5 s; got"
                f" {'one' if is_invalidated else 'none'}"
            ),
        )


run_main(main)
