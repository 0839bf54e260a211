"""Starts a cluster with TLS on its client ports, or without it in the control, and stores one large
string.
"""

import contextlib
import tempfile

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError
from regression.support.tls_files import connect_with_tls, create_tls_options

PART_BYTES = 10_000_000


@contextlib.contextmanager
def run_cluster_with_large_string(size_bytes, *options):
    """Yields the cluster and a function that connects to the primary, which holds the key
    `large`.
    """
    with tempfile.TemporaryDirectory() as directory:
        tls_options = [] if IS_CONTROL else create_tls_options(directory)
        with Cluster(1, "--workers", 1, *options, *tls_options) as cluster:
            cluster.wait_until_healthy()
            address = cluster.get_primary()["address"]

            def connect_to_primary():
                connection = (
                    Connection(address) if IS_CONTROL else connect_with_tls(directory, address)
                )
                connection.socket.settimeout(30)
                return connection

            writer = connect_to_primary()
            # The last part is written first, so that the string is allocated once.
            for offset in reversed(range(0, size_bytes, PART_BYTES)):
                if (
                    reply := writer.call("SETRANGE", "large", offset, b"x" * PART_BYTES)
                ) != size_bytes:
                    raise SetupError(f"SETRANGE at offset {offset} got {reply}")
            yield cluster, connect_to_primary
