"""OOM means that the data has reached max_memory. Freed allocations do not make other writes fail.

1. max_memory is 512 MiB, and the cluster is empty. A client sends a small SET every 10 ms.
2. Another client sends 150 APPENDs of 1 MB to one key. The control spreads them over 150 keys.
   This is repeated six times, with a FLUSHALL and a pause of 4 s in between.
3. The data stays below 30% of max_memory, so no small SET may get OOM.
"""

import os
import time

from regression.support.limit_helpers import (
    PeriodicWriter,
    get_data_node_pids,
    get_peak_resident_mib,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    with Cluster(1, "--workers", 2, "--set", "data_nodes.max_memory=512MiB") as cluster:
        cluster.wait_until_healthy()
        pids, address, chunk = (
            get_data_node_pids(cluster),
            cluster.get_primary()["address"],
            os.urandom(1_000_000),
        )
        client, writer = Connection(address, 30), PeriodicWriter(address)
        for _ in range(6):
            for index in range(150):
                client.call("APPEND", f"file:{index if IS_CONTROL else 0}", chunk)
            time.sleep(1)
            client.call("FLUSHALL")
            time.sleep(4)
        reply_counts = writer.stop()
        return (
            "OOM" not in reply_counts,
            (
                "expected no OOM with at most 150 MB of data; the small SETs got "
                f"{reply_counts}, and the peaks in MiB are {get_peak_resident_mib(pids)}"
            ),
        )


run_main(main)
