"""The error for a script whose values exceed their limit together calls no small key too large.

A script declares 200,000 keys of three shards, with values of one byte. In the control, 100.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint

BATCH_SIZE = 20_000


def main():
    keys = [f"key{index}" for index in range(100 if IS_CONTROL else 200_000)]
    with SmallCluster(3, "log.lease_duration=5s", "server.write_timeout=30s") as cluster:
        client = connect_to_endpoint(cluster)
        for first_index in range(0, len(keys), BATCH_SIZE):
            batch = keys[first_index : first_index + BATCH_SIZE]
            call_checked(client, "MSET", *(word for key in batch for word in (key, 1)))
        reply = client.call("EVAL", "return 1", len(keys), *keys)
    is_clear = reply == 1 or ("at most 1048576 bytes" in reply and "too large" not in reply)
    return is_clear, f"expected 1 or an error about all values, got {reply!r}"


run_main(main)
