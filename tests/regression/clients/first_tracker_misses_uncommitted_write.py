"""The first tracking client of a port is never told of a write that was uncommitted when it enabled
tracking.

1. All clients use the address of site a, which has the primary. There is no fault.
2. A writer sends SET key new. 0.5 ms later a reader sends CLIENT TRACKING ON and GET key.
   In the control, the reader has enabled tracking before the write.
3. If GET returns the old value, an invalidation must follow within 1 s. There are 10 rounds.
"""

import time

from regression.clients.client_helpers import (
    PushConnection,
    check_reply,
    get_site_address,
    hand_over_shard,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


ROUND_COUNT = 10


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        address = get_site_address(cluster, "a")
        writer, old_count, stale_count = Connection(address), 0, 0
        for index in range(ROUND_COUNT):
            key, reader = f"price:{index}", PushConnection(address)
            check_reply(writer.call("SET", key, "old"), "OK")
            if IS_CONTROL:
                check_reply(reader.call("CLIENT", "TRACKING", "ON"), "OK")
            writer.send("SET", key, "new")
            time.sleep(0.0005)
            send_pipeline(reader, ("CLIENT", "TRACKING", "ON"), ("GET", key))
            check_reply(reader.get_reply(), "OK")
            value = reader.get_reply()
            check_reply(writer.receive(), "OK")
            old_count += value == "old"
            stale_count += value == "old" and not reader.wait_for_invalidation(key, 1)
            reader.close()
            time.sleep(0.1)
        return (
            stale_count == 0,
            (
                f"expected an invalidation after each of {old_count} reads of the old value; "
                f"{stale_count} got none"
            ),
        )


run_main(main)
