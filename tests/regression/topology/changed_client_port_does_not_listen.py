"""`add-node` updates a data node's addresses, and `status` reports what is wrong.

1. Stop data-a1, change its `client_port` from 7000 to 12000 in the file, and start it. The control
   keeps 7000.
2. Once it has its primary back, run `add-node --name data-a1`, which the manual gives for that
   change.
3. Within 20 s, a client that follows MOVED must be able to write to every shard.
"""

import time

from regression.topology.deployment import Deployment, SlotClient
from regression.scenario import IS_CONTROL, poll_until, run_main


def main():
    with Deployment(3) as cluster:
        address = cluster.get_address("data-b1")
        cluster.stop_node("data-a1")
        configuration = cluster.read_configuration()
        node = next(node for node in configuration["nodes"] if node["name"] == "data-a1")
        node["client_port"] = 7000 if IS_CONTROL else 12000
        cluster.write_configuration(configuration)
        cluster.run_local("start", "data-a1", check=False)
        poll_until(
            lambda: (cluster.get_cluster_status(address)["shards"][0]["primary"] or {}).get("node")
            == "data-a1",
            20,
        )
        time.sleep(2)
        cluster.run_command(
            "add-node", "--config", cluster.configuration_path, "--name", "data-a1", address=address
        )
        time.sleep(1)

        def list_failed_keys():
            client = SlotClient(lambda: [address])
            return [
                key
                for key in ("b", "c", "a")
                if client.call(key, "SET", key, 1, deadline_s=1) != "OK"
            ]  # One for each shard.

        if poll_until(lambda: not list_failed_keys(), 20):
            return True, "every shard takes writes"
        status = cluster.get_cluster_status(address)
        return (
            False,
            (
                "expected writes on every shard; 20 s after add-node, those of the keys"
                f" {list_failed_keys()} get MOVED to {status['shards'][0]['primary']['address']},"
                f" which refuses connections; status lists {len(status['problems'])} problems"
            ),
        )


run_main(main)
