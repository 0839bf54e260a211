"""Resident memory stays within 110% of max_memory, and a read decompresses a key for that request
only.

1. With max_memory of 256 MiB, store 12,000 values of 50 KB that compress about six times.
2. WATCH them, 20 keys per command. Then send MULTI, one SET and EXEC.
3. The peak resident memory of the primary's node must stay within 110%, whatever EXEC replies.
The control watches as many keys that do not exist.
"""

import random
import time

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.store.store_helpers import (
    call_checked,
    make_document,
    read_peak_resident_bytes,
    store_with_retries,
)


MAX_MEMORY_MIB = 256
KEY_COUNT = 12_000


def main():
    with Cluster(
        1,
        "--workers",
        2,
        "--set",
        f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB",
        "--set",
        "server.compress_after=1s",
    ) as cluster:
        primary = Connection(cluster.get_primary()["address"], 30)
        pid = cluster.get_nodes(name=cluster.get_primary()["node"])[0]["pid"]
        documents = [make_document(random.Random(seed), 50_000) for seed in range(64)]
        store_with_retries(
            primary, [("SET", f"{{p}}{index}", documents[index % 64]) for index in range(KEY_COUNT)]
        )
        time.sleep(5)
        prefix = "{p}missing" if IS_CONTROL else "{p}"
        for first_index in range(0, KEY_COUNT, 20):
            primary.call(
                "WATCH", *[f"{prefix}{index}" for index in range(first_index, first_index + 20)]
            )
        initial_mib = read_peak_resident_bytes(pid) >> 20
        call_checked(primary, "MULTI")
        primary.call("SET", "{p}result", "1")
        start_time = time.monotonic()
        reply = primary.call("EXEC")
        duration_s = time.monotonic() - start_time
        peak_mib = read_peak_resident_bytes(pid) >> 20
        return (
            peak_mib <= 1.1 * MAX_MEMORY_MIB,
            (
                f"expected a peak of at most {1.1 * MAX_MEMORY_MIB:.0f} MiB; it was"
                f" {initial_mib} MiB before EXEC and {peak_mib} MiB after it; EXEC replied"
                f" {reply!r} in {duration_s:.2f} s"
            ),
        )


run_main(main)
