"""Resident memory stays within 110% of max_memory, on a replica too.

1. max_memory is 512 MiB. Eight clients of a replica each GET a value of 40 MB, and read about 15 MB
   of it per second.
   The control has no such clients.
2. Meanwhile another client creates strings of 100 MB with three SETRANGE commands. Each may succeed
   or get OOM.
3. The replica's peak resident memory must be at most 563 MiB.
"""

import threading
import time

from regression.support.limit_helpers import (
    get_data_node_pids,
    get_peak_resident_mib,
    require_reply,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


VALUE_BYTES = 40_000_000


def read_slowly(address):
    connection = Connection(address, 30)
    require_reply(connection, "OK", "READONLY")
    try:
        while True:
            connection.send("GET", "large")
            if not connection.stream.readline().startswith(b"$"):
                return
            for _ in range(VALUE_BYTES // 100_000):
                connection.stream.read(100_000)
                time.sleep(0.006)
            connection.stream.readline()
    except OSError:
        return


def main():
    with Cluster(1, "--workers", 2, "--set", "data_nodes.max_memory=512MiB") as cluster:
        cluster.wait_until_healthy()
        pids, shard = get_data_node_pids(cluster), cluster.get_status()["shards"][0]
        replica, client = shard["replicas"][0], Connection(shard["primary"]["address"], 30)
        require_reply(client, VALUE_BYTES, "SETRANGE", "large", VALUE_BYTES - 1, "x")
        time.sleep(5)
        for _ in range(0 if IS_CONTROL else 8):
            threading.Thread(target=read_slowly, args=(replica["address"],), daemon=True).start()
            time.sleep(0.05)
        time.sleep(0.3)
        replies = [
            client.call("SETRANGE", f"bitmap:{index}", 100_000_000, "x") for index in range(3)
        ]
        time.sleep(3)
        peak_mib = get_peak_resident_mib(pids)[replica["node"]]
        return (
            peak_mib <= 563,
            (
                f"expected at most 563 MiB; the replica's peak is {peak_mib} MiB; SETRANGE got"
                f" {replies}"
            ),
        )


run_main(main)
