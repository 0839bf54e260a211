"""Acknowledged data stays readable, and a background sweep deletes expired keys.

1. Store one ordinary key on each of two shards.
2. On shard 0, store 140 keys with names of 1 MiB and one deadline (with --fields: 140 such fields
   of one hash).
3. Wait for the deadline. Start every data node that has stopped, once.
4. No data node may have stopped, and both ordinary keys must be readable.
The control stores the same keys with a deadline in an hour.
"""

import sys
import time

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    ErrorReply,
    Router,
    SetupError,
    run_main,
)
from regression.store.store_helpers import call_checked, find_hash_tag, list_stopped_data_nodes


NAME_COUNT = 140
NAME_BYTES = 1 << 20
LIFETIME_S = 15


def main():
    with Cluster(2, "--workers", 2) as cluster:
        addresses = cluster.get_addresses(0) + cluster.get_addresses(1)
        tags = [find_hash_tag(cluster, shard_index) for shard_index in range(2)]
        for tag in tags:
            call_checked(Router(addresses), "SET", f"{tag}saved", "result")
        primary = Connection(cluster.get_primary()["address"], 30)
        call_checked(primary, "HSET", f"{tags[0]}hash", "persistent", "1")
        end_time = time.time() + LIFETIME_S
        deadline_ms = int(1000 * (end_time + 3600 * IS_CONTROL))
        for index in range(NAME_COUNT):
            name = f"{tags[0]}{index}".encode().ljust(NAME_BYTES, b"n")
            if "--fields" in sys.argv:
                reply = primary.call(
                    "HSETEX", f"{tags[0]}hash", "PXAT", deadline_ms, "FIELDS", 1, name, "1"
                )
            else:
                reply = primary.call("SET", name, "1", "PXAT", deadline_ms)
            if isinstance(reply, ErrorReply) and not reply.startswith("ERR"):
                raise SetupError(f"write {index} failed: {reply}")
        if time.time() > end_time:
            raise SetupError(f"the writes took over {LIFETIME_S} s")
        time.sleep(end_time + 8 - time.time())

        stopped_nodes = list_stopped_data_nodes(cluster)
        stopped_again = []
        if stopped_nodes:
            cluster.run_local("start", *stopped_nodes, check=False)
            time.sleep(12)
            stopped_again = list_stopped_data_nodes(cluster)
        values = [Router(addresses).call("GET", f"{tag}saved", deadline_s=5) for tag in tags]
        return (
            not stopped_nodes and values == ["result"] * 2,
            (
                f"expected no stopped data node and both values; stopped: {stopped_nodes}, "
                f"stopped again after a restart: {stopped_again}, values: {values}"
            ),
        )


run_main(main)
