"""A replica's large read or pipeline gets no reply for as long as the fields of its hash expire.

1. A hash has 30,000 fields, of which one expires every 2 ms. In the control, they expire an hour
   later.
2. A READONLY connection sends HGETALL to a replica. Another pipelines 1,000 HLEN commands.
3. Each must get its replies within 10 s. They take about 0.2 s.
"""

import time

from regression.clients.client_helpers import check_reply, send_pipeline
from regression.scenario import (
    IS_CONTROL,
    NO_REPLY,
    Connection,
    HealthyCluster,
    run_main,
    wait_until,
)

FIELD_COUNT = 30_000
BATCH_SIZE = 1000
EXPIRY_INTERVAL_MS = 2
TIMEOUT_S = 10


def fill_hash(primary, first_deadline_ms):
    for first_index in range(0, FIELD_COUNT, BATCH_SIZE):
        for index in range(first_index, first_index + BATCH_SIZE):
            deadline_ms = first_deadline_ms + index * EXPIRY_INTERVAL_MS
            primary.send("HSETEX", "sessions", "PXAT", deadline_ms, "FIELDS", 1, index, 1)
        for _ in range(BATCH_SIZE):
            check_reply(primary.receive(), 1)
    wait_until(lambda: primary.call("WAIT", 2, 5000) == 2, 60, "both replicas")


def count_timely_replies(address, requests):
    replica = Connection(address, TIMEOUT_S)
    check_reply(replica.call("READONLY"), "OK")
    send_pipeline(replica, *requests)
    deadline, count = time.monotonic() + TIMEOUT_S, 0
    while count < len(requests) and time.monotonic() < deadline:
        if replica.receive() is NO_REPLY:
            break
        count += 1
    return count


def main():
    settings = ["--set", "log.lease_duration=5s", "--set", "server.write_timeout=20s"]
    with HealthyCluster(1, "--workers", 1, *settings) as cluster:
        primary_address, *replica_addresses = cluster.get_addresses()
        first_deadline_ms = int(1000 * (time.time() + (3600 if IS_CONTROL else 0)))
        fill_hash(Connection(primary_address, 30), first_deadline_ms)
        counts = [
            count_timely_replies(replica_addresses[0], [("HGETALL", "sessions")]),
            count_timely_replies(replica_addresses[1], [("HLEN", "sessions")] * BATCH_SIZE),
        ]
    expected = [1, BATCH_SIZE]
    return counts == expected, f"expected {expected} replies within {TIMEOUT_S} s; got {counts}"


run_main(main)
