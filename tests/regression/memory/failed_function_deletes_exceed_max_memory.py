"""On an endpoint, FUNCTION DELETE of a missing library stores its name on every shard, without a
limit.

1. An empty cluster has 8 shards and a max_memory of 128 MiB.
2. One client sends FUNCTION DELETE with 100 different names of 500 kB to a cluster endpoint. Each
   gets an error. The control sends them to a primary's direct address.
3. No data node may exceed 110% of max_memory, and another client's SET must succeed.
"""

import os

from regression.support.guard_helpers import get_endpoint, read_highest_peak_mib
from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, run_main

KNOWN_ISSUE = "failed function deletes exceed max memory"
IS_SOAK = True
MAX_MEMORY_MIB = 128
REQUEST_COUNT = 100
NAME_BYTES = 500_000


def main():
    with Cluster(
        8, "--workers", 1, "--set", f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB"
    ) as cluster:
        address = cluster.get_primary()["address"] if IS_CONTROL else get_endpoint(cluster, "a")
        connection = Connection(address, 30)
        for _ in range(REQUEST_COUNT):
            if connection.call("FUNCTION", "DELETE", os.urandom(NAME_BYTES // 2).hex()) is NO_REPLY:
                connection = Connection(address, 30)
        write_reply = Connection(get_endpoint(cluster, "b"), 30).call("SET", "key", "value")
        peak_mib = read_highest_peak_mib(cluster)
    return (
        peak_mib <= 1.1 * MAX_MEMORY_MIB and not write_reply.startswith("OOM"),
        (
            f"expected at most {1.1 * MAX_MEMORY_MIB:.0f} MiB on each data node, and no OOM in an"
            f" empty cluster; the highest peak is {peak_mib} MiB, and SET got {write_reply!r}"
        ),
    )


run_main(main)
