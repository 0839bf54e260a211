"""A node whose port another program's connection uses says so, and starts once that has closed.

1. Connect from the peer port of log-c2 (not in the control), and start that node.
2. Its error must name the port and the setting that reserves it.
3. Close the connection. The next start, which systemd makes every second, must succeed.
"""

import socket
import struct

from regression.scenario import IS_CONTROL, run_keelkv, run_main
from regression.topology.deployment import Deployment


def main():
    with Deployment(1) as cluster:
        cluster.define_node("log-c2")
        port = cluster.get_node("log-c2")["peer_port"]
        if not IS_CONTROL:
            destination = cluster.address.split(":")
            with socket.create_connection(destination, 30, ("127.0.0.1", port)) as connection:
                # An orderly close would keep the port for another minute, in TIME_WAIT.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                options = ("--config", cluster.configuration_path, "--name", "log-c2")
                output = run_keelkv("log-node", *options, check=False).stderr
            if f"sport = {port}" not in output or "ip_local_reserved_ports" not in output:
                return False, f"expected the port and the setting in the error, got {output!r}"
        cluster.run_local("start", "log-c2", check=False)
        return bool(cluster.get_pid("log-c2")), "expected log-c2 to start on the free port"


run_main(main)
