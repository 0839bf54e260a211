"""A returning data node does not exceed max_memory, and a rebuilt copy fits where its source did.

1. max_memory is 512 MiB. The shard has 220 MB of small keys, and one string of 200 MB that APPENDs
   have built.
   No snapshot is due yet, so a rebuild replays the log.
   The control has 200 strings of 1 MB instead.
2. One replica's data node is killed and started again, up to twelve times.
3. Its peak resident memory must be at most 563 MiB, and another client's SETs must not get OOM
   meanwhile.
"""

import os
import time

from regression.support.limit_helpers import (
    PeriodicWriter,
    get_data_node_pids,
    get_peak_resident_mib,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main, wait_until


def main():
    with Cluster(
        1,
        "--workers",
        2,
        "--set",
        "data_nodes.max_memory=512MiB",
        "--set",
        "snapshots.min_log_size=1GiB",
    ) as cluster:
        cluster.wait_until_healthy()
        shard = cluster.get_status()["shards"][0]
        client, node_name = (
            Connection(shard["primary"]["address"], 30),
            shard["replicas"][0]["node"],
        )
        for index in range(200):
            key = f"file:{index if IS_CONTROL else 0}"
            wait_until(
                lambda: isinstance(client.call("APPEND", key, os.urandom(1_000_000)), int),
                20,
                "APPEND",
            )
        for batch in range(220):
            requests = [["SET", f"key:{batch}:{index}", os.urandom(10_000)] for index in range(100)]
            wait_until(
                lambda: set(send_pipeline(client, requests)) == {"OK"}, 20, "a batch of SETs"
            )
        time.sleep(5)
        writer, peaks_mib = PeriodicWriter(shard["primary"]["address"]), []
        for _ in range(12):
            cluster.run_local("kill", node_name)
            cluster.run_local("start", node_name)
            time.sleep(6)
            peaks_mib.append(get_peak_resident_mib(get_data_node_pids(cluster))[node_name])
            if peaks_mib[-1] > 563:
                break
        reply_counts = writer.stop()
        return (
            "OOM" not in reply_counts and max(peaks_mib) <= 563,
            (
                f"expected at most 563 MiB and no OOM; the node's peaks are {peaks_mib} MiB, and"
                f" the SETs got {reply_counts}"
            ),
        )


run_main(main)
