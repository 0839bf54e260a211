"""One wrong clock at a CLIENT KILL USER makes a node disconnect that user's later routed clients.

1. The wall clock of one data node is an hour ahead while CLIENT KILL USER runs. It is then
   corrected. In the control it is always right.
2. A new client of that user authenticates through a router, which uses another node's endpoint.
3. That other node crashes, and the router moves to the first.
4. The client's connection must stay open, and its write must succeed.
"""

import contextlib

from regression.scenario import (
    IS_CONTROL,
    NO_REPLY,
    Connection,
    HealthyCluster,
    run_keelkv,
    run_main,
    wait_until,
)
from regression.support.cluster_helpers import Clocks
from regression.support.router_helpers import RouterProcess, call_checked, get_endpoint

KNOWN_ISSUE = "A kill that a node recorded by a wrong clock disconnects later routed clients"
IS_SOAK = True
NODE_NAMES = ["data-a1", "data-b1", "data-c1"]


def main():
    with Clocks() as clocks, HealthyCluster(1, "--workers", 1) as cluster:
        endpoints = {name: get_endpoint(cluster, name) for name in NODE_NAMES}
        # This leaves the router only one endpoint to move to.
        run_keelkv("cluster", "drain", "--address", endpoints["data-a1"], "--node", "data-a1")
        with RouterProcess(endpoints.values(), "--silence-timeout", "30s") as router:
            wait_until(lambda: router.find_active_node() in NODE_NAMES[1:], 30, "a ready endpoint")
            first_node = router.find_active_node()
            [next_node] = set(NODE_NAMES[1:]) - {first_node}
            operator = Connection(endpoints[first_node], 30)
            call_checked(operator, "ACL", "SETUSER", "game", "on", ">password", "~*", "+@all")
            clocks.set_wall_offset(0 if IS_CONTROL else 3600, next_node)
            call_checked(operator, "CLIENT", "KILL", "USER", "game")
            clocks.set_wall_offset(0, next_node)
            client = Connection(router.address, 30)
            call_checked(client, "AUTH", "game", "password")
            call_checked(client, "SET", "key", "before")
            cluster.run_local("kill", first_node)
            wait_until(lambda: router.find_active_node() == next_node, 30, "the router's move")
            reply = NO_REPLY
            with contextlib.suppress(OSError):
                reply = client.call("SET", "key", "after")
    return reply == "OK", f"expected OK for a client that connected after the kill; got {reply!r}"


run_main(main)
