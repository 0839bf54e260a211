"""An idle TLS connection keeps OpenSSL's memory BIOs at their largest size, so other clients'
writes get OOM.

1. The data nodes have a max_memory of 200 MiB and no data. 2,000 TLS clients connect.
2. Each sends one ECHO of 100 KB (the trigger; the control sends 10 bytes), reads the reply, and
   stays idle.
3. Expected 3 s later: another client's SET succeeds.
"""

import resource
import socket
import tempfile
import time

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.support.tls_files import (
    connect_with_tls,
    create_client_context,
    create_tls_options,
)


CONNECTION_COUNT = 2000


def open_connection(address, context):
    connection = Connection(address)
    connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.socket = context.wrap_socket(connection.socket, server_hostname="127.0.0.1")
    connection.stream = connection.socket.makefile("rb")
    return connection


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory, Cluster(
        1, "--workers", 1, "--set", "data_nodes.max_memory=200MiB", *create_tls_options(directory)
    ) as cluster:
        cluster.wait_until_healthy()
        address, context = cluster.get_primary()["address"], create_client_context(directory)
        writer = connect_with_tls(directory, address)
        connections = [open_connection(address, context) for _ in range(CONNECTION_COUNT)]
        for connection in connections:
            connection.call("ECHO", "x" * (10 if IS_CONTROL else 100_000))
        time.sleep(3)
        reply = writer.call("SET", "key", "value")
        return reply == "OK", f"expected OK for a SET on an empty node, got {reply!r}"


run_main(main)
