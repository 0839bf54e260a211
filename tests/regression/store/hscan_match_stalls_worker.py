"""A slow request delays no other shard and causes no failover.

1. Start six shards with one worker per node and a lease of 2 s. Read a key of another shard in a
   loop.
2. On shard 0, store a hash with one field name of 100 KB.
3. Send HSCAN with a MATCH pattern of 40 KB that matches up to its last byte.
4. No read of the other shard may take a second, and no shard may change its primary.
The control sends the same pattern with KEYS, against a key with that name.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.store.store_helpers import call_checked, find_hash_tag, measure_stall_of_other_shard


MAX_LATENCY_S = 1


def list_epochs(cluster):
    return [shard["epoch"] for shard in cluster.get_status()["shards"]]


def main():
    with Cluster(6, "--workers", 1, "--set", "log.lease_duration=2s") as cluster:
        tag = find_hash_tag(cluster, 0)
        name, pattern = tag + "a" * 100_000, "*" + "a" * 40_000 + "b"
        primary = Connection(cluster.get_primary()["address"])
        call_checked(primary, "HSET", tag, name, 1)
        call_checked(primary, "SET", name, 1)
        initial_epochs = list_epochs(cluster)
        request = ("KEYS", pattern) if IS_CONTROL else ("HSCAN", tag, 0, "MATCH", pattern)
        reply, latencies_s = measure_stall_of_other_shard(cluster, *request)
        has_failed_over = list_epochs(cluster) != initial_epochs
        return (
            max(latencies_s) < MAX_LATENCY_S and not has_failed_over,
            (
                f"expected reads of another shard below {MAX_LATENCY_S} s and no failover; the"
                f" longest took {max(latencies_s):.2f} s, failover: {has_failed_over};"
                f" {request[0]} replied {reply!r}"
            ),
        )


run_main(main)
