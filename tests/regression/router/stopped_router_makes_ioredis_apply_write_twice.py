"""SIGTERM of a replaced router resets a connection with unread replies, so ioredis applies a write
twice.

1. ioredis with default settings calls INCR through a router. Its event loop is busy while the reply
   arrives.
2. A second router takes over the listener, and the first gets SIGTERM. The control leaves the first
   running.
3. The application sends three reads, and then its event loop continues.
4. The counter must be 1. No server has failed, and no router has crashed.
"""

from regression.support.busy_ioredis import BusyClient, has_closed_connection
from regression.scenario import IS_CONTROL, Cluster, Connection, poll_until, run_main, wait_until
from regression.support.router_helpers import RouterProcess, call_checked, get_endpoint


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        endpoints = [get_endpoint(cluster, f"data-{site}1", "standalone") for site in "abc"]
        reader = Connection(endpoints[0], 30)
        with RouterProcess(endpoints) as old_router:
            client = BusyClient(old_router.address)
            client.start_increment()
            wait_until(
                lambda: call_checked(reader, "GET", "counter") == "1"
                and old_router.sum_metric("keelkv_router_pending_requests") == 0,
                30,
                "the reply to INCR",
            )
            with RouterProcess(endpoints, metrics_port=9380):
                if not IS_CONTROL:
                    old_router.process.terminate()
                    poll_until(lambda: has_closed_connection(old_router.address), 15)
                result = client.finish_increment()
                counter = call_checked(reader, "GET", "counter")
    return (
        counter == "1",
        (
            f"expected the counter 1 after one call of incr(); it is {counter}, and the call"
            f" returned {result!r}"
        ),
    )


run_main(main)
