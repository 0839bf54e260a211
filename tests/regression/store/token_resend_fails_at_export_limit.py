"""A resend with a token returns the first reply, although its keys have grown meanwhile.

A script copies a value of 2 MB to a key of another shard. In the control, the value has 200 KB.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint, find_tag

SCRIPT = "redis.call('SET', KEYS[2], redis.call('GET', KEYS[1])) return redis.call('INCR', KEYS[3])"


def main():
    with SmallCluster(3) as cluster:
        client = connect_to_endpoint(cluster)
        source, destination = (find_tag(cluster, index) for index in range(2))
        call_checked(client, "SET", source, "x" * (200_000 if IS_CONTROL else 2_000_000))
        keys = [source, destination, source + "count"]
        replies = [client.call("IDEMPOTENT", "token", "EVAL", SCRIPT, 3, *keys) for _ in range(2)]
    return replies == [1, 1], f"expected [1, 1], got {replies}"


run_main(main)
