"""Sent to every primary during a resharding, FLUSHALL leaves nothing older, or a shard returns an
error.

1. Store 4,000 keys, and start a resharding from 1 to 2 shards. Fetch the topology once it lists
   both.
2. Send FLUSHALL to the new primary, and 7 s later to the other one, as an operator does by hand.
   The control does not wait.
3. If both replied OK, no key may remain after the resharding.
"""

import time

from regression.scenario import IS_CONTROL, Connection, run_main
from regression.topology.resharding_helpers import (
    KEY_COUNT,
    count_keys_after_resharding,
    start_filled_cluster,
    wait_for_new_primary,
)


def main():
    with start_filled_cluster() as (cluster, source_address, source):
        cluster.run_cluster("reshard", "--shards", 2, "--timeout", 0, check=False)
        replies = [Connection(wait_for_new_primary(source, source_address), 20).call("FLUSHALL")]
        time.sleep(0 if IS_CONTROL else 7)
        replies.append(source.call("FLUSHALL"))
        key_count = count_keys_after_resharding(cluster, source)
    return (
        key_count == 0 or replies != ["OK", "OK"],
        (
            f"expected no key or an error; FLUSHALL got {replies}, and {key_count} of"
            f" {KEY_COUNT} keys remain"
        ),
    )


run_main(main)
