"""`status` shows problems and what to do about them, and `remove-node` moves everything off a node.

1. Store 200 MiB in 2 shards. Add data-a2 with a `max_memory` of 100 MiB; the control gives it 2
   GiB.
2. Run `remove-node --name data-a1 --timeout 30`.
3. It must succeed or be refused, or else `status` must list a problem.
"""

import random

from regression.topology.deployment import Deployment, SlotClient
from regression.scenario import IS_CONTROL, run_main


def main():
    with Deployment(2) as cluster:
        client = SlotClient(cluster.list_seed_addresses)
        for key in map("key:{}".format, range(200)):
            assert client.call(key, "SET", key, random.randbytes(1 << 20)) == "OK"
        cluster.add_node("data-a2", max_memory="2GiB" if IS_CONTROL else "100MiB")
        output = cluster.run_command(
            "remove-node", "--name", "data-a1", "--timeout", 30, check=False
        )[1]
        problems = cluster.get_cluster_status()["problems"]
        return (
            "timed out" not in output or bool(problems),
            (
                "expected a removal, a refusal or a problem in status; got"
                f" {output.splitlines()[-1]!r} and {len(problems)} problems"
            ),
        )


run_main(main)
