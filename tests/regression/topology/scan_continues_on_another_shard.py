"""A SCAN returns each key that exists throughout it exactly once, or else an error.

1. With two data nodes per site and 2 shards, begin a SCAN of shard 0 on its primary, the first port
   of data-a1.
2. Run `remove-node` and then `add-node` for data-a1. The rebalancing gives that port to shard 1.
   The control does not.
3. Continue the SCAN on the same connection. It must return the rest of shard 0, fail, or lose its
   connection.
"""

from regression.topology.deployment import Deployment, get_slot
from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main


def main():
    with Deployment(2, "--data-nodes", 2) as cluster:
        primaries = [cluster.get_primary(index) for index in range(2)]
        connections = [Connection(primary["address"]) for primary in primaries]
        keys = [f"player:{index}" for index in range(2000)]
        for key in keys:
            shard_index = get_slot(key) // 8192
            connections[shard_index].send(
                "SET", key, "x" * (1 + 100 * shard_index)
            )  # The larger shard moves first.
        assert {connections[get_slot(key) // 8192].receive() for key in keys} == {"OK"}
        cursor, scanned_keys = connections[0].call("SCAN", 0, "COUNT", 100)
        if not IS_CONTROL:
            cluster.run_command("remove-node", "--name", primaries[0]["node"], "--timeout", 30)
            cluster.run_command(
                "add-node", "--config", cluster.configuration_path, "--name", primaries[0]["node"]
            )
        cluster.run_command("rebalance", "--timeout", 30)
        while cursor != "0":
            try:
                reply = connections[0].call("SCAN", cursor, "COUNT", 100)
            except OSError as error:
                reply = ErrorReply(error)
            if isinstance(reply, ErrorReply):
                return True, f"the scan ended with {reply!r}"
            cursor = reply[0]
            scanned_keys += reply[1]
        expected_keys = {key for key in keys if get_slot(key) < 8192}
        return (
            set(scanned_keys) == expected_keys,
            (
                f"expected the {len(expected_keys)} keys of shard 0 or an error; the scan ended"
                f" with cursor 0, missed {len(expected_keys - set(scanned_keys))} and returned"
                f" {len(set(scanned_keys) - expected_keys)} keys of shard 1"
            ),
        )


run_main(main)
