"""Resident memory stays within 110% of max_memory.

1. max_memory is 256 MiB, and the cluster is empty. 1,000 clients subscribe to a channel on one
   node.
2. One client publishes one message of 1 MiB. The control publishes 1 KiB.
3. The peak resident memory of every data node must be at most 281 MiB.
"""

import time

from regression.support.limit_helpers import (
    MIB,
    get_data_node_pids,
    get_peak_resident_mib,
    raise_open_file_limit,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    raise_open_file_limit()
    with Cluster(1, "--set", "data_nodes.max_memory=256MiB") as cluster:
        cluster.wait_until_healthy()
        pids, address = get_data_node_pids(cluster), cluster.get_primary()["address"]
        subscribers = [Connection(address) for _ in range(1000)]
        for subscriber in subscribers:
            subscriber.call("SUBSCRIBE", "news")
        reply = Connection(address, 20).call(
            "PUBLISH", "news", b"x" * (1024 if IS_CONTROL else MIB)
        )
        received_count = sum(isinstance(subscriber.receive(), list) for subscriber in subscribers)
        time.sleep(1)
        peak_mib = max(get_peak_resident_mib(pids).values())
        return (
            peak_mib <= 281,
            (
                f"expected a peak of at most 281 MiB; got {peak_mib} MiB "
                f"(PUBLISH replied {reply!r}, {received_count} subscribers got the message)"
            ),
        )


run_main(main)
