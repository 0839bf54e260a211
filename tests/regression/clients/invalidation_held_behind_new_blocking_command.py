"""On a site address, an invalidation just after a blocking command is held until that command ends.

1. The primary is in site a, and the sites are 5 ms apart. There is no fault.
2. A connection to site b's address enables CLIENT TRACKING and reads a key. Another client changes
   the key.
3. At once after that write's reply, the connection sends XREAD BLOCK 0. The control sends it 0.2 s
   before the write.
4. An invalidation must arrive within 2 s. There are five rounds.
"""

import time

from regression.clients.client_helpers import (
    PushConnection,
    check_reply,
    get_site_address,
    hand_over_shard,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


ROUND_COUNT = 5
BLOCKING_COMMAND = ("XREAD", "BLOCK", 0, "STREAMS", "events", "0-0")


def main():
    with Cluster(1, "--workers", 1, "--site-delay-ms", 5) as cluster:
        hand_over_shard(cluster, "data-a1")
        address, writer, stale_count = (
            get_site_address(cluster, "b"),
            Connection(cluster.get_primary()["address"]),
            0,
        )
        for index in range(ROUND_COUNT):
            key, reader = f"price:{index}", PushConnection(address)
            check_reply(reader.call("CLIENT", "TRACKING", "ON"), "OK")
            check_reply(reader.call("GET", key), None)
            if IS_CONTROL:
                reader.send(*BLOCKING_COMMAND)
                time.sleep(0.2)
            check_reply(writer.call("SET", key, "new"), "OK")
            if not IS_CONTROL:
                reader.send(*BLOCKING_COMMAND)
            stale_count += not reader.wait_for_invalidation(key, 2)
            reader.close()
        return (
            stale_count == 0,
            f"expected an invalidation in each of {ROUND_COUNT} rounds; {stale_count} got none",
        )


run_main(main)
