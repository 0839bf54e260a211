"""A repair gives a selected key its value of `--time`, or fails.

1. On a cluster with one shard, an endpoint's client sends MULTI, a large ZREMRANGEBYRANK of a
   leaderboard, INCRBY of a player's gold from 100 to 150, EXEC. The leaderboard is in a lower slot
   than the player.
2. After the time T, a bad deploy sets the gold to 0.
3. `restore --hash-tag player:1 --time T --replace` must exit with 0, and leave 150.
Control: the leaderboard is in the player's slot.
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
    get_key_slot,
    make_keys,
    run_backup_once,
)

HASH_TAG = "player:1"
GOLD_KEY = f"{{{HASH_TAG}}}gold"


def main():
    [board_key] = (
        [f"{{{HASH_TAG}}}board"]
        if IS_CONTROL
        else make_keys(range(get_key_slot(HASH_TAG)), 1, "board")
    )
    with Cluster(1, "--workers", 1) as cluster, contextlib.closing(
        Connection(STANDALONE_ENDPOINT, 60)
    ) as client:
        fill_sorted_set(client, board_key, 100_000)
        call_checked(STANDALONE_ENDPOINT, "SET", GOLD_KEY, 100)
        block = [
            ("MULTI",),
            ("ZREMRANGEBYRANK", board_key, 0, 49_999),
            ("INCRBY", GOLD_KEY, 50),
            ("EXEC",),
        ]
        if (replies := call_pipelined(client, block)[-1]) != [50_000, 150]:
            raise SetupError(f"EXEC got {replies}")
        time.sleep(1.5)
        repair_time = datetime.now(timezone.utc).isoformat(timespec="milliseconds")
        time.sleep(0.5)
        call_checked(STANDALONE_ENDPOINT, "SET", GOLD_KEY, 0)
        run_backup_once(cluster)
        result = run_keelkv(
            "restore",
            *get_archive_options(cluster),
            "--hash-tag",
            HASH_TAG,
            "--time",
            repair_time,
            "--replace",
            "--address",
            STANDALONE_ENDPOINT,
            check=False,
        )
        gold = call_checked(STANDALONE_ENDPOINT, "GET", GOLD_KEY)
    return (result.returncode, gold) == (
        0,
        "150",
    ), f"expected status 0 and a gold of 150; got status {result.returncode} and {gold}"


run_main(main)
