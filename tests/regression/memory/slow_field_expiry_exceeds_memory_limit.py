"""Resident memory stays within 110% of max_memory while a slow client changes compressed hashes.

1. A cluster with a max_memory of 128 MiB has 2,000 compressed hashes, and SET fills it.
2. A client sets deadlines on their fields until that is refused. It pauses for 0.4 s before each
   pipeline of 50 requests. The control does not pause.
3. The peak resident memory of every data node must be at most 140 MiB.
"""

import time

from regression.support.limit_helpers import (
    fill_memory,
    get_data_node_pids,
    get_peak_resident_mib,
    send_pipeline,
    send_until_refused,
)
from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main

HASH_COUNT = 2000
SETTINGS = ["data_nodes.max_memory=128MiB", "log.lease_duration=5s", "server.write_timeout=20s"]


def make_request(index):
    time.sleep(0 if IS_CONTROL else 0.008)
    return ["HEXPIRE", f"hash:{index}", 10_000, "FIELDS", 500, *range(500)]


def main():
    with HealthyCluster(1, "--workers", 2, *(f"--set={text}" for text in SETTINGS)) as cluster:
        pids, client = get_data_node_pids(cluster), Connection(cluster.get_primary()["address"], 60)
        pairs = [number // 2 for number in range(1000)]
        for first_index in range(0, HASH_COUNT, 200):
            indexes = range(first_index, first_index + 200)
            send_pipeline(client, [["HSET", f"hash:{index}", *pairs] for index in indexes])
        fill_memory(client)
        send_until_refused(client, make_request, pids, 256, HASH_COUNT)
        peaks_mib = get_peak_resident_mib(pids)
    return max(peaks_mib.values()) <= 140, f"expected peaks of at most 140 MiB; got {peaks_mib}"


run_main(main)
