"""A gateway resends a blocked XREAD with `$`, which then skips the entries added meanwhile.

1. A reader blocks with XREAD BLOCK 0 STREAMS events $ on site b's address.
2. The primary data-a1 is paused. The control leaves that out.
3. A writer adds the entry 1-1 through the same address, and 1 s after its reply the entry 2-1.
4. The reader must get 1-1 first, or an error.
"""

import signal
import time

from regression.clients.client_helpers import (
    check_reply,
    get_site_address,
    hand_over_shard,
    send_signal,
)
from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, ErrorReply, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        site_address = get_site_address(cluster, "b")
        writer = Connection(site_address)
        check_reply(writer.call("XADD", "events", "0-1", "name", "old"), "0-1")
        reader = Connection(site_address)
        reader.send("XREAD", "BLOCK", 0, "STREAMS", "events", "$")
        time.sleep(0.5)
        if not IS_CONTROL:
            send_signal(cluster, "data-a1", signal.SIGSTOP)
        check_reply(writer.call("XADD", "events", "1-1", "name", "first"), "1-1")
        time.sleep(1)
        check_reply(writer.call("XADD", "events", "2-1", "name", "second"), "2-1")
        reply = reader.receive()
        send_signal(cluster, "data-a1", signal.SIGCONT)
        if isinstance(reply, ErrorReply):
            return reply is not NO_REPLY, f"expected the entry 1-1 or an error; got {reply}"
        entry_ids = [entry[0] for entry in reply[0][1]]
        return entry_ids[0] == "1-1", f"expected the entry 1-1 first; the reader got {entry_ids}"


run_main(main)
