"""On a site address, a message is delivered although the write before it has failed.

1. The primary is in site a. A subscriber and a publisher use site b's address.
2. Site b is isolated. The control leaves that out.
3. The publisher sends SET result won and PUBLISH results won as one pipeline.
4. If the subscriber gets the message, the primary must have the key.
"""

from regression.clients.client_helpers import (
    PushConnection,
    check_reply,
    get_site_address,
    hand_over_shard,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        site_address, primary_address = (
            get_site_address(cluster, "b"),
            cluster.get_primary()["address"],
        )
        subscriber, publisher = PushConnection(site_address), Connection(site_address)
        subscriber.send("SUBSCRIBE", "results")
        check_reply(subscriber.get_push(), ["subscribe", "results", 1])
        check_reply(publisher.call("GET", "result"), None)
        if not IS_CONTROL:
            cluster.run_local("isolate", "b")
        send_pipeline(publisher, ("SET", "result", "won"), ("PUBLISH", "results", "won"))
        write_reply = publisher.receive()
        message = subscriber.get_push(2)
        value = Connection(primary_address).call("GET", "result")
        return (
            message is None or value == "won",
            (
                f"expected no message without its write; SET got {write_reply[:20]!r}, the"
                f" subscriber got {message}, and the primary has {value!r}"
            ),
        )


run_main(main)
