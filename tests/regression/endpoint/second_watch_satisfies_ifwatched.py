"""IFWATCHED refuses a key that has changed since its first WATCH, also after a failover.

1. Clients of an endpoint and of a site address watch a key.
2. The shard gets another primary (not with --control), and another client writes the key.
3. Each client repeats WATCH, which has no effect on a watched key. IFWATCHED must get CHANGED.
4. After UNWATCH and WATCH, it must succeed.
"""

from regression.clients.client_helpers import get_site_address
from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main, wait_until
from regression.support.endpoint_helpers import call_checked, get_endpoint, run_cluster_command

KEY = "{p}key"


def write_if_watched(client):
    call_checked(client, "WATCH", KEY)
    return client.call("IDEMPOTENT", "{p}", "NOSTORE", "IFWATCHED", KEY, "SET", KEY, 2).split()[0]


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        old_primary = cluster.get_primary()["node"]
        site = next(name for name in "abc" if not old_primary.startswith(f"data-{name}"))
        endpoint = get_endpoint(cluster, site)
        addresses = (endpoint, get_site_address(cluster, site))
        clients = [Connection(address, 30) for address in addresses]
        for client in clients:
            call_checked(client, "WATCH", KEY)
        if not IS_CONTROL:
            run_cluster_command(cluster, "failover", "--node", old_primary)
        writer = Connection(endpoint, 30)
        wait_until(lambda: writer.call("SET", KEY, 1) == "OK", 30, "the write")
        first_replies = [write_if_watched(client) for client in clients]
        second_replies = []
        for client in clients:
            call_checked(client, "UNWATCH")
            second_replies.append(write_if_watched(client))
    return (
        first_replies == ["CHANGED"] * 2 and second_replies == ["OK"] * 2,
        f"expected CHANGED and then OK on both addresses; got {first_replies}, {second_replies}",
    )


run_main(main)
