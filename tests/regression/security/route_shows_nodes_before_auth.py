"""KEELKV ROUTE tells a connection without a password the name, site and address of every data node.

1. A cluster has a password.
2. A connection that has not authenticated sends KEELKV ROUTE 1 to site a's endpoint. The control
   sends CLUSTER NODES.
3. The answer may be anything, but it must not name the data nodes of the other sites.
"""

import contextlib

from regression.support.guard_helpers import (
    ROUTE_REQUEST,
    get_endpoint,
    open_socket,
    start_protected_cluster,
)
from regression.scenario import IS_CONTROL, run_main


def main():
    with start_protected_cluster(1) as cluster:
        other_names = [
            node["name"] for node in cluster.get_nodes(role="data") if node["site"] != "a"
        ]
        connection = open_socket(get_endpoint(cluster, "a"), 10)
        connection.sendall(b"CLUSTER NODES\r\n" if IS_CONTROL else ROUTE_REQUEST)
        output = connection.recv(1 << 16)
        connection.settimeout(2)
        with contextlib.suppress(OSError):
            output += connection.recv(1 << 16)
    shown_names = [name for name in other_names if name.encode() in output]
    return (
        not shown_names,
        f"expected no other node's name before AUTH; the {len(output)} bytes name {shown_names}",
    )


run_main(main)
