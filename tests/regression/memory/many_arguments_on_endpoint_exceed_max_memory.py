"""An endpoint copies the arguments of a command for the whole cluster without a reservation of
memory.

1. An empty cluster has 3 shards and a max_memory of 256 MiB.
2. One client sends one SCAN of 48 MiB to a cluster endpoint, which repeats the option COUNT
   2,800,000 times. The control sends it to a primary's direct address, which answers OOM.
3. Any reply is allowed, but no data node may exceed 110% of max_memory.
"""

import contextlib

from regression.support.guard_helpers import get_endpoint, read_highest_peak_mib
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

KNOWN_ISSUE = "many arguments on endpoint exceed max memory"
IS_SOAK = True
MAX_MEMORY_MIB = 256
OPTION_COUNT = 2_800_000


def main():
    with Cluster(
        3, "--workers", 1, "--set", f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB"
    ) as cluster:
        connection = Connection(
            cluster.get_primary()["address"] if IS_CONTROL else get_endpoint(cluster, "a"), 60
        )
        with contextlib.suppress(OSError):
            connection.socket.sendall(
                b"*%d\r\n$4\r\nSCAN\r\n$1\r\n0\r\n" % (2 + 2 * OPTION_COUNT)
                + b"$5\r\nCOUNT\r\n$1\r\n9\r\n" * OPTION_COUNT
            )
        reply = connection.receive()
        peak_mib = read_highest_peak_mib(cluster)
    return (
        peak_mib <= 1.1 * MAX_MEMORY_MIB,
        (
            f"expected at most {1.1 * MAX_MEMORY_MIB:.0f} MiB on each data node; "
            f"the highest peak is {peak_mib} MiB, and SCAN got {str(reply)[:40]!r}"
        ),
    )


run_main(main)
