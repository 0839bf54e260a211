"""A pop returns its elements, or is refused and leaves them. No fault is injected.

1. Two shards on two data nodes per site, with max_memory = 256 MiB. Push 3,000 elements of 10 KB.
2. Fill the other shard until SET gets OOM (the trigger). The list's shard keeps its free memory.
3. Send one `LPOP key 3000` to the endpoint of a full node, and read the reply at once.
4. Expected: the returned and the remaining elements add up to 3,000.
"""

import itertools

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main
from regression.support.queue_helpers import (
    QUEUE_KEY,
    fill_until_refused,
    get_endpoint,
    push_elements,
    read_queue_length,
)

IS_SOAK = True
ELEMENT_COUNT = 3000


def main():
    with Cluster(
        2,
        "--workers",
        1,
        "--data-nodes",
        2,
        "--set",
        "data_nodes.max_memory=256MiB",
        "--set",
        "log.lease_duration=2s",
    ) as cluster:
        cluster.wait_until_healthy()
        connection = Connection(get_endpoint(cluster, "data-a1"), 20)

        def find_shard(key):
            slot = connection.call("CLUSTER", "KEYSLOT", key)
            return next(
                shard
                for shard in cluster.get_status()["shards"]
                if any(first <= slot <= last for first, last in shard["slots"])
            )

        queue_shard = find_shard(QUEUE_KEY)
        hash_tag = next(
            f"{{{index}}}"
            for index in itertools.count()
            if find_shard(f"{{{index}}}")["id"] != queue_shard["id"]
        )
        full_node = find_shard(hash_tag)["primary"]
        if full_node["node"] in [
            copy["node"] for copy in (queue_shard["primary"], *queue_shard["replicas"])
        ]:
            raise SetupError("the two shards share a node")
        push_elements(Connection(queue_shard["primary"]["address"], 20), ELEMENT_COUNT, 10_000)
        if not IS_CONTROL:
            fill_until_refused(Connection(full_node["address"], 20), 200_000, 2, hash_tag)
        reply = Connection(get_endpoint(cluster, full_node["node"]), 20).call(
            "LPOP", QUEUE_KEY, ELEMENT_COUNT
        )
        returned_count = len(reply) if isinstance(reply, list) else 0
        remaining_count = read_queue_length(queue_shard["primary"]["address"])
    outcome = "elements" if isinstance(reply, list) else repr(reply)
    return (
        returned_count + remaining_count == ELEMENT_COUNT,
        (
            f"expected {ELEMENT_COUNT} elements; LPOP got {outcome}, {returned_count} returned,"
            f" {remaining_count} remain"
        ),
    )


run_main(main)
