""""Resident memory stays within 110% of `max_memory`."

1. Fill a healthy cluster of 8 shards, with `max_memory = "128MiB"`, to the limit with values of 200
   kB.
2. Run `keelkv cluster snapshot`. The control runs `keelkv cluster status` instead.
3. The peak resident memory of every data node must stay within 110%.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.support.snapshot_helpers import (
    MIB,
    create_cluster,
    fill_nodes,
    get_pids,
    measure_snapshot,
    read_memory_bytes,
)

KNOWN_ISSUE = "snapshots exceed max memory"
IS_SOAK = True
MAX_MEMORY_MIB = 128


def main():
    with create_cluster(8, MAX_MEMORY_MIB) as cluster:
        connection = fill_nodes(cluster, MAX_MEMORY_MIB * MIB, value_bytes=200000)
        if IS_CONTROL:
            cluster.get_status()
            peak_bytes = max(read_memory_bytes(pid, "VmHWM") for pid in get_pids(cluster))
        else:
            _, _, peak_bytes, _ = measure_snapshot(cluster, connection)
        percent = 100 * peak_bytes / (MAX_MEMORY_MIB * MIB)
        return (
            percent <= 110,
            (
                f"expected at most 110% of {MAX_MEMORY_MIB} MiB; the peak was"
                f" {peak_bytes // MIB} MiB, or {percent:.0f}%"
            ),
        )


run_main(main)
