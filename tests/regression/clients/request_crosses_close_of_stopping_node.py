"""A graceful stop leaves no request with an unknown outcome.

1. A client has an idle connection to the primary. Stop that node with SIGTERM.
2. The client sends INCR while the end of the stream is on its way. To fix that order, the script
   peeks at the socket until the end is there. The control sends it before the signal.
3. The request must get a reply.
"""

import os
import signal
import socket

from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.scenario import IS_CONTROL, NO_REPLY, Connection, run_main

KNOWN_ISSUE = "RESP cannot announce a close, so a request can cross it"


def main():
    with SmallCluster(1) as cluster:
        primary = cluster.get_primary()
        client = Connection(primary["address"], 90)
        call_checked(client, "PING")
        if IS_CONTROL:
            client.send("INCR", "key")
        os.kill(cluster.get_pid(primary["node"]), signal.SIGTERM)
        if not IS_CONTROL:
            client.socket.recv(1, socket.MSG_PEEK)
            client.send("INCR", "key")
        reply = client.receive()
    return reply is not NO_REPLY, f"expected a result or a refusal; got {reply!r}"


run_main(main)
