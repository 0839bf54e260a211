"""A failed route between two sites stops no shard for long, also during a resharding.

1. Reshard between 1 and 2 shards, whose primaries are in sites a and b. The control does not
   reshard.
2. Cut the route between a and b. Both still reach c, so both shards keep their primaries.
3. Write one key in every 512 slots through site c's address. Every write must succeed within 15 s.
4. Heal, and repeat for up to 45 s, because the cut has to fall between a move's freeze and its
   outcome.
"""

import random
import time

from regression.topology.deployment import Deployment, SlotClient, get_slot
from regression.scenario import IS_CONTROL, poll_until, run_main


MAX_DURATION_S = 45


def main():
    keys = list({get_slot(key) // 512: key for key in map("key:{}".format, range(2000))}.values())
    with Deployment(2, "--site-delay-ms", 10) as cluster:
        address = cluster.get_address("data-c1")
        seeds = next(site for site in cluster.get_cluster_status()["sites"] if site["name"] == "c")[
            "client_addresses"
        ][:1]
        client = SlotClient(lambda: seeds)

        def list_failures():
            return {
                key: reply
                for key in keys
                if (reply := client.call(key, "SET", key, 1, deadline_s=3)) != "OK"
            }

        attempt, deadline = 0, time.monotonic() + (15 if IS_CONTROL else MAX_DURATION_S)
        while time.monotonic() < deadline:
            attempt += 1
            if not IS_CONTROL:
                # Each new goal reverses the direction, so that shard 1 is never empty.
                slot_count = cluster.get_cluster_status(address)["shards"][0]["slot_count"]
                cluster.run_command(
                    "reshard",
                    "--shards",
                    1 if slot_count <= 12288 else 2,
                    "--timeout",
                    0,
                    check=False,
                    address=address,
                )
                time.sleep(random.uniform(0.2, 0.6))
            cluster.run_local("isolate", "a", "--from", "b")
            if not poll_until(lambda: not list_failures(), 15):
                failures, status = list_failures(), cluster.get_cluster_status(address)
                primaries = [
                    shard["primary"] and shard["primary"]["node"] for shard in status["shards"]
                ]
                return (
                    False,
                    (
                        f"expected every write to succeed; 15 s after cut {attempt}, slots"
                        f" {sorted(map(get_slot, failures))} get {set(failures.values())}, with"
                        f" primaries {primaries}"
                    ),
                )
            cluster.run_local("heal")
            cluster.wait_until_healthy()
            time.sleep(1)
        return True, f"every write succeeded during {attempt} cuts"


run_main(main)
