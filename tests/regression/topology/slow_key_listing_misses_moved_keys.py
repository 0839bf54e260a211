"""Sent to every primary during a resharding, KEYS and SCAN return each key, or a shard returns an
error.

1. Store 4,000 keys, and start a resharding from 1 to 2 shards. Fetch the topology once it lists
   both.
2. Scan the new primary to its end, process the result for 1.5 s, and scan the other one. The
   control does not wait.
3. If no page failed, the two scans together must have returned every key.
"""

import time

from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main
from regression.topology.resharding_helpers import (
    KEY_COUNT,
    start_filled_cluster,
    wait_for_new_primary,
)


def scan_keys(connection):
    """Returns the keys of one shard, or the error of a page."""
    cursor, keys = "0", []
    while not isinstance(reply := connection.call("SCAN", cursor, "COUNT", 10_000), ErrorReply):
        cursor, keys = reply[0], keys + reply[1]
        if cursor == "0":
            return keys
    return reply


def main():
    with start_filled_cluster() as (cluster, source_address, source):
        cluster.run_cluster("reshard", "--shards", 2, "--timeout", 0, check=False)
        results = [scan_keys(Connection(wait_for_new_primary(source, source_address), 20))]
        time.sleep(0 if IS_CONTROL else 1.5)
        results.append(scan_keys(source))
    if errors := [result for result in results if isinstance(result, ErrorReply)]:
        return True, f"a shard replied {errors[0]!r}"
    key_count = len({*results[0], *results[1]})
    return (
        key_count == KEY_COUNT,
        f"expected {KEY_COUNT} keys or an error, got {key_count} keys and no error",
    )


run_main(main)
