"""A drain resets a standalone endpoint's connection with unread replies, so ioredis applies a write
twice.

1. ioredis with default settings calls INCR on a standalone endpoint. Its event loop is busy while
   the reply arrives.
2. The operator drains that node, which closes the connection. The control has no drain.
3. The application sends three reads, and then its event loop continues.
4. The counter must be 1. Nothing has failed, and only an unexecuted request may lose its reply at
   such a close.
"""

from regression.support.busy_ioredis import BusyClient, has_closed_connection
from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    poll_until,
    run_keelkv,
    run_main,
    wait_until,
)
from regression.support.router_helpers import call_checked, get_endpoint


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        endpoint, other_endpoint = get_endpoint(cluster, "data-b1", "standalone"), get_endpoint(
            cluster, "data-a1"
        )
        reader, client = Connection(other_endpoint, 30), BusyClient(endpoint)
        client.start_increment()
        wait_until(lambda: call_checked(reader, "GET", "counter") == "1", 30, "the commit of INCR")
        if not IS_CONTROL:
            run_keelkv("cluster", "drain", "--address", other_endpoint, "--node", "data-b1")
            poll_until(lambda: has_closed_connection(endpoint), 15)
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
