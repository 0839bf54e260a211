"""With a password, a router whose first endpoint crashes before any AUTH stays unavailable.

1. A router starts with the address of one endpoint. No client has authenticated through it yet.
2. That endpoint's node crashes.
3. A new client must be served through another endpoint. In the control, one client has
   authenticated before the crash.
"""

import contextlib
import time

from regression.scenario import IS_CONTROL, Connection, poll_until, run_main
from regression.support.guard_helpers import (
    PASSWORD,
    connect_as_user,
    get_endpoint,
    start_protected_cluster,
    start_router,
)

KNOWN_ISSUE = "With a password, a router learns no other endpoint until a client has authenticated"
IS_SOAK = True
ROUTER_ADDRESS = "127.0.0.1:6379"
# The router shows no state that says that its list of endpoints is final.
LEARNING_DURATION_S = 2
TIMEOUT_S = 15


def main():
    replies = []

    def try_authentication():
        with contextlib.closing(Connection(ROUTER_ADDRESS)) as connection:
            replies.append(connection.call("AUTH", PASSWORD))
        return replies[-1] == "OK"

    with start_protected_cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        with start_router([get_endpoint(cluster, "b")]):
            if IS_CONTROL:
                connect_as_user(ROUTER_ADDRESS).close()
            time.sleep(LEARNING_DURATION_S)
            cluster.run_local("kill", "data-b1")
            is_served = poll_until(try_authentication, TIMEOUT_S)
    return bool(is_served), f"expected OK within {TIMEOUT_S} s; the last AUTH got {replies[-1]!r}"


run_main(main)
