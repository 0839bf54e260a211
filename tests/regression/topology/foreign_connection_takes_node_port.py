"""A node cannot restart while another program's outgoing connection uses its port.

1. Kill data-c1. Connect from its client port, as the kernel may if that is an ephemeral one. The
   control uses another port.
2. data-c1 must start.
"""

import socket

from regression.clients.client_helpers import hand_over_shard
from regression.scenario import IS_CONTROL, Cluster, run_keelkv, run_main, wait_until

KNOWN_ISSUE = "the kernel refuses to listen on the source port of another program's connection"


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        replicas = cluster.get_status()["shards"][0]["replicas"]
        host, port = next(
            copy["address"].split(":") for copy in replicas if copy["node"] == "data-c1"
        )
        cluster.run_local("kill", "data-c1")

        def connect():
            source_address = (host, 0 if IS_CONTROL else int(port))
            return socket.create_connection(cluster.address.split(":"), 5, source_address)

        with wait_until(connect, 90, "the port to be free"):
            result = run_keelkv(
                "local", "start", "--directory", cluster.directory, "data-c1", check=False
            )
        return result.returncode == 0, f"expected data-c1 to start; got {result.stderr.strip()!r}"


run_main(main)
