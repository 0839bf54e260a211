"""A PUBLISH that has arrived is delivered, although its client closes without reading the reply.

1. Subscribe on the direct and the site address of each node.
2. On 10 new connections to each, pipeline PING and two PUBLISH commands, and close at once. The
   reply of PING then causes a reset. The control reads the replies first.
3. Each subscriber must get the 20 messages that were sent to its address.
"""

from regression.clients.client_helpers import PushConnection, get_site_address, send_pipeline
from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main

CONNECTION_COUNT = 10
MESSAGE_COUNT = 2 * CONNECTION_COUNT


def count_delivered_messages(address):
    subscriber = PushConnection(address)
    subscriber.send("SUBSCRIBE", address)
    subscriber.get_push(30)
    requests = [("PING",), ("PUBLISH", address, 1), ("PUBLISH", address, 2)]
    for _ in range(CONNECTION_COUNT):
        publisher = Connection(address, 30)
        send_pipeline(publisher, *requests)
        for _ in requests if IS_CONTROL else ():
            publisher.receive()
        publisher.close()
    count = 0
    while count < MESSAGE_COUNT and subscriber.get_push(10):
        count += 1
    return count


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        addresses = cluster.get_addresses() + [get_site_address(cluster, site) for site in "abc"]
        counts = [count_delivered_messages(address) for address in addresses]
    return set(counts) == {MESSAGE_COUNT}, f"expected {MESSAGE_COUNT} messages each; got {counts}"


run_main(main)
