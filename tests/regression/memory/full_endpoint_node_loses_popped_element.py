"""A pop keeps its element although the node of its endpoint has no memory for the reply.

1. Each site has two data nodes with a `max_memory` of 384 MiB, and each node one of two shards.
2. Push an element of 40 MB on one shard. Fill the other shard, except in the control.
3. Pop the element through the endpoint of a node that has the full shard.
4. Expected: the client gets the element, or it is still in its list.
"""

from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main
from regression.support.cluster_helpers import call_checked
from regression.support.cross_shard import fill_shard, find_tag

ELEMENT = "x" * 40_000_000
SETTINGS = ("data_nodes.max_memory=384MiB", "server.write_timeout=20s")


def main():
    options = [word for setting in SETTINGS for word in ("--set", setting)]
    with HealthyCluster(2, "--workers", 1, "--data-nodes", 2, *options) as cluster:
        queue = Connection(cluster.get_primary(1)["address"], 60)
        key = find_tag(cluster, 1)
        call_checked(queue, "RPUSH", key, ELEMENT)
        if not IS_CONTROL:
            fill_shard(cluster, 0)
        status = cluster.get_status()
        names = sorted(node["name"] for node in status["nodes"] if node["role"] == "data")
        endpoints = [address for site in status["sites"] for address in site["cluster_endpoints"]]
        endpoint = dict(zip(names, endpoints))[cluster.get_primary(0)["node"]]
        is_received = Connection(endpoint, 60).call("LPOP", key) == ELEMENT
        length = call_checked(queue, "LLEN", key)
    return is_received or length == 1, f"element received: {is_received}; the list has {length}"


run_main(main)
