"""A failed route between two sites stops no shard for long, also during a resharding.

1. The primary of shard 1 is in site b. That of shard 0 is on data-c1, which ignores the requests
   for a move's outcome. Reshard to 1 shard, and wait until the first move's slots are frozen.
2. Cut the route between a and b. Both still reach c. The control cuts nothing.
3. Hand shard 0 over to data-a1, so that the failed route lies between the source and the target.
4. Write one key in every 512 slots through site c's address. Every write must succeed within 15 s.
"""

import os
from unittest import mock

from harness.paths import KEELKV_INSTRUMENTED
from regression.topology.deployment import Deployment, SlotClient, get_slot
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until


def main():
    keys = {get_slot(key) // 512: key for key in map("key:{}".format, range(2000))}
    with Deployment(2, "--site-delay-ms", 10, executable=KEELKV_INSTRUMENTED) as cluster:
        with mock.patch.dict(os.environ, KEELKV_ENABLE="move_target_ignores_finish"):
            cluster.restart_node("data-c1")
        address = cluster.get_address("data-c1")

        def hand_over(shard_id, node):
            arguments = ("failover", "--shard", shard_id, "--to", node)
            wait_until(
                lambda: cluster.run_command(*arguments, address=address, check=False)[0] == 0,
                30,
                f"the handover of shard {shard_id} to {node}",
            )

        hand_over(0, "data-c1")
        hand_over(1, "data-b1")
        site = next(site for site in cluster.get_cluster_status()["sites"] if site["name"] == "c")
        client = SlotClient(lambda: site["client_addresses"][:1])

        def write_key(key):
            return client.call(key, "SET", key, 1, deadline_s=3)

        cluster.run_command("reshard", "--shards", 1, "--timeout", 0, check=False, address=address)
        wait_until(lambda: str(write_key(keys[31])).startswith("CLUSTERDOWN"), 30, "the freeze")
        if not IS_CONTROL:
            cluster.run_local("isolate", "a", "--from", "b")
        hand_over(0, "data-a1")

        def list_failures():
            return {key: reply for key in keys.values() if (reply := write_key(key)) != "OK"}

        if poll_until(lambda: not list_failures(), 15):
            return True, "every write succeeded"
        return False, f"expected every write to succeed; after 15 s, got {list_failures()}"


run_main(main)
