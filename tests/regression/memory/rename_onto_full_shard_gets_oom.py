"""RENAME and SMOVE succeed on a full node, as they do in one slot, because they add no data.

1. Each node has both shards. Store a string and a set on one, and fill the other.
2. Rename the string and move a member onto the full shard. In the control, they stay in their slot.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint, fill_shard, find_tag

KNOWN_ISSUE = "A full shard reserves no memory for a part, whatever another shard frees"
IS_RACE_DEPENDENT = True


def main():
    with SmallCluster(2, "data_nodes.max_memory=128MiB") as cluster:
        client = connect_to_endpoint(cluster)
        source = find_tag(cluster, 0)
        target = source if IS_CONTROL else find_tag(cluster, 1)
        call_checked(client, "SET", source + "string", "x" * 1000)
        call_checked(client, "SADD", source + "set", "member")
        for _ in range(3):
            fill_shard(cluster, 1)
        replies = [
            client.call("RENAME", source + "string", target + "renamed"),
            client.call("SMOVE", source + "set", target + "moved", "member"),
        ]
    return replies == ["OK", 1], f"expected ['OK', 1], got {replies}"


run_main(main)
