"""WAIT on an endpoint must cover each shard that the connection has written.

A script writes an undeclared key of another shard, one of whose replicas is paused. Another
connection stores a token there. WAIT must not count two replicas. The control declares the key.
"""

from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main
from regression.support.endpoint_helpers import (
    CLUSTER_OPTIONS,
    SLOT_COUNT,
    call_checked,
    find_tag,
)

SHARD_COUNT = 6
WRITTEN_SHARD_INDEX = 1
# WAIT tracks groups of 64 slots, which can span two shards.
SLOT_MARGIN = 200


def find_key(shard_index):
    first_slot = shard_index * SLOT_COUNT // SHARD_COUNT
    end_slot = (shard_index + 1) * SLOT_COUNT // SHARD_COUNT
    return find_tag(first_slot + SLOT_MARGIN, end_slot - SLOT_MARGIN) + "key"


def list_node_names(shard):
    return [copy["node"] for copy in [shard["primary"], *shard["replicas"]]]


def main():
    with HealthyCluster(SHARD_COUNT, *CLUSTER_OPTIONS, "--data-nodes", 2) as cluster:
        status = cluster.get_status()
        paused_name = status["shards"][WRITTEN_SHARD_INDEX]["replicas"][0]["node"]
        paused_site = cluster.get_nodes(name=paused_name)[0]["site"]
        home_index = next(
            index
            for index, shard in enumerate(status["shards"])
            if paused_name not in list_node_names(shard)
        )
        site = next(site for site in status["sites"] if site["name"] != paused_site)
        connections = [Connection(site["standalone_endpoints"][0], 30) for _ in range(2)]
        cluster.run_local("pause", paused_name)
        written_key = find_key(WRITTEN_SHARD_INDEX)
        keys = [find_key(home_index)] + [written_key] * IS_CONTROL
        script = "return redis.call('SET', ARGV[1], 1)"
        call_checked(connections[0], "EVAL", script, len(keys), *keys, written_key)
        call_checked(connections[1], "IDEMPOTENT", written_key, "INCR", keys[0])
        counts = [call_checked(connection, "WAIT", 2, 500) for connection in connections]
        cluster.run_local("resume", paused_name)
    return max(counts) < 2, f"WAIT has counted {counts} replicas, of which 1 was running"


if __name__ == "__main__":
    run_main(main)
