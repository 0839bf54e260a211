"""A slow MULTI block is stopped after 1 s, delays no other shard, and stays within 110% of
max_memory.

1. Two shards share one worker, and max_memory is 256 MiB. A client reads from shard 1 every 10 ms.
2. Another client sends MULTI, 10,000 times COMMAND, and EXEC to the same node's copy of shard 0.
   In the control, the block has PING instead.
3. No read may take over 1.5 s, and the node's peak resident memory must be at most 281 MiB.
"""

import threading
import time

from regression.support.limit_helpers import (
    get_data_node_pids,
    get_peak_resident_mib,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    with Cluster(2, "--workers", 1, "--set", "data_nodes.max_memory=256MiB") as cluster:
        cluster.wait_until_healthy()
        pids, shards = get_data_node_pids(cluster), cluster.get_status()["shards"]
        primary = shards[1]["primary"]
        other_copy = next(
            copy
            for copy in [shards[0]["primary"], *shards[0]["replicas"]]
            if copy["node"] == primary["node"]
        )
        reader, client = Connection(primary["address"], 60), Connection(other_copy["address"], 60)
        send_pipeline(client, [["MULTI"]] + [["PING" if IS_CONTROL else "COMMAND"]] * 10_000)
        client.send("EXEC")
        waiter = threading.Thread(target=client.stream.readline)
        waiter.start()
        max_wait_s, deadline = 0, time.monotonic() + 2
        while waiter.is_alive() or time.monotonic() < deadline:
            start_time = time.monotonic()
            reader.call("GET", "{a}")
            max_wait_s = max(max_wait_s, time.monotonic() - start_time)
            time.sleep(0.01)
        peak_mib = max(get_peak_resident_mib(pids).values())
        return (
            max_wait_s <= 1.5 and peak_mib <= 281,
            (
                "expected reads of the other shard within 1.5 s and at most "
                f"281 MiB; got {max_wait_s:.1f} s and {peak_mib} MiB"
            ),
        )


run_main(main)
