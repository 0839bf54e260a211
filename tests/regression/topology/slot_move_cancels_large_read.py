"""A move of another slot fails an endpoint's large read with "the client has closed its
connection".

1. Sites are 20 ms apart, which only lengthens the commits. Four clients of an endpoint increment
   counters.
2. Another client of that endpoint repeats a large read on the same shard, and never closes its
   connection.
3. Half a second after each start of the read, the operator moves an empty slot to that shard. The
   control moves nothing.
4. The read may start again, but must return its result.
"""

import threading
import time

from regression.support.endpoint_helpers import (
    call_checked,
    find_tag,
    get_endpoint,
    run_cluster_command,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

KNOWN_ISSUE = "slot move cancels large read"
IS_SOAK = True
MEMBER_COUNT = 500_000
BATCH_SIZE = 10_000
ROUND_COUNT = 8
FIRST_MOVED_SLOT = 12000
TAG = find_tag(0, 4000)
LARGE_READ = ("ZINTERCARD", 64, *[f"{TAG}:ranking"] * 64)
OPTIONS = ("--workers", 1, "--set", "cluster.pin_threads=false", "--site-delay-ms", 20)


def increment_counter(address, start_delay_s, stop_event):
    connection = Connection(address, 30)
    time.sleep(start_delay_s)
    while not stop_event.is_set():
        connection.call("INCR", f"{TAG}:counter")


def main():
    stop_event, replies = threading.Event(), []
    with Cluster(2, *OPTIONS) as cluster:
        endpoint = get_endpoint(
            cluster, cluster.get_nodes(name=cluster.get_primary(0)["node"])[0]["site"]
        )
        reader = Connection(endpoint, 60)
        for first in range(0, MEMBER_COUNT, BATCH_SIZE):
            pairs = (
                word
                for score in range(first, first + BATCH_SIZE)
                for word in (score, f"player:{score}")
            )
            call_checked(reader, "ZADD", f"{TAG}:ranking", *pairs)
        for index in range(4):
            threading.Thread(
                target=increment_counter, args=(endpoint, index / 100, stop_event), daemon=True
            ).start()
        while len(replies) < ROUND_COUNT and set(replies) <= {MEMBER_COUNT}:
            reader.send(*LARGE_READ)
            time.sleep(0.5)
            if not IS_CONTROL:
                run_cluster_command(
                    cluster, "move-slots", "--slots", FIRST_MOVED_SLOT + len(replies), "--to", 0
                )
            replies.append(reader.receive())
        stop_event.set()
    return (
        replies[-1] == MEMBER_COUNT,
        f"expected {MEMBER_COUNT}; read {len(replies)} returned {replies[-1]!r}",
    )


run_main(main)
