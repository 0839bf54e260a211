"""A slow request delays no other shard.

1. Start six shards with one worker per node. Read a key of another shard in a loop.
2. On shard 0, subscribe to a pattern of 40 KB.
3. Publish to a channel of 100 KB that the pattern matches up to its last byte.
4. No read of the other shard may take a second.
The control's pattern has no leading asterisk. A pattern without a linear match must be refused.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.store.store_helpers import measure_stall_of_other_shard

MAX_LATENCY_S = 1
SLOW_PATTERN = "*" + "?" * 257 + "*"
REFUSED_COMMANDS = (
    ("PSUBSCRIBE", "short", SLOW_PATTERN),
    ("PUBSUB", "CHANNELS", SLOW_PATTERN),
    *(("ACL", "SETUSER", "user", prefix + SLOW_PATTERN) for prefix in ("~", "%R~", "&")),
)


def main():
    with Cluster(6, "--workers", 1, "--set", "log.lease_duration=2s") as cluster:
        subscriber = Connection(cluster.get_primary()["address"])
        for command in REFUSED_COMMANDS:
            if not str(reply := subscriber.call(*command)).startswith("ERR pattern exceeds"):
                return False, f"expected {command[0]} to refuse its pattern; got {reply!r:.80}"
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
