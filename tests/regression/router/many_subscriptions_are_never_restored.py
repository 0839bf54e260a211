"""After one crash, a router with many subscriptions changes between the healthy endpoints for ever.

1. 2,000 clients of a router with default settings subscribe to 500 channels each. The control has
   one for each.
2. The node of the router's endpoint crashes once.
3. Within 40 s, the router must be back to normal: the first and the last subscriber each get one of
   the messages that are published for them, and a transaction commits 2 s after its WATCH of a key
   that nobody else writes.
"""

import resource
import select
import time

from regression.scenario import IS_CONTROL, Cluster, Connection, poll_until, run_main
from regression.support.router_helpers import RouterProcess, get_endpoint, try_watched_transaction

KNOWN_ISSUE = "many subscriptions are never restored"
IS_SOAK = True
CLIENT_COUNT = 2000
CHANNEL_COUNT = 1 if IS_CONTROL else 500
RECOVERY_TIMEOUT_S = 40


def start_subscriber(address, index):
    connection = Connection(address, 30)
    connection.send("SUBSCRIBE", *[f"room:{index}:{number}" for number in range(CHANNEL_COUNT)])
    for _ in range(CHANNEL_COUNT):
        connection.receive()
    return connection


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        endpoints = {f"data-{site}1": get_endpoint(cluster, f"data-{site}1") for site in "abc"}
        with RouterProcess(list(endpoints.values())) as router:
            subscribers = [start_subscriber(router.address, index) for index in range(CLIENT_COUNT)]
            other, crashed_node = Connection(router.address, 30), router.find_active_node()
            publisher = Connection(
                next(address for name, address in endpoints.items() if name != crashed_node), 30
            )
            cluster.run_local("kill", crashed_node)
            published_count, received_count = 0, 0

            def has_recovered():
                nonlocal published_count, received_count
                has_committed, previous_count = try_watched_transaction(other), received_count
                for index in (0, CLIENT_COUNT - 1):
                    publisher.call("PUBLISH", f"room:{index}:0", "message")
                    published_count += 1
                    poller = select.poll()
                    poller.register(subscribers[index].socket, select.POLLIN)
                    received_count += bool(
                        poller.poll(1000) and subscribers[index].socket.recv(4096)
                    )
                return has_committed and received_count == previous_count + 2

            start_time = time.monotonic()
            is_recovered = bool(poll_until(has_recovered, RECOVERY_TIMEOUT_S))
            duration_s = time.monotonic() - start_time
            change_count = router.sum_metric("keelkv_router_endpoint_changes_total") - 1
    return (
        is_recovered,
        (
            "expected a short delay after one crash;"
            f" {'recovered' if is_recovered else 'not recovered'} after {duration_s:.0f} s, with"
            f" {change_count:.0f} changes of the endpoint and {received_count} of"
            f" {published_count} messages delivered"
        ),
    )


run_main(main)
