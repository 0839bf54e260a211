"""After `remove-node`, that node's subscribers stay connected and get no more messages.

1. One client subscribes on data-b1, and another on data-a1.
2. The operator removes data-b1, whose process keeps running. The control removes data-b2.
3. The first subscriber must get a message that is published on data-a1, or be disconnected.
4. If data-b1 still acknowledges a PUBLISH, the second subscriber must get that message.
"""

import contextlib
import time

from regression.clients.client_helpers import PushConnection, check_reply
from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_keelkv, run_main


def subscribe(address, channel):
    subscriber = PushConnection(address)
    subscriber.send("SUBSCRIBE", channel)
    check_reply(subscriber.get_push(), ["subscribe", channel, 1])
    return subscriber


def loses_messages(publisher_address, channel, subscriber):
    """Returns whether 15 acknowledged messages, one per second, all miss an open `subscriber`."""
    with contextlib.suppress(OSError):
        publisher = Connection(publisher_address)
        return all(
            isinstance(publisher.call("PUBLISH", channel, index), int)
            and not subscriber.get_push(1)
            and not subscriber.is_closed
            for index in range(15)
        )
    return False


def main():
    with HealthyCluster(2, "--workers", 1, "--data-nodes", 2) as cluster:
        address = cluster.get_nodes(name="data-b1")[0]["address"]
        inbound, outbound = subscribe(address, "in"), subscribe(cluster.address, "out")
        name = "data-b2" if IS_CONTROL else "data-b1"
        run_keelkv("cluster", "remove-node", "--address", cluster.address, "--name", name)
        time.sleep(2)
        losses = {
            "to data-b1": loses_messages(cluster.address, "in", inbound),
            "from data-b1": loses_messages(address, "out", outbound),
        }
        return not any(losses.values()), f"expected no silent loss of all messages; got {losses}"


run_main(main)
