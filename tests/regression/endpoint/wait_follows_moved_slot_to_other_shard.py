"""When an unrelated slot moves, WAIT on an endpoint counts another shard's replicas.

1. The log node that feeds one replica of shard 0 is delayed by 400 ms. Shard 1 uses other nodes in
   that site.
2. A client of an endpoint repeats SET and `WAIT 2 0` for a key of shard 0, in one of the slots 1 to
   63.
3. The operator moves the empty slot 0 to shard 1 and back. The control moves slot 5000.
4. Whenever WAIT has returned 2, a read from that replica must include the write.
"""

import itertools
import threading
import time

from regression.support.endpoint_helpers import (
    CLUSTER_OPTIONS,
    call_checked,
    find_tag,
    get_endpoint,
    run_cluster_command,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, ErrorReply, SetupError, run_main

KEY = find_tag(1, 63)
MOVED_SLOT = 5000 if IS_CONTROL else 0
ROUND_COUNT = 5


def repeat_writes(client, replica, results, stop_event):
    """Appends (written value, the replica's value) to `results` after each WAIT that has returned
    2.
    """
    for number in itertools.count(1):
        if stop_event.is_set():
            return
        if client.call("SET", KEY, number) == "OK" and client.call("WAIT", 2, 0) == 2:
            value = replica.call("GET", KEY)
            if not isinstance(value, ErrorReply):
                results.append((number, int(value or 0)))


def find_stale_reads(results):
    return [(written, read) for written, read in results if read != written]


def main():
    results, stop_event = [], threading.Event()
    with Cluster(2, *CLUSTER_OPTIONS, "--data-nodes", 2, "--log-nodes", 2) as cluster:
        shard = cluster.get_status()["shards"][0]
        replica = Connection(
            next(
                copy["address"] for copy in shard["replicas"] if copy["node"].startswith("data-c")
            ),
            15,
        )
        call_checked(replica, "READONLY")
        log_node = next(
            member["node"] for member in shard["log_members"] if member["node"].startswith("log-c")
        )
        cluster.run_local("delay", log_node, "--delay-ms", 400)
        arguments = (Connection(get_endpoint(cluster, "a"), 40), replica, results, stop_event)
        thread = threading.Thread(target=repeat_writes, args=arguments, daemon=True)
        thread.start()
        for shard_id in [1, 0] * ROUND_COUNT:
            time.sleep(0.5)
            run_cluster_command(cluster, "move-slots", "--slots", MOVED_SLOT, "--to", shard_id)
            if find_stale_reads(results):
                break
        stop_event.set()
        thread.join()
    if not results:
        raise SetupError("no WAIT has returned 2")
    if stale_reads := find_stale_reads(results):
        return False, "after WAIT returned 2, expected {} on the replica; got {}".format(
            *stale_reads[0]
        )
    return True, f"expected and got the write on the replica after each of {len(results)} WAITs"


run_main(main)
