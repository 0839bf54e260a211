"""Resident memory stays within 110% of max_memory while many clients track the same keys.

1. max_memory is 256 MiB, and the cluster is empty. 1,000 clients send CLIENT TRACKING ON BCAST to
   the primary.
   The control has 10 such clients.
2. One client sends one MSET of 5,000 keys with names of 100 bytes.
3. The peak resident memory of every data node must be at most 281 MiB.
"""

import time

from regression.support.limit_helpers import (
    get_data_node_pids,
    get_peak_resident_mib,
    raise_open_file_limit,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    raise_open_file_limit()
    with Cluster(1, "--workers", 2, "--set", "data_nodes.max_memory=256MiB") as cluster:
        cluster.wait_until_healthy()
        pids, address = get_data_node_pids(cluster), cluster.get_primary()["address"]
        trackers = [Connection(address) for _ in range(10 if IS_CONTROL else 1000)]
        for tracker in trackers:
            send_pipeline(tracker, [["HELLO", 3], ["CLIENT", "TRACKING", "ON", "BCAST"]])
        reply = Connection(address, 30).call(
            "MSET", *(word for index in range(5000) for word in (f"{{a}}{index:097}", 1))
        )
        time.sleep(5)
        peak_mib = max(get_peak_resident_mib(pids).values())
        return (
            peak_mib <= 281,
            f"expected a peak of at most 281 MiB; got {peak_mib} MiB (MSET replied {reply!r})",
        )


run_main(main)
