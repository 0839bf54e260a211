"""A request that does not fit into the memory gets OOM, which says that it was not applied.

1. With max_memory = 256 MiB, send one SET of 200 MB through a router. The control sends 2 MB.
2. Expected: OK or OOM, and not UNCERTAIN or a closed connection.
"""

import contextlib

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.support.queue_helpers import get_router_address

IS_SOAK = True


def main():
    with Cluster(
        1,
        "--workers",
        1,
        "--routers",
        "cluster",
        "--set",
        "data_nodes.max_memory=256MiB",
        "--set",
        "server.write_timeout=20s",
    ) as cluster:
        cluster.wait_until_healthy()
        connection = Connection(get_router_address(cluster, "a"), 60)
        with contextlib.suppress(OSError):
            connection.send("SET", "key", b"x" * (2_000_000 if IS_CONTROL else 200_000_000))
        reply = connection.receive()
    return reply == "OK" or reply.startswith("OOM"), f"expected OK or OOM, got {reply!r}"


run_main(main)
