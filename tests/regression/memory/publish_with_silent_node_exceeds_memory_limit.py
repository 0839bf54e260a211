"""Pub/Sub messages neither take a node above 110% of max_memory, nor make another client's writes
fail.

1. max_memory is 256 MiB, with 150 MiB of data. One replica's data node is paused; the control
   pauses nothing.
2. A client publishes 100 KB messages to a channel without subscribers, at about 100 MB/s for 8 s.
3. Another client's SETs must not get OOM, and the node's peak resident memory must be at most 281
   MiB.
"""

import os
import time

from regression.support.limit_helpers import (
    PeriodicWriter,
    get_data_node_pids,
    get_peak_resident_mib,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    with Cluster(1, "--workers", 2, "--set", "data_nodes.max_memory=256MiB") as cluster:
        cluster.wait_until_healthy()
        pids, shard = get_data_node_pids(cluster), cluster.get_status()["shards"][0]
        primary, message = shard["primary"], os.urandom(100_000)
        publisher = Connection(primary["address"], 30)
        for batch in range(150):
            send_pipeline(
                publisher,
                [["SET", f"key:{batch}:{index}", os.urandom(10_000)] for index in range(100)],
            )
        time.sleep(2)
        writer = PeriodicWriter(primary["address"])
        if not IS_CONTROL:
            cluster.run_local("pause", shard["replicas"][0]["node"])
        start_time = time.monotonic()
        for index in range(8000):
            publisher.call("PUBLISH", "news", message)
            time.sleep(max(0, start_time + index / 1000 - time.monotonic()))
        reply_counts, peak_mib = writer.stop(), get_peak_resident_mib(pids)[primary["node"]]
        return (
            "OOM" not in reply_counts and peak_mib <= 281,
            f"expected no OOM and at most 281 MiB; got {reply_counts} and {peak_mib} MiB",
        )


run_main(main)
