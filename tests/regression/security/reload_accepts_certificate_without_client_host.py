"""A reload accepts a client_tls certificate that names `host` but no longer `client_host`.

1. The data nodes have host 127.0.0.1 and client_host localhost, and their certificate names both.
2. The operator installs a certificate that names only 127.0.0.1, and sends SIGHUP. In the control
   it names neither, and the nodes refuse it.
3. A client that verifies client_host, to which it is redirected, must still be able to connect.
"""

import os
import signal
import tempfile
import time

from regression.support.limit_helpers import get_data_node_pids, require_reply
from regression.support.tls_support import connect_with_tls, create_tls_options, issue_certificate
from regression.scenario import IS_CONTROL, Cluster, run_main

ADDRESS = "localhost:7000"


def main():
    with tempfile.TemporaryDirectory() as directory:
        options = [*create_tls_options(directory), "--set", "data_nodes.client_host=localhost"]
        issue_certificate(directory, "server", "client-ca", "DNS:localhost,IP:127.0.0.1")
        with Cluster(1, "--workers", 1, *options) as cluster:
            pids = get_data_node_pids(cluster)
            require_reply(connect_with_tls(directory, ADDRESS), "PONG", "PING")
            subject_name = "DNS:other.example.net" if IS_CONTROL else "IP:127.0.0.1"
            issue_certificate(directory, "server", "client-ca", subject_name)
            for pid in pids.values():
                os.kill(pid, signal.SIGHUP)
            time.sleep(2)
            try:
                reply = connect_with_tls(directory, ADDRESS).call("PING")
            except OSError as error:
                reply = repr(error)
            return reply == "PONG", f"expected PONG with the previous certificate; got {reply}"


run_main(main)
