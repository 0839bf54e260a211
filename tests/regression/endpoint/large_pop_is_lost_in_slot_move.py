"""A planned slot move causes no error on an endpoint, and loses no popped element. No fault is
injected.

1. Two shards, with 30 ms between the sites. Push 6 elements of 24 MB.
2. Four clients pop them through the endpoint of a site without the primary.
3. Meanwhile, `cluster move-slots` moves the list's slot to the other shard (the trigger).
4. Expected: the returned and the remaining elements add up to 6.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, run_keelkv, run_main, wait_until
from regression.support.queue_helpers import (
    QUEUE_KEY,
    Consumers,
    get_endpoint,
    push_elements,
    read_queue_length,
)

IS_SOAK = True
ELEMENT_COUNT = 6


def main():
    with Cluster(
        2, "--workers", 1, "--site-delay-ms", 30, "--set", "server.write_timeout=20s"
    ) as cluster:
        cluster.wait_until_healthy()
        slot = Connection(cluster.address).call("CLUSTER", "KEYSLOT", QUEUE_KEY)
        target, source = sorted(
            cluster.get_status()["shards"],
            key=lambda shard: any(first <= slot <= last for first, last in shard["slots"]),
        )
        push_elements(Connection(source["primary"]["address"], 30), ELEMENT_COUNT, 24_000_000)
        endpoint = get_endpoint(
            cluster, "data-c1" if source["primary"]["node"] != "data-c1" else "data-b1"
        )
        consumers = Consumers(endpoint, 4)
        wait_until(
            lambda: read_queue_length(source["primary"]["address"]) < ELEMENT_COUNT,
            30,
            "the first pop",
        )
        if not IS_CONTROL:
            run_keelkv(
                "cluster",
                "move-slots",
                "--address",
                cluster.address,
                "--slots",
                slot,
                "--to",
                target["id"],
            )
        consumers.stop()
        lost_count = ELEMENT_COUNT - len(consumers.element_sizes) - read_queue_length(endpoint)
    return (
        lost_count == 0,
        (
            f"expected no lost element, got {lost_count}; {len(consumers.element_sizes)} returned,"
            f" errors: {consumers.count_errors()}"
        ),
    )


run_main(main)
