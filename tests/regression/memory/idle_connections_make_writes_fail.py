"""No client's reads or buffers make another client's writes fail.

1. max_memory is 256 MiB. The cluster has 100 MiB of data.
2. 8,000 clients connect to a replica. Each reads one value of 25 KB with READONLY and GET, and
   stays connected.
   In the control, each closes its connection after the read.
3. For 10 s, another client sends SET to the primary. No SET may get OOM, and no node may exceed 281
   MiB.
"""

import contextlib
import os
import time

from regression.support.limit_helpers import (
    PeriodicWriter,
    get_data_node_pids,
    get_peak_resident_mib,
    raise_open_file_limit,
    require_reply,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    raise_open_file_limit()
    with Cluster(1, "--workers", 2, "--set", "data_nodes.max_memory=256MiB") as cluster:
        cluster.wait_until_healthy()
        pids = get_data_node_pids(cluster)
        primary_address, replica_address, _ = cluster.get_addresses()
        client = Connection(primary_address, 30)
        for batch in range(100):
            send_pipeline(
                client,
                [["SET", f"key:{batch}:{index}", os.urandom(10_000)] for index in range(100)],
            )
        require_reply(client, "OK", "SET", "profile", os.urandom(25_000))
        time.sleep(1)
        readers = []
        for _ in range(8000):
            with contextlib.suppress(OSError):
                readers.append(Connection(replica_address))
                send_pipeline(readers[-1], [["READONLY"], ["GET", "profile"]])
                if IS_CONTROL:
                    readers.pop().close()
        writer = PeriodicWriter(primary_address)
        time.sleep(10)
        reply_counts, peak_mib = writer.stop(), max(get_peak_resident_mib(pids).values())
        return (
            "OOM" not in reply_counts and peak_mib <= 281,
            (
                "expected no OOM with 100 MiB of data, and a peak of at most 281 MiB; got"
                f" {reply_counts} and {peak_mib} MiB"
            ),
        )


run_main(main)
