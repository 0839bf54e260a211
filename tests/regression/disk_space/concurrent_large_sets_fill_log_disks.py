"""Concurrent large writes cannot fill the log's disks. They get OOM, and writes resume after
FLUSHALL.

1. Four shards share log disks of 200 MiB.
2. Four clients, one for each shard, SET a value of 30 MB at the same time, in three rounds.
   In the control, they send values of 100 KB in 900 rounds.
3. After FLUSHALL, SET and GET must succeed on every shard within 30 s.
"""

import collections
import concurrent.futures
import os

from regression.support.limit_helpers import try_flush_and_write
from regression.scenario import IS_CONTROL, Cluster, Connection, Router, poll_until, run_main


HASH_TAGS = ["b", "c", "d", "a"]  # The tag at index i belongs to shard i of 4.


def main():
    with Cluster(
        4,
        "--workers",
        2,
        "--set",
        "log_nodes.max_disk_size=200MiB",
        "--set",
        "log.journal_size=8MiB",
    ) as cluster:
        cluster.wait_until_healthy()
        addresses, value = [cluster.get_addresses(index) for index in range(4)], os.urandom(
            100_000 if IS_CONTROL else 30_000_000
        )
        clients, reply_counts = [
            Connection(copies[0], 40) for copies in addresses
        ], collections.Counter()
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            for round_index in range(900 if IS_CONTROL else 3):
                replies = pool.map(
                    lambda client, tag: client.call("SET", f"{{{tag}}}:{round_index}", value),
                    clients,
                    HASH_TAGS,
                )
                reply_counts.update(reply.split()[0] for reply in replies)
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            results = pool.map(
                lambda copies, tag: poll_until(
                    lambda: try_flush_and_write(Router(copies), tag), 30
                ),
                addresses,
                HASH_TAGS,
            )
            stopped_count = list(results).count(None)
        return (
            stopped_count == 0,
            (
                f"expected every shard to recover after FLUSHALL; {stopped_count} of 4 did not. "
                f"The SETs got {dict(reply_counts)}"
            ),
        )


run_main(main)
