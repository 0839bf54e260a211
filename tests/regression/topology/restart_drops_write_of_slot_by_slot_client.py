"""A rolling upgrade or restart fails no write, and leaves none with an unknown outcome.

1. 24 clients each write 600 keys in turn, on direct addresses. Each follows MOVED for that one
   slot, as the
   Redis Cluster specification allows, and sends nothing on a connection that the node has already
closed.
2. Restart the data nodes with SIGTERM, one at a time, as in step 2 of an upgrade; 12 restarts in
   all.
3. Every write must get its result. The control first empties each node with `failover --node`.
"""

import itertools
import threading

from regression.topology.deployment import Deployment, SlotClient
from regression.scenario import IS_CONTROL, NO_REPLY, run_main, wait_until

KNOWN_ISSUE = "restart drops write of slot by slot client"

CLIENT_COUNT = 24
KEY_COUNT = 600
MAX_RESTART_COUNT = 12


def main():
    with Deployment(3) as cluster:
        seeds, failures, is_finished = cluster.list_seed_addresses(), [], threading.Event()
        cycle_counts = [0] * CLIENT_COUNT

        def write_keys(client_index):
            client = SlotClient(lambda: seeds)
            for index in itertools.cycle(range(KEY_COUNT)):
                if is_finished.is_set():
                    return
                key = f"counter:{client_index}:{index}"
                reply = client.call(key, "INCR", key)
                if reply is NO_REPLY or str(reply).startswith("UNCERTAIN"):
                    failures.append(reply)
                cycle_counts[client_index] += index == 0

        for index in range(CLIENT_COUNT):
            threading.Thread(target=write_keys, args=(index,), daemon=True).start()
        restart_count = 0
        while restart_count < (3 if IS_CONTROL else MAX_RESTART_COUNT) and not failures:
            name = f"data-{'abc'[restart_count % 3]}1"
            cluster.run_command(
                "failover",
                *(("--node", name) if IS_CONTROL else ("--shard", restart_count % 3, "--to", name)),
            )
            # Every client has then written each of its keys on that key's primary.
            target_counts = [count + 2 for count in cycle_counts]
            wait_until(
                lambda: all(map(int.__ge__, cycle_counts, target_counts)),
                60,
                "a cycle of every client",
            )
            cluster.restart_node(name)
            restart_count += 1
        is_finished.set()
        return (
            not failures,
            f"expected every write to get its result in {restart_count} restarts, got {failures}",
        )


run_main(main)
