"""A snapshot's buffers neither take a node above 110% of max_memory, nor make writes fail.

1. max_memory is 256 MiB, with 160 MB of data. A log node writes snapshots at 10 MiB/s.
2. An operator requests a snapshot, and a client then sends EXPIRE for every key. The control sends
   TTL instead.
3. Another client's SETs must not get OOM, and no data node may exceed 281 MiB.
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
    with Cluster(
        1,
        "--workers",
        2,
        "--set",
        "data_nodes.max_memory=256MiB",
        "--set",
        "snapshots.min_log_size=1GiB",
        "--set",
        "snapshots.max_write_size_per_second=10MiB",
    ) as cluster:
        cluster.wait_until_healthy()
        pids, address = get_data_node_pids(cluster), cluster.get_primary()["address"]
        client, batches = Connection(address, 30), [
            [f"key:{batch}:{index}" for index in range(100)] for batch in range(160)
        ]
        for keys in batches:
            send_pipeline(client, [["SET", key, os.urandom(10_000)] for key in keys])
        time.sleep(2)
        writer = PeriodicWriter(address)
        client.call("KEELKV", "SNAPSHOT", 0)
        time.sleep(0.3)
        for keys in batches:
            send_pipeline(
                client, [["TTL", key] if IS_CONTROL else ["EXPIRE", key, 1000] for key in keys]
            )
        time.sleep(5)
        reply_counts, peak_mib = writer.stop(), max(get_peak_resident_mib(pids).values())
        return (
            "OOM" not in reply_counts and peak_mib <= 281,
            f"expected no OOM and at most 281 MiB; got {reply_counts} and {peak_mib} MiB",
        )


run_main(main)
