"""Large writes cannot fill the log's disks. They get OOM, and writes resume after FLUSHALL.

1. Four shards share log disks of 160 MiB. No fault is injected.
2. Four clients, one for each shard, SET a value of 45 MB at the same time, in three rounds.
   They use an endpoint. In the control they use the direct addresses.
3. Expected: after FLUSHALL, SET and GET succeed on every shard within 40 s.
"""

import collections
import os
import time
from concurrent.futures import ThreadPoolExecutor

from regression.scenario import IS_CONTROL, Cluster, Connection, Router, poll_until, run_main
from regression.support.queue_helpers import get_endpoint

IS_SOAK = True
HASH_TAGS = ["b", "c", "d", "a"]  # The tag at index i belongs to shard i of 4.


def try_flush_and_write(addresses, key):
    router = Router(addresses)
    router.call("DEL", key, deadline_s=2)  # This connects the router to the primary.
    router.call("FLUSHALL", deadline_s=2)
    time.sleep(3)
    return (
        router.call("SET", key, 1, deadline_s=2) == "OK"
        and router.call("GET", key, deadline_s=2) == "1"
    )


def main():
    with Cluster(
        4,
        "--workers",
        2,
        "--set",
        "log_nodes.max_disk_size=160MiB",
        "--set",
        "log.journal_size=8MiB",
    ) as cluster, ThreadPoolExecutor(4) as pool:
        cluster.wait_until_healthy()
        shard_addresses, value = [cluster.get_addresses(index) for index in range(4)], os.urandom(
            45_000_000
        )
        endpoint = get_endpoint(cluster, "data-a1")
        clients = [
            Connection(addresses[0] if IS_CONTROL else endpoint, 40)
            for addresses in shard_addresses
        ]
        reply_counts = collections.Counter()
        for round_index in range(3):
            replies = pool.map(
                lambda client, tag: client.call("SET", f"{{{tag}}}:{round_index}", value),
                clients,
                HASH_TAGS,
            )
            reply_counts.update(reply.split()[0] for reply in replies)
        results = pool.map(
            lambda addresses, tag: poll_until(lambda: try_flush_and_write(addresses, tag), 40),
            shard_addresses,
            HASH_TAGS,
        )
        stopped_count = list(results).count(None)
        problems = (
            [problem["message"][:120] for problem in cluster.get_status()["problems"]]
            if stopped_count
            else []
        )
    return (
        stopped_count == 0,
        (
            f"expected every shard to recover after FLUSHALL; {stopped_count} of 4 did not. "
            f"The SETs got {dict(reply_counts)}. {problems[:3]}"
        ),
    )


run_main(main)
