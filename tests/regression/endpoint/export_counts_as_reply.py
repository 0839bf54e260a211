"""server.max_output_size limits the replies of clients, and not the values that shards exchange.

A script returns the length of another shard's value of 300 KB. In the control, the limit is 1 GiB.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint, find_tag

VALUE_BYTES = 300_000


def main():
    with SmallCluster(3, f"server.max_output_size={'1GiB' if IS_CONTROL else '256KiB'}") as cluster:
        client = connect_to_endpoint(cluster)
        keys = [find_tag(cluster, index) for index in range(2)]
        call_checked(client, "SET", keys[1], "x" * VALUE_BYTES)
        reply = client.call("EVAL", "return redis.call('STRLEN', KEYS[2])", 2, *keys)
    return reply == VALUE_BYTES, f"expected {VALUE_BYTES}, got {reply!r}"


run_main(main)
