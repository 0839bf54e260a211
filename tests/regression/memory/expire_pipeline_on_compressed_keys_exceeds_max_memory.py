"""Resident memory stays within 110% of max_memory, and workers compress as fast as they expand.

1. With max_memory of 200 MiB, store 24,000 values of 50 KB that compress well. They fill about 75%
   of it.
2. Send one pipeline with an EXPIRE for each key.
3. The peak resident memory of each data node must stay within 110%, whatever the commands reply.
The control sends TTL instead of EXPIRE.
"""

import random
import time

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.store.store_helpers import (
    call_pipeline,
    make_document,
    read_peak_resident_bytes,
    store_with_retries,
)


MAX_MEMORY_MIB = 200
KEY_COUNT = 24_000


def list_peak_mib(cluster):
    return [read_peak_resident_bytes(node["pid"]) >> 20 for node in cluster.get_nodes(role="data")]


def main():
    with Cluster(
        1,
        "--workers",
        2,
        "--set",
        f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB",
        "--set",
        "log.lease_duration=2s",
    ) as cluster:
        primary = Connection(cluster.get_primary()["address"], 30)
        documents = [make_document(random.Random(seed), 50_000) for seed in range(64)]
        names = [f"player:{index}" for index in range(KEY_COUNT)]
        store_with_retries(
            primary, [("SET", name, documents[index % 64]) for index, name in enumerate(names)]
        )
        time.sleep(3)
        initial_mib = list_peak_mib(cluster)
        replies = call_pipeline(
            primary, [("TTL", name) if IS_CONTROL else ("EXPIRE", name, 86_400) for name in names]
        )
        peak_mib = list_peak_mib(cluster)
        return (
            max(peak_mib) <= 1.1 * MAX_MEMORY_MIB,
            (
                f"expected peaks of at most {1.1 * MAX_MEMORY_MIB:.0f} MiB; they were"
                f" {initial_mib} before the pipeline and {peak_mib} after it; replies:"
                f" {set(replies)}"
            ),
        )


run_main(main)
