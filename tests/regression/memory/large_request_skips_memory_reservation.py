"""Resident memory stays within 110% of max_memory. No fault is injected.

1. With max_memory = 256 MiB, one client sends one SET of 60 MB to an empty cluster.
2. It uses the endpoint of the primary's node, and in a second cluster that node's site address.
   In the control it uses the direct address.
3. Expected: no data node's peak resident memory exceeds 281 MiB. The request may be refused.
"""

import contextlib
import os

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.support.queue_helpers import get_endpoint, get_site_address, read_peak_resident_mib

IS_SOAK = True
MAX_RESIDENT_MIB = 256 * 110 // 100


def measure_peak_mib(address_kind):
    with Cluster(
        1, "--workers", 1, "--set", "data_nodes.max_memory=256MiB", "--set", "log.lease_duration=2s"
    ) as cluster:
        cluster.wait_until_healthy()
        primary = cluster.get_primary()
        if address_kind == "endpoint":
            address = get_endpoint(cluster, primary["node"])
        else:
            address = (
                get_site_address(cluster, primary["node"][5])
                if address_kind == "site"
                else primary["address"]
            )
        with contextlib.suppress(OSError):
            Connection(address, 30).call("SET", "key", os.urandom(60_000_000))
        return max(read_peak_resident_mib(node["pid"]) for node in cluster.get_nodes(role="data"))


def main():
    peaks = {
        kind: measure_peak_mib(kind)
        for kind in (["direct"] if IS_CONTROL else ["endpoint", "site"])
    }
    return (
        max(peaks.values()) <= MAX_RESIDENT_MIB,
        f"expected at most {MAX_RESIDENT_MIB} MiB, got {peaks}",
    )


run_main(main)
