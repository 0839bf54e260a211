"""One XADD that wakes many readers on an endpoint takes the primary's node far beyond max_memory.

1. The nodes of one shard have a max_memory of 256 MiB, and no data. No fault occurs.
2. 3,000 clients of another site's endpoint block in XREAD on one stream. In the control they use
   the direct address.
3. One XADD adds an entry of 200 KB. Every client reads its reply at once.
4. No node's resident size may have exceeded 110% of max_memory.
"""

import os

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main, wait_until
from regression.support.load_helpers import (
    ClientPool,
    count_blocked_clients,
    encode_request,
    get_cluster_endpoints,
    get_data_node_pids,
    raise_file_limit,
    read_memory_mib,
)

KNOWN_ISSUE = "woken stream readers exceed max memory"
IS_SOAK = True
MAX_MEMORY_MIB = 256
READER_COUNT = 3000
ENTRY_BYTES = 200_000


def main():
    raise_file_limit()
    with Cluster(
        1, "--workers", 2, "--set", f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB"
    ) as cluster:
        cluster.wait_until_healthy()
        pids, primary = get_data_node_pids(cluster), cluster.get_primary()
        other_endpoint = get_cluster_endpoints(cluster)[2 if primary["node"] == "data-b1" else 1]
        address = primary["address"] if IS_CONTROL else other_endpoint
        connection, pool = Connection(address, 60), ClientPool()
        for client in pool.add_clients(address, "readers", READER_COUNT):
            pool.send_request(client, encode_request("XREAD", "BLOCK", 0, "STREAMS", "events", 0))
        wait_until(
            lambda: count_blocked_clients(connection) == READER_COUNT, 60, "the blocked readers"
        )
        connection.send("XADD", "events", "*", "state", os.urandom(ENTRY_BYTES))
        if not pool.run_clients(90, lambda: pool.outcomes["readers"].total() >= READER_COUNT):
            raise SetupError(
                f"not all readers have an outcome after 90 s: {dict(pool.outcomes['readers'])}"
            )
        peak_sizes = {name: read_memory_mib(pid, "VmHWM") for name, pid in pids.items()}
        return (
            max(peak_sizes.values()) <= 1.1 * MAX_MEMORY_MIB,
            (
                f"expected at most {1.1 * MAX_MEMORY_MIB:.0f} MiB, got {peak_sizes} MiB; "
                f"the readers got {dict(pool.outcomes['readers'])}"
            ),
        )


run_main(main)
