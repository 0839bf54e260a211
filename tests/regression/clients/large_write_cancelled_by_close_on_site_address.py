"""On a site address, a large write is cancelled if its client closes the connection with a reply
unread.

1. The primary is in site a, and has a sorted set of 600,000 members. There is no fault.
2. A client of site b's address pipelines SET and ZUNIONSTORE. The control uses the primary's direct
   address.
3. It closes the connection 30 ms later, without reading.
4. The result must exist within 15 s.
"""

import time

from regression.clients.client_helpers import (
    check_reply,
    get_site_address,
    hand_over_shard,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, poll_until, run_main


BATCH_COUNT, BATCH_SIZE = 30, 20_000


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        primary_address = cluster.get_primary()["address"]
        observer = Connection(primary_address, 30)
        for batch in range(BATCH_COUNT):
            pairs = [
                part for index in range(BATCH_SIZE) for part in (index, f"player:{batch}:{index}")
            ]
            check_reply(observer.call("ZADD", "{board}final", *pairs), BATCH_SIZE)
        client = Connection(primary_address if IS_CONTROL else get_site_address(cluster, "b"))
        check_reply(client.call("EXISTS", "{board}next"), 0)
        send_pipeline(
            client,
            ("SET", "{board}state", "halving"),
            ("ZUNIONSTORE", "{board}next", 1, "{board}final", "WEIGHTS", 0.5),
        )
        time.sleep(0.03)
        client.close()
        member_count = poll_until(lambda: observer.call("ZCARD", "{board}next"), 15) or 0
        return (
            member_count == BATCH_COUNT * BATCH_SIZE,
            f"expected a result of {BATCH_COUNT * BATCH_SIZE} members; got {member_count}",
        )


run_main(main)
