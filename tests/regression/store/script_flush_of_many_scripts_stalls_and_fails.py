"""Loaded scripts stay until SCRIPT FLUSH, and a slow request delays no other shard.

1. Start six shards with one worker per node. SCRIPT LOAD 1,400,000 small, distinct scripts on shard
   0.
2. Read a key of another shard in a loop, and send SCRIPT FLUSH.
3. It must succeed, and no read of the other shard may take a second. A refusal in step 1 is fine.
The control loads one script 1,400,000 times.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.store.store_helpers import call_pipeline, measure_stall_of_other_shard


SCRIPT_COUNT = 1_400_000
BATCH_SIZE = 5000
MAX_LATENCY_S = 1


def main():
    with Cluster(6, "--workers", 1, "--set", "log.lease_duration=2s") as cluster:
        primary = Connection(cluster.get_primary()["address"], 30)
        for first_index in range(0, SCRIPT_COUNT, BATCH_SIZE):
            call_pipeline(
                primary,
                [
                    ("SCRIPT", "LOAD", f"return {0 if IS_CONTROL else index}")
                    for index in range(first_index, first_index + BATCH_SIZE)
                ],
            )
        reply, latencies_s = measure_stall_of_other_shard(cluster, "SCRIPT", "FLUSH")
        return (
            reply == "OK" and max(latencies_s) < MAX_LATENCY_S,
            (
                f"expected OK and reads of another shard below {MAX_LATENCY_S} s; the longest took"
                f" {max(latencies_s):.2f} s, and SCRIPT FLUSH replied {reply!r}"
            ),
        )


run_main(main)
