"""A slow request delays no other shard.

1. Start six shards with one worker per node. Read a key of another shard in a loop.
2. On shard 0, subscribe to a pattern of 40 KB.
3. Publish to a channel of 100 KB that the pattern matches up to its last byte.
4. No read of the other shard may take a second.
The control's pattern has no leading asterisk.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.store.store_helpers import measure_stall_of_other_shard

KNOWN_ISSUE = "a long subscription pattern and a long channel name stall the worker"

MAX_LATENCY_S = 1


def main():
    with Cluster(6, "--workers", 1, "--set", "log.lease_duration=2s") as cluster:
        subscriber = Connection(cluster.get_primary()["address"])
        subscriber.call("PSUBSCRIBE", ("" if IS_CONTROL else "*") + "a" * 40_000 + "b")
        reply, latencies_s = measure_stall_of_other_shard(cluster, "PUBLISH", "a" * 100_000, 1)
        return (
            max(latencies_s) < MAX_LATENCY_S,
            (
                f"expected reads of another shard below {MAX_LATENCY_S} s; the longest took"
                f" {max(latencies_s):.2f} s, and PUBLISH replied {reply!r}"
            ),
        )


run_main(main)
