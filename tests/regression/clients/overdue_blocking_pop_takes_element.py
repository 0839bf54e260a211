"""With `nolatepops`, a gateway does not send a pop whose timeout has passed during a failover.

1. The primary in site a is paused. The control leaves that out.
2. Clients of site b send `BLPOP key 0.1` for a list with an element, and for an empty one.
3. After the failover, the first must get UNBLOCKED and leave the element. The second gets null.
"""

import signal

from regression.clients.client_helpers import (
    check_reply,
    get_site_address,
    hand_over_shard,
    send_signal,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

SETTINGS = ["--set", "log.lease_duration=2s", "--set", "server.write_timeout=20s"]


def main():
    with Cluster(1, "--workers", 1, *SETTINGS) as cluster:
        hand_over_shard(cluster, "data-a1")
        address = get_site_address(cluster, "b")
        consumer, idle_consumer = Connection(address, 30), Connection(address, 30)
        check_reply(consumer.call("ACL", "SETUSER", "default", "nolatepops"), "OK")
        check_reply(consumer.call("RPUSH", "jobs", "job"), 1)
        if not IS_CONTROL:
            send_signal(cluster, "data-a1", signal.SIGSTOP)
        consumer.send("BLPOP", "jobs", 0.1)
        idle_consumer.send("BLPOP", "empty", 0.1)
        reply, idle_reply = consumer.receive(), idle_consumer.receive()
        elements = consumer.call("LRANGE", "jobs", 0, -1)
        send_signal(cluster, "data-a1", signal.SIGCONT)
    actual = (str(reply).startswith("UNBLOCKED"), idle_reply, elements)
    return (
        actual == ((False, None, []) if IS_CONTROL else (True, None, ["job"])),
        f"expected UNBLOCKED, None and ['job']; got {reply}, {idle_reply} and {elements}",
    )


run_main(main)
