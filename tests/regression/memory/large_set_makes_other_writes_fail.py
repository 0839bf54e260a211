"""The buffers of one large SET neither exceed 110% of max_memory, nor make another client's writes
fail.

1. max_memory is 512 MiB. The cluster has 230 MiB of data. A client sends a small SET every 10 ms.
2. Another client sets one key to a value of 60 MB, three times. Each may succeed or get OOM. The
   control sends 1 MB.
3. The data stays below 60% of max_memory, so no small SET may get OOM. No node may exceed 563 MiB.
"""

import contextlib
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
    with Cluster(1, "--workers", 2, "--set", "data_nodes.max_memory=512MiB") as cluster:
        cluster.wait_until_healthy()
        pids, address = get_data_node_pids(cluster), cluster.get_primary()["address"]
        client = Connection(address, 30)
        for batch in range(230):
            send_pipeline(
                client,
                [["SET", f"key:{batch}:{index}", os.urandom(10_000)] for index in range(100)],
            )
        writer, value = PeriodicWriter(address), os.urandom(1_000_000 if IS_CONTROL else 60_000_000)
        for _ in range(3):
            time.sleep(2)
            with contextlib.suppress(OSError):
                Connection(address, 30).call("SET", "large", value)
            time.sleep(2)
            client.call("DEL", "large")
        reply_counts, peak_mib = writer.stop(), get_peak_resident_mib(pids)
        return (
            "OOM" not in reply_counts and max(peak_mib.values()) <= 563,
            (
                f"expected no OOM and at most 563 MiB; the small SETs got {reply_counts}, and the"
                f" peaks are {peak_mib}"
            ),
        )


run_main(main)
