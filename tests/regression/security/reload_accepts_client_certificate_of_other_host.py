"""A node refuses its own certificate if that does not name its host, and keeps the old files after
SIGHUP.

1. A cluster has client_tls, and a client that verifies names connects.
2. The operator installs the client_tls certificate of another machine, and sends SIGHUP. In the
   control, the new
   certificate names 127.0.0.1.
3. The same client must still be able to connect.
"""

import os
import signal
import tempfile
import time

from regression.support.limit_helpers import get_data_node_pids, require_reply
from regression.scenario import IS_CONTROL, Cluster, run_main
from regression.support.tls_support import connect_with_tls, create_tls_options, issue_certificate


def main():
    with tempfile.TemporaryDirectory() as directory, Cluster(
        1, "--workers", 1, *create_tls_options(directory)
    ) as cluster:
        pids = get_data_node_pids(cluster)
        require_reply(connect_with_tls(directory, cluster.address), "PONG", "PING")
        issue_certificate(
            directory,
            "server",
            "client-ca",
            "IP:127.0.0.1" if IS_CONTROL else "DNS:other.example.net",
        )
        for pid in pids.values():
            os.kill(pid, signal.SIGHUP)
        time.sleep(2)
        try:
            reply = connect_with_tls(directory, cluster.address).call("PING")
        except OSError as error:
            reply = repr(error)
        return reply == "PONG", f"expected PONG with the previous certificate; got {reply}"


run_main(main)
