"""Beside one idle BLPOP, the stored replies of a few sequential clients exceed max_memory on every
node.

1. Nodes with a max_memory of 256 MiB are filled to about 88% with values of 250 KB in 12 shards. No
   fault occurs.
2. One client of each endpoint blocks in BLPOP on an empty list. The control leaves these out.
3. Three clients of each endpoint send 4,000 GETEX in all, one at a time, and read each reply at
   once.
4. No node's resident size may have exceeded 110% of max_memory.
"""

import os
import random

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main, wait_until
from regression.support.load_helpers import (
    ClientPool,
    call_checked,
    count_blocked_clients,
    encode_request,
    get_cluster_endpoints,
    get_data_node_pids,
    read_memory_mib,
)

IS_SOAK = True
MAX_MEMORY_MIB = 256
VALUE_BYTES = 250_000
REQUEST_COUNT = 4000


def main():
    with Cluster(
        12, "--workers", 1, "--set", f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB"
    ) as cluster:
        cluster.wait_until_healthy()
        endpoints, pids = get_cluster_endpoints(cluster), get_data_node_pids(cluster)
        connection, key_count = Connection(endpoints[0], 30), 0
        while min(map(read_memory_mib, pids.values())) < 0.86 * MAX_MEMORY_MIB:
            call_checked(connection, "SET", f"key:{key_count}", os.urandom(VALUE_BYTES))
            key_count += 1
        pool = ClientPool()
        if not IS_CONTROL:
            for address in endpoints:
                pool.send_request(
                    pool.add_clients(address, "pops", 1)[0], encode_request("BLPOP", "queue", 0)
                )
            wait_until(
                lambda: count_blocked_clients(connection) == len(endpoints),
                30,
                "the blocked clients",
            )

        def make_getex():
            return encode_request(
                "GETEX", f"key:{random.randrange(key_count)}", "EX", random.randrange(3600, 9999)
            )

        for address in endpoints:
            pool.start_clients(pool.add_clients(address, "reads", 3, make_getex))
        pool.start_clients(
            pool.add_clients(endpoints[0], "writes", 1, lambda: encode_request("SET", "small", "1"))
        )
        if not pool.run_clients(120, lambda: pool.outcomes["reads"].total() >= REQUEST_COUNT):
            raise SetupError(
                f"fewer than {REQUEST_COUNT} replies in 120 s: {dict(pool.outcomes['reads'])}"
            )
        peak_sizes = [read_memory_mib(pid, "VmHWM") for pid in pids.values()]
        return (
            max(peak_sizes) <= 1.1 * MAX_MEMORY_MIB,
            (
                f"expected at most {1.1 * MAX_MEMORY_MIB:.0f} MiB, got {peak_sizes} MiB; "
                f"another client's SET of one byte got {dict(pool.outcomes['writes'])}"
            ),
        )


run_main(main)
