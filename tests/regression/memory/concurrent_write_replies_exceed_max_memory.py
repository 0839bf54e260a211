"""Resident memory stays within 110% of max_memory. No fault is injected, and every client reads at
once.

1. With max_memory = 256 MiB, store one value of 1 MB.
2. 900 clients of another site's endpoint each send one `GETEX key EX 1000`. The control sends GET.
3. Expected: no data node's peak resident memory exceeds 281 MiB.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.support.queue_helpers import call_checked, get_endpoint, read_peak_resident_mib

KNOWN_ISSUE = "concurrent write replies exceed max memory"
IS_SOAK = True
CLIENT_COUNT = 900
MAX_RESIDENT_MIB = 256 * 110 // 100


def read_reply_code(connection):
    try:
        line = connection.stream.readline()
        if line.startswith(b"$"):
            return (
                "value"
                if len(connection.stream.read(int(line[1:]) + 2)) > 1_000_000
                else "closed connection"
            )
    except OSError:
        line = b""
    return line[1:].split()[0].decode() if line else "closed connection"


def main():
    with Cluster(
        1, "--workers", 1, "--set", "data_nodes.max_memory=256MiB", "--set", "log.lease_duration=2s"
    ) as cluster:
        cluster.wait_until_healthy()
        primary = cluster.get_primary()
        call_checked(Connection(primary["address"]), "SET", "key", os.urandom(1_000_000))
        endpoint = get_endpoint(cluster, "data-b1" if primary["node"] != "data-b1" else "data-c1")
        connections = [Connection(endpoint, 60) for _ in range(CLIENT_COUNT)]
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            futures = [pool.submit(read_reply_code, connection) for connection in connections]
            for connection in connections:
                connection.send(*(("GET", "key") if IS_CONTROL else ("GETEX", "key", "EX", 1000)))
            codes = [future.result() for future in futures]
        peaks = {
            node["name"]: read_peak_resident_mib(node["pid"])
            for node in cluster.get_nodes(role="data")
        }
    counts = {code: codes.count(code) for code in set(codes)}
    return (
        max(peaks.values()) <= MAX_RESIDENT_MIB,
        f"expected at most {MAX_RESIDENT_MIB} MiB, got {peaks}; replies: {counts}",
    )


run_main(main)
