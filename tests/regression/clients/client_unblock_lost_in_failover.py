"""On a site address, CLIENT UNBLOCK returns 1 during a failover, and the client stays blocked.

1. A consumer blocks with BLPOP jobs 0 on site b's address.
2. The primary data-a1 is paused. The control leaves that out.
3. Another connection sends CLIENT UNBLOCK for the consumer.
4. If that returns 1, the consumer must get a reply within 8 s.
"""

import signal
import time

from regression.clients.client_helpers import get_site_address, hand_over_shard, send_signal
from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        address = get_site_address(cluster, "b")
        consumer, operator = Connection(address, 8), Connection(address)
        consumer_id = consumer.call("CLIENT", "ID")
        consumer.send("BLPOP", "jobs", 0)
        time.sleep(0.5)
        if not IS_CONTROL:
            send_signal(cluster, "data-a1", signal.SIGSTOP)
            time.sleep(0.01)
        unblocked_count = operator.call("CLIENT", "UNBLOCK", consumer_id)
        reply = consumer.receive()
        send_signal(cluster, "data-a1", signal.SIGCONT)
        return (
            unblocked_count != 1 or reply is not NO_REPLY,
            (
                f"expected a reply if CLIENT UNBLOCK returns 1; it returned {unblocked_count}, and"
                f" the consumer got {reply}"
            ),
        )


run_main(main)
