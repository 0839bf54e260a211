"""A client beyond max_clients gets an error before its connection is closed.

1. Each node admits 20 clients. 30 clients connect to a router (with --control, to the endpoint).
2. Each waits briefly for a refusal, and otherwise sends PING.
3. Each must get PONG or an error that names the limit, as from Valkey.
"""

import collections
import select

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main
from regression.support.router_support import (
    ROUTER_ADDRESS,
    STANDALONE_ENDPOINTS,
    make_router_command,
    run_process,
    wait_for_address,
)

KNOWN_ISSUE = "router hides connection limit error"
IS_SOAK = True


def get_first_reply(connection):
    is_readable = select.select([connection.socket], [], [], 0.3)[0]
    return connection.receive() if is_readable else connection.call("PING")


def main():
    address = STANDALONE_ENDPOINTS[0] if IS_CONTROL else ROUTER_ADDRESS
    with Cluster(1, "--workers", 1, "--set", "server.max_clients=20"), run_process(
        make_router_command()
    ):
        wait_for_address(ROUTER_ADDRESS)
        connections = [Connection(address) for _ in range(30)]
        reply_counts = collections.Counter(
            str(get_first_reply(connection)) for connection in connections
        )
    if not reply_counts["PONG"]:
        raise SetupError(f"no client was admitted: {dict(reply_counts)}")
    promise_holds = all(
        reply == "PONG" or "max number of clients" in reply for reply in reply_counts
    )
    return promise_holds, f"expected PONG or the error of the limit, got {dict(reply_counts)}"


run_main(main)
