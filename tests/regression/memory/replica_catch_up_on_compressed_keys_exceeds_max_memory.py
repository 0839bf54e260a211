"""A returning data node does not exceed max_memory, because its workers compress as they replay.

1. With max_memory of 200 MiB, store 3,000 sparse bitmaps of 300 KB, which compress to almost
   nothing.
2. Pause a replica's node. Give each key a lifetime, in blocks of 200 that the primary has time to
   compress again.
3. Resume the node, and let it catch up.
4. Its peak resident memory must stay within 110%.
The control does not pause the node.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.store.store_helpers import (
    call_pipeline,
    read_peak_resident_bytes,
    store_with_retries,
)


MAX_MEMORY_MIB = 200
KEY_COUNT = 3000
BLOCK_SIZE = 200


def main():
    with Cluster(
        1,
        "--workers",
        2,
        "--set",
        f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB",
        "--set",
        "server.compress_after=1s",
        "--set",
        "log.lease_duration=2s",
    ) as cluster:
        primary = Connection(cluster.get_primary()["address"], 30)
        replica_node = cluster.get_status()["shards"][0]["replicas"][0]["node"]
        pid = cluster.get_nodes(name=replica_node)[0]["pid"]
        names = [f"{{seen}}{index}" for index in range(KEY_COUNT)]
        store_with_retries(
            primary, [("SETBIT", name, 2_400_000, 1) for name in names], batch_size=8
        )
        time.sleep(3)
        initial_mib = read_peak_resident_bytes(pid) >> 20
        if not IS_CONTROL:
            cluster.run_local("pause", replica_node)
        for first_index in range(0, KEY_COUNT, BLOCK_SIZE):
            requests = [
                ("EXPIRE", name, 86_400) for name in names[first_index : first_index + BLOCK_SIZE]
            ]
            call_pipeline(primary, [("MULTI",), *requests, ("EXEC",)])
            time.sleep(1.6)
        if not IS_CONTROL:
            cluster.run_local("resume", replica_node)
        time.sleep(8)
        peak_mib = read_peak_resident_bytes(pid) >> 20
        return (
            peak_mib <= 1.1 * MAX_MEMORY_MIB,
            (
                f"expected a peak of at most {1.1 * MAX_MEMORY_MIB:.0f} MiB on {replica_node}; it"
                f" went from {initial_mib} to {peak_mib} MiB"
            ),
        )


run_main(main)
