"""WAIT counts a deposed primary by its uncommitted records, and a read from it then lacks the
write.

1. A client keeps pipelining writes to the primary data-a1.
2. The traffic into site a is dropped. The control leaves that out.
3. For 2.5 s, a client of site c's address repeats INCR version and WAIT 2 20.
4. With READONLY, data-a1 must return at least the last version for which WAIT returned 2, or an
   error.
"""

import threading
import time

from regression.clients.client_helpers import (
    PushConnection,
    check_reply,
    get_site_address,
    hand_over_shard,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, ErrorReply, run_main


def send_writes(connection, stop_event):
    while not stop_event.wait(0.005):
        send_pipeline(connection, *[("INCR", "load")] * 20)


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        old_primary_address = cluster.get_primary()["address"]
        client, stop_event = Connection(get_site_address(cluster, "c")), threading.Event()
        check_reply(client.call("INCR", "version"), 1)
        threading.Thread(
            target=send_writes, args=(PushConnection(old_primary_address), stop_event), daemon=True
        ).start()
        time.sleep(0.5)
        if not IS_CONTROL:
            cluster.run_local("isolate", "a", "--direction", "inbound")
        waited_version, deadline = 0, time.monotonic() + 2.5
        while time.monotonic() < deadline:
            version = client.call("INCR", "version")
            if client.call("WAIT", 2, 20) == 2 and isinstance(version, int):
                waited_version = version
        stop_event.set()
        reader = Connection(old_primary_address)
        reader.call("READONLY")
        value = reader.call("GET", "version")
        return (
            isinstance(value, ErrorReply) or int(value) >= waited_version,
            (
                f"expected at least version {waited_version}, for which WAIT returned 2; data-a1"
                f" returned {value}"
            ),
        )


run_main(main)
