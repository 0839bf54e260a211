"""Resident memory stays within 110% of max_memory, and a command whose undo records do not fit gets
OOM.

1. With max_memory of 256 MiB, store one hash with 2,000 fields of 80 KB.
2. Send one HEXPIRE for all fields (with --hdel: one HDEL).
3. The peak resident memory of the primary's node must stay within 110%, whatever the command
   replies.
The control sends HTTL.
"""

import os
import sys

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.store.store_helpers import read_peak_resident_bytes, store_with_retries


MAX_MEMORY_MIB = 256
FIELD_COUNT = 2000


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
        pid = cluster.get_nodes(name=cluster.get_primary()["node"])[0]["pid"]
        replay = os.urandom(80_000)
        store_with_retries(
            primary,
            [("HSET", "replays", index, replay) for index in range(FIELD_COUNT)],
            batch_size=8,
        )
        initial_mib = read_peak_resident_bytes(pid) >> 20
        request = (
            ("HDEL", "replays")
            if "--hdel" in sys.argv
            else ("HEXPIRE", "replays", 3600, "FIELDS", FIELD_COUNT)
        )
        if IS_CONTROL:
            request = ("HTTL", "replays", "FIELDS", FIELD_COUNT)
        reply = primary.call(*request, *range(FIELD_COUNT))
        peak_mib = read_peak_resident_bytes(pid) >> 20
        return (
            peak_mib <= 1.1 * MAX_MEMORY_MIB,
            (
                f"expected a peak of at most {1.1 * MAX_MEMORY_MIB:.0f} MiB; it went from"
                f" {initial_mib} to {peak_mib} MiB; {request[0]} replied {str(reply)[:100]}"
            ),
        )


run_main(main)
