"""A rolling upgrade or restart fails no write, and leaves none with an unknown outcome.

1. Stop the primary's node with SIGTERM. The control stops none.
2. A client follows MOVED for one slot at a time, as the Redis Cluster specification allows. So it
   sends one write for each of 300 slots to the stopping node, 10 ms apart. It does not check its
   connection first, so a close at any time in those 3 s meets a request.
3. Every write must get its result, or MOVED and then its result.
"""

import os
import signal
import time

from harness.processes import is_process_running
from regression.topology.deployment import Deployment, SlotClient, get_slot
from regression.scenario import IS_CONTROL, Connection, run_main, wait_until

SLOT_COUNT = 300


def main():
    keys = list({get_slot(key): key for key in map("counter:{}".format, range(400))}.values())
    with Deployment(1) as cluster:
        cluster.wait_until_healthy()
        primary = cluster.get_primary()
        pid, connection = cluster.get_pid(primary["node"]), Connection(primary["address"], 5)
        assert connection.call("PING") == "PONG"
        if not IS_CONTROL:
            os.kill(pid, signal.SIGTERM)
        replies = {}
        for key in keys[:SLOT_COUNT]:
            try:
                replies[key] = connection.call("INCR", key)
            except OSError as error:
                replies[key] = error
            time.sleep(0.01)
        if not IS_CONTROL:
            wait_until(lambda: not is_process_running(pid), 30, "the exit of the node")
        client = SlotClient(cluster.list_seed_addresses)
        for key, reply in replies.items():
            if str(reply).startswith("MOVED"):
                replies[key] = client.call(key, "INCR", key)
        failures = [reply for reply in replies.values() if reply != 1]
        return (
            not failures,
            f"expected 1 from every write; {len(failures)} failed, first with {failures[:1]}",
        )


run_main(main)
