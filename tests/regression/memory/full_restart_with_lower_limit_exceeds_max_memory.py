"""Resident memory stays within 110% of max_memory.

1. A shard holds 150 MiB of random bytes.
2. All data nodes are killed, and start with a max_memory of 96 MiB. The control gives them 256 MiB.
3. None may pass 110% of that.
"""

import random

from regression.support.cluster_helpers import SmallCluster
from regression.scenario import IS_CONTROL, Connection, poll_until, run_main
from regression.store.store_helpers import read_peak_resident_bytes, store_with_retries

KNOWN_ISSUE = "A copy whose shard has no primary elsewhere loads whatever its size"
MIB = 2**20
NODE_NAMES = ["data-a1", "data-b1", "data-c1"]


def main():
    limit_mib = 256 if IS_CONTROL else 96
    with SmallCluster(1, "log.lease_duration=2s", "server.write_timeout=20s") as cluster:
        requests = [("SET", key, random.randbytes(MIB)) for key in range(150)]
        store_with_retries(Connection(cluster.get_primary()["address"], 60), requests, 2)
        cluster.run_local("kill", *NODE_NAMES)
        cluster.replace_in_configuration("1GiB", f"{limit_mib}MiB")
        cluster.run_local("start", *NODE_NAMES)

        def list_excessive_peaks_mib():
            peaks = [read_peak_resident_bytes(cluster.get_pid(name)) // MIB for name in NODE_NAMES]
            return [peak for peak in peaks if peak > 1.1 * limit_mib]

        peaks = poll_until(list_excessive_peaks_mib, 60)
    return not peaks, f"expected no peak above 110% of {limit_mib} MiB; got {peaks}"


run_main(main)
