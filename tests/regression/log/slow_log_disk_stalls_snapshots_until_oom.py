"""One slow log disk neither delays nor refuses a write.

1. Store 150 MB in one shard. Each log node has 1 GiB of disk, twice the documented need.
2. Restart log-c1 on a disk that writes 6 MB/s (the trigger).
3. Overwrite the keys at 18 MB/s for 80 s.
4. Expected: no SET gets OOM, because the two fast members store each snapshot and trim.
"""

import collections
import random
import time

from regression.log.disk_shim import start_with_disk_fault
from regression.scenario import IS_CONTROL, Connection, run_main
from regression.log.log_faults import LogCluster, prefer_memory_file_system, write_random_values


KEY_COUNT = 3000
BATCH_SIZE = 20
WRITES_PER_SECOND = 360


def main():
    prefer_memory_file_system()
    with LogCluster(
        1, "--set", "log_nodes.max_disk_size=1GiB", "--set", "log.journal_size=64MiB"
    ) as cluster:
        cluster.write_large_values(range(KEY_COUNT))
        cluster.run_cluster("snapshot")
        cluster.run_local("kill", "log-c1")
        start_with_disk_fault(cluster, "log-c1", WRITE_BYTES_PER_SECOND=1e12 if IS_CONTROL else 6e6)
        cluster.wait_until_healthy()
        connection = Connection(cluster.get_primary()["address"], 30)
        replies, start_time, refusal_times = collections.Counter(), time.monotonic(), set()
        while (elapsed_s := time.monotonic() - start_time) < 80 and len(refusal_times) < 10:
            batch = write_random_values(connection, random.sample(range(KEY_COUNT), BATCH_SIZE))
            replies.update(batch)
            if "OOM" in batch:
                refusal_times.add(int(elapsed_s))
            elif set(batch) != {"OK"}:
                connection = Connection(cluster.get_primary()["address"], 30)
            time.sleep(max(0, start_time + replies.total() / WRITES_PER_SECOND - time.monotonic()))
        print(cluster.get_problems())
        cluster.print_output("data-b1", "log-a1", line_count=6)
        return (
            not refusal_times,
            f"expected no OOM, got {dict(replies)}, with OOM in seconds {sorted(refusal_times)}",
        )


run_main(main)
