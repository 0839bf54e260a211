"""Deleting a user closes its connections, so it sees no command that is sent afterwards.

1. The user `viewer` sends MONITOR, and reads more slowly than a client writes. The control reads at
   full speed.
2. ACL DELUSER viewer is acknowledged.
3. For 15 s, the client writes values that name the time since then.
4. The viewer must receive none of those values.
"""

import re
import socket
import threading
import time

from regression.support.limit_helpers import MIB, connect_as, require_reply
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


FILLER = "x" * 50_000


def main():
    with Cluster(1) as cluster:
        cluster.wait_until_healthy()
        address = cluster.get_primary()["address"]
        client = Connection(address, 20)
        require_reply(client, "OK", "ACL", "SETUSER", "viewer", "on", ">secret", "+monitor")
        viewer = connect_as(address, "viewer", "secret", timeout_s=5)
        viewer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 256 * 1024)
        require_reply(viewer, "OK", "MONITOR")
        seen_times_s = []

        def read_lines():
            try:
                while line := viewer.stream.readline():
                    seen_times_s.extend(
                        map(float, re.findall(rb"after-deletion:([0-9.]+)", line[:200]))
                    )
                    time.sleep(0 if IS_CONTROL else 0.004)
            except OSError:
                return

        reader = threading.Thread(target=read_lines)
        reader.start()
        for _ in range(12 * MIB // len(FILLER)):
            client.call("ECHO", FILLER)
            time.sleep(0.002 if IS_CONTROL else 0)
        require_reply(client, 1, "ACL", "DELUSER", "viewer")
        deletion_time = time.monotonic()
        while (elapsed_s := time.monotonic() - deletion_time) < 15:
            require_reply(client, "OK", "SET", "key", f"after-deletion:{elapsed_s:.1f} {FILLER}")
            time.sleep(0.0002)
            for _ in range(2):
                client.call("ECHO", FILLER)
            time.sleep(0.006)
        reader.join()
        return (
            not seen_times_s,
            (
                "expected 0 values written after ACL DELUSER; the deleted user received "
                f"{len(seen_times_s)}, the last written {max(seen_times_s, default=0)} s after it"
            ),
        )


run_main(main)
