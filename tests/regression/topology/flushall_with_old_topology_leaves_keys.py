"""Sent to every primary, DBSIZE counts each key and FLUSHALL leaves none, or a shard returns an
error.

1. A client fetches the topology of one shard with 4,000 keys, and then stays idle, as a scheduled
   job does.
2. The operator reshards to 2 shards. In the control, the client fetches the topology again
   afterwards.
3. The client sends DBSIZE and FLUSHALL to every primary that it knows, on its existing connection
   where it has one.
4. Unless it got an error, the count must be 4,000, and no key may remain.
"""

import time

from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main
from regression.topology.resharding_helpers import (
    KEY_COUNT,
    count_keys_after_resharding,
    list_primaries,
    start_filled_cluster,
)


def main():
    with start_filled_cluster() as (cluster, source_address, source):
        addresses = list_primaries(source)
        cluster.run_cluster("reshard", "--shards", 2)
        time.sleep(1)
        if IS_CONTROL:
            addresses = list_primaries(source)
        connections = [
            source if address == source_address else Connection(address) for address in addresses
        ]
        counts = [connection.call("DBSIZE") for connection in connections]
        replies = [connection.call("FLUSHALL") for connection in connections]
        remaining_count = count_keys_after_resharding(cluster, source)
    has_error = any(isinstance(reply, ErrorReply) for reply in counts + replies)
    return (
        has_error or (sum(counts) == KEY_COUNT and remaining_count == 0),
        (
            f"expected {KEY_COUNT} keys and then none, or an error; DBSIZE got {counts}, FLUSHALL"
            f" got {replies}, and {remaining_count} keys remain"
        ),
    )


run_main(main)
