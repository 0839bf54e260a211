"""During slot moves, EVALSHA on an endpoint gets NOSCRIPT for a script that EVAL has just run
there.

1. The cluster has three shards. Clients of an endpoint each run a new script with EVAL on the last
   shard.
2. They then call it with EVALSHA: for a slot that moves, and for one that stays on each of the
   other two shards.
3. Meanwhile the operator moves that slot between those two shards, 60 times at most. The control
   moves nothing.
4. Every EVALSHA must return the script's result. There are fewer scripts than a shard keeps.
"""

import hashlib
import itertools
import threading
import time

from regression.support.endpoint_helpers import (
    CLUSTER_OPTIONS,
    call_pipeline,
    find_tag,
    get_endpoint,
    get_slot,
    run_cluster_command,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main

KNOWN_ISSUE = "slot move causes noscript"
IS_SOAK = True
CLIENT_COUNT = 4
MOVE_COUNT = 60
SCRIPT_COUNT = 480
MOVING_TAG, FIRST_TAG, SECOND_TAG, LAST_TAG = (
    find_tag(first, first + 999) for first in (1000, 3000, 7000, 13000)
)


def call_scripts(address, numbers, replies, stop_event):
    connection = Connection(address, 15)
    while not stop_event.is_set() and (number := next(numbers)) < SCRIPT_COUNT:
        source = f"return {number}"
        if isinstance(connection.call("EVAL", source, 1, LAST_TAG), int):
            sha = hashlib.sha1(source.encode()).hexdigest()
            replies += call_pipeline(
                connection,
                [("EVALSHA", sha, 1, tag) for tag in (MOVING_TAG, FIRST_TAG, SECOND_TAG)],
            )


def count_missing_scripts(replies):
    return sum(str(reply).startswith("NOSCRIPT") for reply in replies)


def main():
    replies, numbers, stop_event = [], itertools.count(), threading.Event()
    with Cluster(3, *CLUSTER_OPTIONS) as cluster:
        arguments = (get_endpoint(cluster, "c"), numbers, replies, stop_event)
        threads = [
            threading.Thread(target=call_scripts, args=arguments, daemon=True)
            for _ in range(CLIENT_COUNT)
        ]
        for thread in threads:
            thread.start()
        for move_index in range(MOVE_COUNT):
            if IS_CONTROL:
                time.sleep(0.1)
            else:
                run_cluster_command(
                    cluster,
                    "move-slots",
                    "--slots",
                    get_slot(MOVING_TAG),
                    "--to",
                    1 - move_index % 2,
                )
            if count_missing_scripts(replies) or not any(thread.is_alive() for thread in threads):
                break
        stop_event.set()
        for thread in threads:
            thread.join()
    if not replies:
        raise SetupError("no EVALSHA was answered")
    missing_count = count_missing_scripts(replies)
    return (
        missing_count == 0,
        (
            f"expected no NOSCRIPT; got {missing_count} in {len(replies)} calls of EVALSHA, "
            f"{count_missing_scripts(replies[::3])} of them for the moving slot, "
            f"after {0 if IS_CONTROL else move_index + 1} moves"
        ),
    )


run_main(main)
