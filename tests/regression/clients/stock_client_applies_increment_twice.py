"""A stock client with its defaults applies one INCR twice when the data node of its own site
crashes.

1. Each site has two data nodes. redis-py and ioredis increment 20 counters each through site b's
   addresses.
2. The node of site b's gateway is killed between the commit of an INCR and its reply. To fix that
   order, it is paused first. The control leaves both out.
3. No counter may exceed the number of its INCR calls, failed ones included.
"""

from regression.clients.client_helpers import get_site_addresses
from regression.scenario import (
    IS_CONTROL,
    Cluster,
    ErrorReply,
    Router,
    SetupError,
    run_main,
    wait_until,
)
from regression.clients.stock_clients import CounterClient

KNOWN_ISSUE = "stock client applies increment twice"


def make_keys(client_name):
    return [f"counter:{client_name}:{index}" for index in range(20)]


def count_repeated_increments(client):
    if not client.wait_for_progress(60):
        raise SetupError(f"the client has not recovered: {client.get_last_error()}")
    return sum(
        max(0, counter["value"] - counter["acknowledged"] - counter["failed"])
        for counter in client.counters
    )


def pause_gateway_before_reply(cluster, router, client):
    """Leaves data-b1 paused and returns True, if `client` then lacks the reply of an increment."""
    cluster.run_local("pause", "data-b1")
    stored_values = [router.call("GET", counter["key"]) for counter in client.counters]
    # The event loop reads its sockets between two reports.
    client.wait_for_reports(3)
    if any(
        not isinstance(value, ErrorReply) and int(value) > counter["value"]
        for value, counter in zip(stored_values, client.counters)
    ):
        return True
    cluster.run_local("resume", "data-b1")
    client.wait_for_progress(30)
    return False


def main():
    with Cluster(2, "--workers", 1, "--data-nodes", 2) as cluster:
        cluster.wait_until_healthy()
        addresses = get_site_addresses(cluster, "b")
        router = Router([cluster.address])
        with (
            CounterClient("redis-py", addresses, make_keys("redis-py")) as python_client,
            CounterClient("ioredis", addresses, make_keys("ioredis")) as node_client,
        ):
            if not IS_CONTROL:
                wait_until(
                    lambda: pause_gateway_before_reply(cluster, router, node_client),
                    60,
                    "an increment without a reply",
                )
                cluster.run_local("kill", "data-b1")
            counts = [count_repeated_increments(client) for client in (python_client, node_client)]
            return (
                not any(counts),
                (
                    f"expected no INCR applied twice; got {counts[0]} with redis-py and "
                    f"{counts[1]} with ioredis"
                ),
            )


run_main(main)
