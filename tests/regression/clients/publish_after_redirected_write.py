"""On a direct address, a message is delivered although the write before it got MOVED.

1. A publisher is connected to the primary's direct address.
2. `cluster failover` hands the shard to site c. The control leaves that out.
3. The publisher sends SET result won and PUBLISH results won as one pipeline.
4. If the subscriber gets the message, the primary must have the key.
"""

from regression.clients.client_helpers import (
    PushConnection,
    check_reply,
    hand_over_shard,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, Router, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        addresses = cluster.get_addresses()
        subscriber, publisher = PushConnection(addresses[1]), Connection(addresses[0])
        subscriber.send("SUBSCRIBE", "results")
        check_reply(subscriber.get_push(), ["subscribe", "results", 1])
        check_reply(publisher.call("GET", "result"), None)
        if not IS_CONTROL:
            hand_over_shard(cluster, "data-c1")
        send_pipeline(publisher, ("SET", "result", "won"), ("PUBLISH", "results", "won"))
        write_reply = publisher.receive()
        message = subscriber.get_push(2)
        value = Router(addresses).call("GET", "result")
        return (
            message is None or value == "won",
            (
                f"expected no message without its write; SET got {write_reply[:11]!r}, the"
                f" subscriber got {message}, and the primary has {value!r}"
            ),
        )


run_main(main)
