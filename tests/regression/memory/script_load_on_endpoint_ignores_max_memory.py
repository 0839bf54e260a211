"""SCRIPT LOAD on an endpoint never gets OOM, so the data nodes grow far beyond max_memory.

1. A cluster has 3 shards and a max_memory of 128 MiB.
2. One client loads 1,500 different scripts of 100 kB through a cluster endpoint, one at a time.
   The control sends them to a primary's direct address, which answers OOM at the limit.
3. Any reply is allowed, but no data node may exceed 110% of max_memory.
"""

import os

from regression.support.guard_helpers import get_endpoint, read_highest_peak_mib
from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, ErrorReply, run_main

KNOWN_ISSUE = "script load on endpoint ignores max memory"
IS_SOAK = True
MAX_MEMORY_MIB = 128
SCRIPT_COUNT = 1500
SCRIPT_BYTES = 100_000


def main():
    with Cluster(
        3, "--workers", 1, "--set", f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB"
    ) as cluster:
        address = cluster.get_primary()["address"] if IS_CONTROL else get_endpoint(cluster, "a")
        connection = Connection(address, 30)
        refusal_count = 0
        for index in range(SCRIPT_COUNT):
            reply = connection.call(
                "SCRIPT", "LOAD", f"return {index} --{os.urandom(SCRIPT_BYTES // 2).hex()}"
            )
            refusal_count += isinstance(reply, ErrorReply)
            if reply is NO_REPLY:
                connection = Connection(address, 30)
        peak_mib = read_highest_peak_mib(cluster)
    return (
        peak_mib <= 1.1 * MAX_MEMORY_MIB,
        (
            f"expected at most {1.1 * MAX_MEMORY_MIB:.0f} MiB on each data node; the highest peak"
            f" is {peak_mib} MiB, and {refusal_count} of {SCRIPT_COUNT} scripts were refused"
        ),
    )


run_main(main)
