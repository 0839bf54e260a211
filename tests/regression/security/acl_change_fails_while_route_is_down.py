"""While one route between two sites is down, the requests of a site's clients wait and succeed.

1. Cut the route between the controller's site and one other site. Both still reach the third. The
   control cuts nothing.
2. After 3 s, a client of that other site's address sends SET, ACL SETUSER, ACL DELUSER and CONFIG
   SET.
3. Each must succeed within 30 s.
"""

import concurrent.futures
import time

from regression.support.cluster_helpers import (
    SmallCluster,
    call_checked,
    get_site,
    get_site_address,
)
from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main


COMMANDS = [
    ("SET", "key", 1),
    ("ACL", "SETUSER", "game", "on"),
    ("ACL", "DELUSER", "former"),
    ("CONFIG", "SET", "slowlog-max-len", 64),
]


def main():
    with SmallCluster(1, "log.lease_duration=1s") as cluster:
        controller_site = get_site(cluster.get_status()["cluster"]["controller"])
        client_site = "b" if controller_site == "a" else "a"
        connections = [Connection(get_site_address(client_site), 30) for _ in COMMANDS]
        call_checked(connections[0], "ACL", "SETUSER", "former", "on")
        if not IS_CONTROL:
            cluster.run_local("isolate", client_site, "--from", controller_site)
        time.sleep(3)
        with concurrent.futures.ThreadPoolExecutor(len(COMMANDS)) as pool:
            replies = list(
                pool.map(
                    lambda connection, command: connection.call(*command), connections, COMMANDS
                )
            )
    print(replies)
    return not any(
        isinstance(reply, ErrorReply) for reply in replies
    ), "expected no error; " + "; ".join(
        f"{' '.join(command[:2])} got {str(reply)[:50]!r}"
        for command, reply in zip(COMMANDS, replies)
    )


run_main(main)
