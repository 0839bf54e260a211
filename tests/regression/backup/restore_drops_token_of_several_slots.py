"""A request with a token applies once, also across a whole restore.

1. On a cluster with one shard, an endpoint's client sends MULTI, IDEMPOTENT, INCRBY of a player's
   gold by 50, a large ZUNIONSTORE of leaderboards in other slots, EXEC.
2. A backup and a whole restore follow.
3. The client sends the block again. The gold must still be 50.
Control: the leaderboards are in the player's slot.
"""

import contextlib

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_keelkv, run_main
from regression.support.operator_helpers import (
    STANDALONE_ENDPOINT,
    call_checked,
    call_pipelined,
    fill_sorted_set,
    get_archive_options,
    run_backup_once,
)

BOARD_PREFIX = "{player:1}" if IS_CONTROL else ""
BLOCK = [
    ("MULTI",),
    ("IDEMPOTENT", "{player:1}payout"),
    ("INCRBY", "{player:1}gold", 50),
    ("ZUNIONSTORE", f"{BOARD_PREFIX}next-board", 1, f"{BOARD_PREFIX}board"),
    ("EXEC",),
]


def main():
    with Cluster(1, "--workers", 1) as cluster, contextlib.closing(
        Connection(STANDALONE_ENDPOINT, 60)
    ) as client:
        fill_sorted_set(client, f"{BOARD_PREFIX}board", 100_000)
        if (replies := call_pipelined(client, BLOCK)[-1]) != ["OK", 50, 100_000]:
            raise SetupError(f"the first EXEC got {replies}")
        run_backup_once(cluster)
        run_keelkv(
            "restore", *get_archive_options(cluster), "--replace", "--address", STANDALONE_ENDPOINT
        )
        replies = call_pipelined(client, BLOCK)[-1]
        gold = call_checked(STANDALONE_ENDPOINT, "GET", "{player:1}gold")
    return (
        gold == "50",
        f"expected DUPLICATE and a gold of 50; the resend got {replies}, and the gold is {gold}",
    )


run_main(main)
