"""A write across shards that waits for a busy shard executes after its client has closed.

1. The cluster has two shards, and another client's script holds the second.
2. A client of each endpoint and of a router sends a script that increments one key in each shard,
   and ends its input 0.5 s later, as a client does after its timeout.
3. The other client is killed once the server has closed the connections, or after 5 s.
4. No counter may exist. In the control both keys are in one slot of the second shard.
"""

import contextlib
import select
import socket
import time

from regression.scenario import (
    IS_CONTROL,
    NO_REPLY,
    Connection,
    HealthyCluster,
    poll_until,
    run_main,
    wait_until,
)
from regression.support.cross_shard import find_tag
from regression.support.router_helpers import RouterProcess, call_checked, get_endpoint

KNOWN_ISSUE = (
    "A transaction across shards that waits for a shard executes after its client has closed"
)
IS_SOAK = True
SCRIPT = "redis.call('INCR', KEYS[1]) return redis.call('INCR', KEYS[2])"
OPTIONS = ("--set", "server.script_timeout=120s", "--set", "server.write_timeout=60s")
CLIENT_TIMEOUT_S = 0.5


def have_input(connections):
    """Returns whether each connection has a reply or the end of its stream."""
    sockets = [connection.socket for connection in connections]
    return len(select.select(sockets, [], [], 0)[0]) == len(sockets)


def is_shard_busy(address, key):
    with contextlib.closing(Connection(address, 0.5)) as connection:
        return connection.call("GET", key) is NO_REPLY


def main():
    with HealthyCluster(2, "--workers", 1, *OPTIONS) as cluster:
        tags = [find_tag(cluster, 1 if IS_CONTROL else 0), find_tag(cluster, 1)]
        endpoint = get_endpoint(cluster, "data-b1")
        with RouterProcess([endpoint], "--silence-timeout", "30s") as router:
            addresses = {
                "cluster": endpoint,
                "standalone": get_endpoint(cluster, "data-a1", "standalone"),
                "router": router.address,
            }
            clients = {name: Connection(address, 30) for name, address in addresses.items()}
            for client in clients.values():
                call_checked(client, "EVAL", SCRIPT, 2, *(f"{tag}earlier" for tag in tags))
            operator = Connection(endpoint, 30)
            primary_address = cluster.get_primary(1)["address"]
            primary = Connection(primary_address, 30)
            script_client = Connection(primary_address, 30)
            script_id = call_checked(script_client, "CLIENT", "ID")
            script_client.send("EVAL_RO", "while true do end", 1, tags[1])
            wait_until(lambda: is_shard_busy(primary_address, tags[1]), 30, "the script's start")
            for name, client in clients.items():
                client.send("EVAL", SCRIPT, 2, f"{tags[0]}first:{name}", f"{tags[1]}second:{name}")
            time.sleep(CLIENT_TIMEOUT_S)
            for client in clients.values():
                client.socket.shutdown(socket.SHUT_WR)
            poll_until(lambda: have_input(clients.values()), 5)
            call_checked(primary, "CLIENT", "KILL", "ID", script_id)
            wait_until(lambda: have_input(clients.values()), 30, "each reply or close")
            call_checked(operator, "EVAL", SCRIPT, 2, *(f"{tag}later" for tag in tags))
            counters = {
                name: call_checked(operator, "GET", f"{tags[0]}first:{name}") for name in addresses
            }
    return not any(counters.values()), f"expected no counter; got {counters}"


run_main(main)
