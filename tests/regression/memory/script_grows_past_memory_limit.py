"""At max_memory, writes that add data get OOM, and resident memory stays within 110% of the limit.

1. max_memory is 128 MiB. One client calls a script that deletes a lock and then sets a new key of
   10 KB.
   In the control, the script sets the key first.
2. The client continues until it gets OOM, or until a node has three times max_memory.
3. The peak resident memory of every data node must be at most 140 MiB.
"""

import os

from regression.support.limit_helpers import (
    get_data_node_pids,
    get_peak_resident_mib,
    send_until_refused,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


CALLS = ["redis.call('DEL', KEYS[2])", "redis.call('SET', KEYS[1], ARGV[1])"]
SCRIPT = " ".join(reversed(CALLS) if IS_CONTROL else CALLS)


def main():
    with Cluster(1, "--workers", 2, "--set", "data_nodes.max_memory=128MiB") as cluster:
        cluster.wait_until_healthy()
        pids, client = get_data_node_pids(cluster), Connection(cluster.get_primary()["address"], 30)
        success_count = send_until_refused(
            client,
            lambda index: ["EVAL", SCRIPT, 2, f"{{a}}:{index}", "{a}:lock", os.urandom(10_000)],
            pids,
            384,
            50_000,
        )
        peak_mib = get_peak_resident_mib(pids)
        return (
            max(peak_mib.values()) <= 140,
            (
                f"expected OOM and peaks of at most 140 MiB; {success_count} writes "
                f"succeeded, and the peaks in MiB are {peak_mib}"
            ),
        )


run_main(main)
