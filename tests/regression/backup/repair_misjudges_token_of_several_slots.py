"""After a repair, the resend of a partly repaired request gets an error, and applies nothing twice.

1. On a cluster with one shard, an endpoint's client sends MULTI, IDEMPOTENT, a large ZUNIONSTORE
   and an INCRBY of the buyer's keys, INCRBY of the seller's gold by 50, EXEC.
2. `restore --hash-tag buyer` returns the buyer to a time before the block. The seller keeps the 50.
3. The client sends the block again. The seller's gold must still be 50.
Control: the sorted set has one member, so the block is no large command.
"""

import contextlib
import time
from datetime import datetime, timezone

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_keelkv, run_main
from regression.support.operator_helpers import (
    STANDALONE_ENDPOINT,
    call_checked,
    call_pipelined,
    fill_sorted_set,
    get_archive_options,
    run_backup_once,
)

BLOCK = [
    ("MULTI",),
    ("IDEMPOTENT", "{buyer}trade"),
    ("ZUNIONSTORE", "{buyer}copy", 1, "{buyer}items"),
    ("INCRBY", "{buyer}gold", -50),
    ("INCRBY", "{seller}gold", 50),
    ("EXEC",),
]


def main():
    with Cluster(1, "--workers", 1) as cluster, contextlib.closing(
        Connection(STANDALONE_ENDPOINT, 60)
    ) as client:
        if IS_CONTROL:
            call_checked(STANDALONE_ENDPOINT, "ZADD", "{buyer}items", 1, "sword")
        else:
            fill_sorted_set(client, "{buyer}items", 100_000)
        time.sleep(1.5)
        repair_time = datetime.now(timezone.utc).isoformat(timespec="milliseconds")
        time.sleep(0.5)
        if not isinstance(replies := call_pipelined(client, BLOCK)[-1], list):
            raise SetupError(f"the first EXEC got {replies}")
        run_backup_once(cluster)
        run_keelkv(
            "restore",
            *get_archive_options(cluster),
            "--hash-tag",
            "buyer",
            "--time",
            repair_time,
            "--replace",
            "--address",
            STANDALONE_ENDPOINT,
        )
        replies = call_pipelined(client, BLOCK)[-1]
        gold = call_checked(STANDALONE_ENDPOINT, "GET", "{seller}gold")
    return (
        gold == "50",
        (
            f"expected an error and a seller's gold of 50; the resend got {replies}, and the gold"
            f" is {gold}"
        ),
    )


run_main(main)
