"""At the memory limit, deletions continue, also with a token.

1. A set has 100,000 short members, and the shard is above `maxmemory`.
2. A client removes members with `IDEMPOTENT token EX 1 SREM` until it gets OOM. The control removes
   only 10,000.
3. All tokens expire, so the shard holds less than when it reached the limit.
4. One more SREM with a token must succeed.
"""

import time

from regression.support.cluster_helpers import SmallCluster
from regression.support.limit_helpers import require_reply, send_pipeline
from regression.scenario import IS_CONTROL, Connection, poll_until, run_main, wait_until

MEMBER_COUNT, BATCH_SIZE = 100_000, 500


def make_removal(index):
    return ["IDEMPOTENT", f"{{jobs}}:{index}", "EX", 1, "SREM", "{jobs}", f"job:{index}"]


def main():
    with SmallCluster(1, "data_nodes.max_memory=128MiB", "log.lease_duration=2s") as cluster:
        connection = Connection(cluster.get_primary()["address"], 20)
        connection.call("SADD", "{jobs}", *(f"job:{index}" for index in range(MEMBER_COUNT)))
        connection.call("SET", "filler", "x" * 100)
        require_reply(connection, "OK", "CONFIG", "SET", "maxmemory", 1)
        wait_until(lambda: connection.call("SET", "key", 1) != "OK", 5, "OOM")
        removed_count = 0
        for first_index in range(0, 10_000 if IS_CONTROL else MEMBER_COUNT - 1000, BATCH_SIZE):
            indexes = range(first_index, first_index + BATCH_SIZE)
            replies = send_pipeline(connection, [make_removal(index) for index in indexes])
            removed_count += replies.count(1)
            if replies[-1] != 1:
                break
            time.sleep(0.05)
        time.sleep(3)
        token_count = len(connection.call("TOKENSCAN", "{jobs}", 0)[1]) // 2
        removal = make_removal(MEMBER_COUNT - 1)
        has_succeeded = bool(poll_until(lambda: connection.call(*removal) == 1, 15))
        reply = connection.call(*removal)
    return (
        has_succeeded,
        f"expected SREM with a token to succeed; after {removed_count} removals, {token_count}"
        f" tokens remain, and the reply is {reply!r}",
    )


run_main(main)
