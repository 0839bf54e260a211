"""A slow request, and a replica's slow replay of it, delay no other shard.

1. Start six shards with one worker per node. Read a key of another shard in a loop, on its primary
   and replicas.
2. On shard 0, send one SADD of 2,000 small members to a key whose name has 8 MiB.
3. No read of the other shard may take a second.
The control uses a name of 100 bytes, and puts the 8 MiB into one member.
"""

from regression.scenario import IS_CONTROL, Cluster, run_main
from regression.store.store_helpers import find_hash_tag, measure_stall_of_other_shard


MAX_LATENCY_S = 1


def main():
    with Cluster(6, "--workers", 1) as cluster:
        tag = find_hash_tag(cluster, 0).encode()
        long_text, short_text = tag.ljust(8 << 20, b"n"), tag.ljust(100, b"n")
        name, member = (short_text, long_text) if IS_CONTROL else (long_text, short_text)
        reply, latencies_s = measure_stall_of_other_shard(
            cluster, "SADD", name, member, *range(1999)
        )
        return (
            max(latencies_s) < MAX_LATENCY_S,
            (
                f"expected reads of another shard below {MAX_LATENCY_S} s; the longest took"
                f" {latencies_s[0]:.2f} s on its primary and {latencies_s[1]:.2f} s and"
                f" {latencies_s[2]:.2f} s on its replicas; SADD replied {reply!r}"
            ),
        )


run_main(main)
