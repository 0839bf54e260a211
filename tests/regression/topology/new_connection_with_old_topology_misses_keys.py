"""Sent to every primary, DBSIZE counts each key, or a shard returns an error.

1. A client fetches the topology of one shard with 4,000 keys.
2. The operator reshards to 2 shards. In the control, the client fetches the topology again.
3. The client sends DBSIZE to every primary that it knows, on new connections.
"""

from regression.topology.resharding_helpers import KEY_COUNT, list_primaries, start_filled_cluster
from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main

KNOWN_ISSUE = "new connection with old topology misses keys"
IS_RACE_DEPENDENT = True  # A handover can cause an error.


def main():
    with start_filled_cluster() as (cluster, _, source):
        addresses = list_primaries(source)
        cluster.run_cluster("reshard", "--shards", 2)
        if IS_CONTROL:
            addresses = list_primaries(source)
        counts = [Connection(address, 20).call("DBSIZE") for address in addresses]
    return (
        any(isinstance(count, ErrorReply) for count in counts) or sum(counts) == KEY_COUNT,
        f"expected {KEY_COUNT} keys or an error; DBSIZE got {counts}",
    )


run_main(main)
