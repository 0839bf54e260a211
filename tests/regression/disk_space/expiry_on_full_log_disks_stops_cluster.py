"""On full disks, reads, expiry and snapshots go on, and writes resume once data is deleted.

1. Four shards share log disks of 48 MiB. A client writes keys `{tag}:seen:<64 hex digits>` with the
   value 1 to
   all of them for 35 s, and gets OOM long before the end.
2. All keys expire 40 s after the start. In the control, they have a lifetime of a day.
3. Fifteen seconds later, DBSIZE must get a number. After FLUSHALL, SET and GET must succeed within
   20 s.
"""

import concurrent.futures
import os
import time

from regression.support.limit_helpers import try_flush_and_write
from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    Router,
    SetupError,
    poll_until,
    run_main,
)


HASH_TAGS = ["b", "c", "d", "a"]  # The tag at index i belongs to shard i of 4.


def main():
    with Cluster(
        4,
        "--workers",
        2,
        "--set",
        "log_nodes.max_disk_size=48MiB",
        "--set",
        "log.journal_size=4MiB",
    ) as cluster:
        cluster.wait_until_healthy()
        addresses, expiry_time = [cluster.get_addresses(index) for index in range(4)], int(
            time.time()
        ) + 40
        clients, refusal_count = [Connection(copies[0], 40) for copies in addresses], 0
        options = ["EX", 86_400] if IS_CONTROL else ["EXAT", expiry_time]
        while time.time() < expiry_time - 5:
            for client, tag in zip(clients, HASH_TAGS):
                pairs = [
                    word
                    for _ in range(500)
                    for word in (f"{{{tag}}}:seen:{os.urandom(32).hex()}", 1)
                ]
                if str(client.call("MSETEX", 500, *pairs, *options)).startswith("OOM"):
                    refusal_count += 1
                    time.sleep(0.01)
        if refusal_count == 0:
            raise SetupError("the disks were not full within 35 s")
        time.sleep(expiry_time + 15 - time.time())
        key_counts = [client.call("DBSIZE") for client in clients]
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            results = pool.map(
                lambda copies, tag: poll_until(
                    lambda: try_flush_and_write(Router(copies), tag), 20
                ),
                addresses,
                HASH_TAGS,
            )
            stopped_count = list(results).count(None)
        return (
            stopped_count == 0 and all(isinstance(count, int) for count in key_counts),
            (
                f"expected key counts and recovery; {stopped_count} of 4 shards take no write after"
                f" FLUSHALL; DBSIZE got {[str(count).split()[0] for count in key_counts]}"
            ),
        )


run_main(main)
