"""A node sends TLS close_notify when CLIENT KILL closes a connection, as RFC 8446, 6.1 requires.

Without it, a client on OpenSSL 3 reports a TLS error. The control sends QUIT instead.
"""

import ssl
import tempfile

from regression.clients.client_helpers import check_reply
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.support.tls_files import connect_with_tls, create_client_context, create_tls_options


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(1, "--workers", 1, *create_tls_options(directory)) as cluster,
    ):
        context = create_client_context(directory)
        context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
        client = Connection(cluster.address)
        client.socket = context.wrap_socket(
            client.socket, server_hostname="127.0.0.1", suppress_ragged_eofs=False
        )
        client.stream = client.socket.makefile("rb")
        client_id = client.call("CLIENT", "ID")
        if IS_CONTROL:
            check_reply(client.call("QUIT"), "OK")
        else:
            administrator = connect_with_tls(directory, cluster.address)
            check_reply(administrator.call("CLIENT", "KILL", "ID", client_id), 1)
        try:
            outcome = "data" if client.socket.recv(1) else "close_notify"
        except ssl.SSLError as error:
            outcome = type(error).__name__
    return outcome == "close_notify", f"expected close_notify; got {outcome}"


run_main(main)
