"""Through a router, the failure of a server is only a short delay.

1. A router has a limit of 128 open files. A client connects, and then 200 idle ones (20 with
   --control).
2. The three data nodes are killed and started one after the other, and the cluster is healthy in
   between.
3. The first client's write must succeed after each restart. The router may refuse or close the idle
   clients.
"""

import contextlib
import resource
import subprocess
import time

from regression.scenario import IS_CONTROL, Cluster, Connection, poll_until, run_main
from regression.support.router_support import (
    ROUTER_ADDRESS,
    make_router_command,
    run_process,
    wait_for_address,
)

KNOWN_ISSUE = "router at file limit loses endpoints"
IS_SOAK = True
FILE_LIMIT = 128


def limit_open_files():
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))


def main():
    with Cluster(1, "--workers", 1) as cluster, run_process(
        make_router_command(), preexec_fn=limit_open_files, stderr=subprocess.DEVNULL
    ):
        wait_for_address(ROUTER_ADDRESS)
        connection = Connection(ROUTER_ADDRESS, timeout_s=15)
        connection.call("PING")
        idle_connections = []
        for _ in range(20 if IS_CONTROL else 200):
            with contextlib.suppress(OSError):
                idle_connections.append(Connection(ROUTER_ADDRESS))
        # The router and the listener compete for a freed descriptor, so a link can survive a
        # restart.
        for restart_count, node_name in enumerate(["data-a1", "data-b1", "data-c1"] * 4, start=1):
            cluster.run_local("kill", node_name)
            time.sleep(0.5)  # The listener retries every 100 ms.
            cluster.run_local("start", node_name)
            cluster.wait_until_healthy()
            if not poll_until(lambda: connection.call("SET", "key", "value") == "OK", 15):
                reply = connection.call("SET", "key", "value")
                return (
                    False,
                    (
                        f"expected OK within 15 s of restart {restart_count} in a healthy cluster,"
                        f" got {reply!r}"
                    ),
                )
    return True, f"expected OK after each of {restart_count} restarts, and got it"


run_main(main)
