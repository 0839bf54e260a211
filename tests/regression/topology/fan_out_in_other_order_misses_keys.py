"""A slow FLUSHALL of every shard leaves no key, or gets an error, in any order of the shards.

1. Start three shards, write 600 keys, and open one connection to each primary.
2. Flush shard 1 first (the trigger), or shard 0 in the control. Reshard to four.
3. Refresh the topology on the connection to shard 0, as a client does after a MOVED.
4. Flush the two remaining shards on their old connections.
5. Expected: an error reply, or no remaining key.
"""

import time

from regression.scenario import IS_CONTROL, Connection, Router, run_main
from regression.topology.deployment import Deployment, SlotClient


def main():
    with Deployment(3) as cluster:
        cluster.wait_until_healthy()
        client, keys = SlotClient(cluster.list_seed_addresses), [f"key:{n}" for n in range(600)]
        for key in keys:
            client.call(key, "SET", key, 1)
        connections = [Connection(cluster.get_primary(index)["address"]) for index in range(3)]
        first_index, *other_indexes = (0, 1, 2) if IS_CONTROL else (1, 0, 2)
        replies = [connections[first_index].call("FLUSHALL")]
        time.sleep(6)
        cluster.run_command("reshard", "--shards", 4)
        time.sleep(6)
        connections[0].call("CLUSTER", "SLOTS")
        replies += [connections[index].call("FLUSHALL") for index in other_indexes]
        router = Router(cluster.list_seed_addresses())
        key_count = sum(router.call("EXISTS", key) != 0 for key in keys)
        return (
            key_count == 0 or replies != ["OK"] * 3,
            f"expected an error or 0 keys, got"
            f" {[str(reply)[:20] for reply in replies]} and {key_count} keys",
        )


run_main(main)
