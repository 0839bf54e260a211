"""A copy keeps applying writes during a snapshot, whose check "uses only free memory" and stays
within 110%.

1. Stop data-b1 and data-c1, so that four shards have no replica. The control keeps them running.
2. Fill data-a1 to 92% of `max_memory = "256MiB"` with values of 16 kB. Small writes succeed.
3. Run `keelkv cluster snapshot`, and overwrite one small key meanwhile.
4. No such write may get OOM, and resident memory must stay within 110%.
"""

from regression.scenario import IS_CONTROL, SetupError, run_main
from regression.support.snapshot_helpers import (
    MIB,
    count_write_replies,
    create_cluster,
    fill_nodes,
    measure_snapshot,
    stop_replicas,
)

KNOWN_ISSUE = "snapshot checks refuse writes"
IS_SOAK = True
MAX_MEMORY_MIB = 256


def main():
    with create_cluster(4, MAX_MEMORY_MIB) as cluster:
        if not IS_CONTROL:
            stop_replicas(cluster)
        connection = fill_nodes(cluster, 0.92 * MAX_MEMORY_MIB * MIB)
        if (counts := count_write_replies(connection, lambda count: count < 200))["OOM"]:
            raise SetupError(f"writes got {dict(counts)} before the snapshot")
        _, _, peak_bytes, counts = measure_snapshot(cluster, connection)
        percent = 100 * peak_bytes / (MAX_MEMORY_MIB * MIB)
        return (
            counts["OOM"] == 0 and percent <= 110,
            (
                f"expected no OOM and at most 110% of max_memory; writes got {dict(counts)}, and"
                f" the peak was {percent:.0f}%"
            ),
        )


run_main(main)
