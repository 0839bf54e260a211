"""Redis-py with its defaults does not continue through another site after its only gateway crashes.

1. The cluster has the default of one data node in each site.
2. redis-py gets all three addresses of site b as seeds, and increments counters.
3. data-b1 is killed and stays down. The control leaves that out.
4. The counters must advance again within 30 s.
"""

from regression.clients.client_helpers import get_site_addresses
from regression.scenario import IS_CONTROL, Cluster, run_main
from regression.clients.stock_clients import CounterClient

KNOWN_ISSUE = "redis py stays down after gateway crash"


def main():
    with Cluster(3, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        with CounterClient(
            "redis-py", get_site_addresses(cluster, "b"), [f"counter{index}" for index in range(4)]
        ) as client:
            if not IS_CONTROL:
                cluster.run_local("kill", "data-b1")
            client.wait_for_progress(1)
            has_recovered = client.wait_for_progress(30)
            return (
                has_recovered,
                (
                    f"expected progress within 30 s; got {'it' if has_recovered else 'none'}, "
                    f"last error: {client.get_last_error()}"
                ),
            )


run_main(main)
