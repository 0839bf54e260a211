"""After one crash, a router with many blocked clients alternates between endpoints until they time
out.

1. 12,000 clients of a router with default settings block in BLPOP, each on its own key. The control
   has 500.
2. The node of the router's endpoint crashes once. The two other sites stay healthy.
3. No blocked client may get an error or lose its connection within 10 s, and the last one must then
   get its element.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main, wait_until
from regression.support.load_helpers import (
    SUCCESS,
    ClientPool,
    call_checked,
    count_blocked_clients,
    encode_request,
    get_cluster_endpoints,
    raise_file_limit,
)

KNOWN_ISSUE = "router with many blocked clients fails all"
IS_RACE_DEPENDENT = True
IS_SOAK = True
BATCH_SIZE = 500
CLIENT_COUNT = BATCH_SIZE if IS_CONTROL else 12000


def main():
    raise_file_limit()
    with Cluster(4, "--workers", 2, "--routers", "cluster") as cluster:
        cluster.wait_until_healthy()
        router = next(router for router in cluster.get_status()["routers"] if router["site"] == "b")
        connection, pool = Connection(get_cluster_endpoints(cluster)[0], 30), ClientPool()
        for index in range(CLIENT_COUNT):
            pool.send_request(
                pool.add_clients(router["address"], "pops", 1)[0],
                encode_request("BLPOP", f"inbox:{index}", 0),
            )
            if (index + 1) % BATCH_SIZE == 0:
                wait_until(
                    lambda: count_blocked_clients(connection) > index, 30, "the blocked clients"
                )
        cluster.run_local("kill", "data-b1")
        pool.run_clients(10)
        call_checked(connection, "RPUSH", f"inbox:{CLIENT_COUNT - 1}", "element")
        outcomes = pool.outcomes["pops"]
        pool.run_clients(20, lambda: outcomes.total() > 0)
        return +outcomes == {SUCCESS: 1}, f"expected one element and no error, got {dict(outcomes)}"


run_main(main)
