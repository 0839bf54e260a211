"""A replica shows no key after a write that has treated its deadline as passed.

1. The key `other` has a deadline. A replica receives a pipeline of slow scripts before it, which
   share one clock sample. Each returns whether `victim` and `other` exist.
2. Just after the deadline, a block that BITCOUNT makes a large command gives `victim` the next
   millisecond as its deadline, which deletes it. The control omits the BITCOUNT.
3. No script may find `other` without `victim`. The background sweep hides the fault within 50 ms,
   so there are several rounds.
"""

import time

from regression.support.cluster_helpers import SmallCluster
from regression.scenario import IS_CONTROL, Connection, run_main
from regression.store.store_helpers import (
    call_checked,
    call_pipeline,
    connect_replica,
    encode_request,
)

SCRIPT = (
    "for i = 1, 100000 do end "
    "return {redis.call('EXISTS', KEYS[1]), redis.call('EXISTS', KEYS[2])}"
)
SCRIPT_COUNT = 400


def count_wrong_replies(primary, replica, round_index):
    victim, other = f"{{t}}victim{round_index}", f"{{t}}other{round_index}"
    deadline_ms = int(time.time() * 1000) + 70
    call_pipeline(primary, [("SET", victim, 1), ("SET", other, 1, "PXAT", deadline_ms)])
    time.sleep(0.02)
    replica.socket.sendall(encode_request(("EVAL_RO", SCRIPT, 2, victim, other)) * SCRIPT_COUNT)
    time.sleep(max((deadline_ms + 3) / 1000 - time.time(), 0))
    slow_requests = [] if IS_CONTROL else [("BITCOUNT", "{t}large")]
    call_pipeline(
        primary, [("MULTI",), *slow_requests, ("PEXPIREAT", victim, deadline_ms + 1), ("EXEC",)]
    )
    return [replica.receive() for _ in range(SCRIPT_COUNT)].count([0, 1])


def main():
    with SmallCluster(1, "log.lease_duration=2s", "server.write_timeout=10s") as cluster:
        addresses = cluster.get_addresses()
        primary, replica = Connection(addresses[0], 60), connect_replica(addresses[1], 60)
        call_checked(primary, "SETRANGE", "{t}large", 8 * 2**20, "x")
        counts = [count_wrong_replies(primary, replica, index) for index in range(15)]
    return not any(counts), f"expected no reply with only the second key; the rounds had {counts}"


run_main(main)
