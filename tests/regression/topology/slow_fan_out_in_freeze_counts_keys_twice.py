"""A slow client's DBSIZE reaches the second shard during a freeze, and counts moved keys twice.

1. A cluster with 20 ms between its sites grows from one shard to two. The control does not move
   slots while the client counts.
2. A client keeps its connections to both primaries. It sends DBSIZE to the first, and 0.3 to 0.6 s
   later to the second.
3. The sum must be the number of keys, or a shard must return an error.
"""

import concurrent.futures
import random
import time

from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main, wait_until
from regression.support.cluster_helpers import SmallCluster, run_pipeline

KEY_COUNT = 2000
MAX_ROUND_COUNT = 40


def get_primaries(connection):
    slots = connection.call("CLUSTER", "SLOTS")
    return (
        []
        if isinstance(slots, ErrorReply)
        else sorted({f"{s[2][0]}:{s[2][1]}" for s in slots}, key=lambda a: a[-1])
    )


def main():
    with SmallCluster(
        1, site_delay_ms=20
    ) as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        seed = Connection(cluster.get_primary()["address"], 30)
        run_pipeline(seed, [("SET", f"key{index}", 1) for index in range(KEY_COUNT)])
        resharding = executor.submit(cluster.run_cluster, "reshard", "--shards", 2)
        if IS_CONTROL:
            resharding.result()
        addresses = wait_until(
            lambda: len(found := get_primaries(seed)) == 2 and found, 60, "two shards"
        )
        connections = [Connection(address, 30) for address in addresses]
        wrong_sums, error_count = [], 0
        for _ in range(MAX_ROUND_COUNT):
            if wrong_sums or (resharding.done() and not IS_CONTROL):
                break
            for connection in connections:
                connection.call("CLUSTER", "SLOTS")
            counts = [connections[0].call("DBSIZE")]
            time.sleep(random.uniform(0.3, 0.6))
            counts.append(connections[1].call("DBSIZE"))
            if any(isinstance(count, ErrorReply) for count in counts):
                error_count += 1
            elif sum(counts) != KEY_COUNT:
                wrong_sums.append(counts)
        return (
            not wrong_sums,
            f"expected {KEY_COUNT} keys or an error; got {wrong_sums} after {error_count} errors",
        )


run_main(main)
