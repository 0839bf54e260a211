"""A resharding without any fault must fail no request of node-redis.

1. Start a resharding to two shards. A loop of DBSIZE delays the first move.
2. Once the topology lists the new shard with one slot, node-redis connects and increments a key of
   that slot. The control uses the next slot, which is in the same move.
3. End the loop. No request may have run out of redirections.
"""

import contextlib
import itertools
import time

from regression.clients.stock_clients import CounterClient
from regression.support.cluster_helpers import get_site_address
from regression.scenario import IS_CONTROL, Connection, run_main, wait_until
from regression.topology.deployment import Deployment, get_slot

LISTED_SLOT = 16384 - 512


def main():
    key = next(
        name for name in map(str, itertools.count()) if get_slot(name) == LISTED_SLOT + IS_CONTROL
    )
    with Deployment(
        1, "--set", "log.lease_duration=1s"
    ) as cluster, contextlib.ExitStack() as stack:
        cluster.wait_until_healthy()
        reader = Connection(get_site_address("a"), 20)
        named_connection = Connection(get_site_address("a"), 20)
        named_connection.call("CLIENT", "SETINFO", "LIB-NAME", "node-redis")
        reader.call("KEELKV", "RESHARD", 2)
        while len(reader.call("CLUSTER", "SLOTS")) == 1:
            reader.call("DBSIZE")
        ranges = named_connection.call("CLUSTER", "SLOTS")
        # The client's success must not depend on the duration of the move.
        source_range, listed_range = (
            next(entry for entry in ranges if entry[0] <= slot <= entry[1])
            for slot in (0, LISTED_SLOT)
        )
        if listed_range[:2] == [LISTED_SLOT] * 2 and listed_range[2] != source_range[2]:
            return False, f"expected the owner of slot {LISTED_SLOT}, got the new shard"
        # Entering the client's context would wait for its progress.
        client = stack.push(CounterClient("node-redis", [cluster.address], [key]))
        print(10**9, file=client.process.stdin, flush=True)
        end_time = time.monotonic() + 2
        while time.monotonic() < end_time:
            reader.call("DBSIZE")
        wait_until(lambda: client.counters, 30, "the client's first report")
        has_progress, last_error = client.wait_for_progress(30), client.get_last_error()
        return has_progress and "redirections" not in str(last_error), (
            f"expected no failed request; got {client.count_failures()}, last error: "
            f"{last_error}, progress: {has_progress}"
        )


run_main(main)
