"""A stopping router loses the replies of a connected client whose request waits for a busy shard.

1. The cluster has two shards. The primary of the first pauses writes for 5 s.
2. A client of a router pipelines one INCR for each shard. The second commits at once.
3. The router gets SIGTERM. It has 10 s to exit, and the client stays connected.
4. Both requests must get their replies, because a stock client resends all that have none.
The control sends no signal.
"""

from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main, wait_until
from regression.support.cross_shard import find_tag
from regression.support.endpoint_helpers import send_pipeline
from regression.support.router_helpers import RouterProcess, call_checked, get_endpoint

PAUSE_MS = 5000


def main():
    with HealthyCluster(2, "--workers", 1) as cluster:
        keys = [f"{find_tag(cluster, index)}counter" for index in range(2)]
        endpoint = get_endpoint(cluster, "data-c1")
        observer = Connection(endpoint, 30)
        with RouterProcess([endpoint], "--silence-timeout", "30s") as router:
            client = Connection(router.address, 30)
            for key in keys:
                call_checked(client, "SET", key, 0)
            primary = Connection(cluster.get_primary(0)["address"], 30)
            call_checked(primary, "CLIENT", "PAUSE", PAUSE_MS, "WRITE")
            send_pipeline(client, [("INCR", key) for key in keys])
            wait_until(lambda: observer.call("GET", keys[1]) == "1", 30, "the second INCR")
            if not IS_CONTROL:
                router.process.terminate()
            replies = [client.receive() for _ in keys]
        values = [call_checked(observer, "GET", key) for key in keys]
    return replies == [1, 1], f"expected replies [1, 1]; got {replies}, and the values are {values}"


run_main(main)
