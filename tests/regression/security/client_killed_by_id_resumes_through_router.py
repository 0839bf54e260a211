"""A routed client that CLIENT KILL ID has counted continues on its router's next connection.

1. A client authenticates as `game` through a router. The router's connection to its endpoint starts
   to lose the endpoint's output. (A long --silence-timeout only makes the order of events certain.)
   The control loses nothing.
2. The operator replaces the password of `game`. CLIENT KILL ID answers 1, and CLIENT LIST has no
   such client.
3. The router's connection breaks, so it opens another.
4. The client's connection must be closed or unauthenticated: its SET must not apply.
"""

import contextlib

from regression.support.guard_helpers import (
    Proxy,
    call_checked,
    connect_as_user,
    get_endpoint,
    start_protected_cluster,
    start_router,
)
from regression.scenario import IS_CONTROL, NO_REPLY, SetupError, poll_until, run_main, wait_until

KNOWN_ISSUE = "A routed client resumes after CLIENT KILL ID if its router has missed the kill"
IS_SOAK = True
ROUTER_ADDRESS = "127.0.0.1:6379"


def main():
    with start_protected_cluster(1) as cluster:
        operator = connect_as_user(get_endpoint(cluster, "c"))
        call_checked(
            operator, "ACL", "SETUSER", "game", "on", ">old-password", "~*", "+@all", "-@dangerous"
        )
        proxy = Proxy(6500, get_endpoint(cluster, "a"))
        with start_router([proxy.address], "--silence-timeout", "60s"):
            client = connect_as_user(ROUTER_ADDRESS, "game", "old-password")
            call_checked(client, "SET", "key", "before")
            client_id = call_checked(client, "CLIENT", "ID")
            proxy.drops_replies = not IS_CONTROL
            call_checked(operator, "ACL", "SETUSER", "game", "resetpass", ">new-password")
            if (killed_count := operator.call("CLIENT", "KILL", "ID", client_id)) != 1:
                raise SetupError(f"CLIENT KILL answered {killed_count!r}")
            wait_until(
                lambda: operator.call("CLIENT", "LIST", "USER", "game") == "",
                10,
                "the end of the client",
            )
            if IS_CONTROL:
                client.receive()
            proxy.close_connections()
            proxy.drops_replies = False
            replies = []

            def try_write():
                replies.append(NO_REPLY)
                with contextlib.suppress(OSError):
                    replies[-1] = client.call("SET", "key", "after")
                return not replies[-1].startswith(("UNAVAILABLE", "UNCERTAIN"))

            poll_until(try_write, 20)
        value = call_checked(operator, "GET", "key")
    return (
        value == "before",
        (
            f"expected no write of a killed client; its SET got {replies[-1]!r}, and the key has"
            f" the value {value!r}"
        ),
    )


run_main(main)
