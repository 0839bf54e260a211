"""An acknowledged transaction survives the resharding of a cluster with one shard.

1. A client of the standalone endpoint repeats MULTI, INCR of a player's gold, ZUNIONSTORE of a
   leaderboard, EXEC. The two keys are in different slots, which one shard allows. The block takes
   about 60 ms, as a large command.
2. `cluster reshard --shards 2` runs. Its first move takes the gold's slot. Later blocks get
   CROSSSLOT.
3. The gold must count every acknowledged block. This is repeated up to 15 times, each time with a
   new cluster.
Control: both keys are in the gold's slot.
"""

import contextlib
import time

from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    NO_REPLY,
    Cluster,
    Connection,
    SetupError,
    run_main,
)
from regression.support.operator_helpers import (
    SLOT_COUNT,
    STANDALONE_ENDPOINT,
    call_checked,
    call_pipelined,
    fill_sorted_set,
    make_keys,
    start_process,
)

IS_SOAK = True
BLOCK_DURATIONS_S = [0.06, 0.08, 0.04, 0.1, 0.05] * (1 if IS_CONTROL else 3)
TIME_LIMIT_S = 120


def make_block(board_key, gold_key, union_count):
    union = ("ZUNIONSTORE", board_key, 1, board_key, "WEIGHTS", 1)
    return [("MULTI",), ("INCR", gold_key), *[union] * union_count, ("EXEC",)]


def run_resharding(block_duration_s):
    """Returns the last acknowledged value of the gold, and its value after the resharding."""
    [gold_key] = make_keys([SLOT_COUNT - 1], 1, "gold")
    [board_key] = [f"{{{gold_key}}}board"] if IS_CONTROL else make_keys(range(100), 1, "board")
    with Cluster(1, "--workers", 1) as cluster, contextlib.closing(
        Connection(STANDALONE_ENDPOINT, 60)
    ) as client:
        fill_sorted_set(client, board_key, 100_000)
        union_count = 4
        for _ in range(3):
            start_time = time.monotonic()
            replies = call_pipelined(client, make_block(board_key, gold_key, union_count))[-1]
            union_count = max(
                1, round(union_count * block_duration_s / (time.monotonic() - start_time))
            )
        acknowledged_gold = replies[0]
        with start_process(
            EXECUTABLE,
            "cluster",
            "reshard",
            "--shards",
            2,
            "--timeout",
            60,
            "--address",
            cluster.address,
        ) as reshard:
            deadline = time.monotonic() + 10
            while (
                reshard.poll() is None and time.monotonic() < deadline and isinstance(replies, list)
            ):
                replies = call_pipelined(client, make_block(board_key, gold_key, union_count))[-1]
                if replies is NO_REPLY:
                    raise SetupError("EXEC got no reply")
                if isinstance(replies, list):
                    acknowledged_gold = replies[0]
            if reshard.wait(90) != 0:
                raise SetupError(f"reshard exited with status {reshard.returncode}")
        return acknowledged_gold, int(call_checked(STANDALONE_ENDPOINT, "GET", gold_key))


def main():
    deadline = time.monotonic() + TIME_LIMIT_S
    for attempt, block_duration_s in enumerate(BLOCK_DURATIONS_S, 1):
        acknowledged_gold, gold = run_resharding(block_duration_s)
        if gold < acknowledged_gold:
            return (
                False,
                (
                    f"expected the acknowledged gold of {acknowledged_gold} after resharding"
                    f" {attempt}; GET returned {gold}"
                ),
            )
        if time.monotonic() > deadline:
            break
    return True, f"expected every acknowledged block; none was lost in {attempt} reshardings"


run_main(main)
