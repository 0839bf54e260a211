"""A NOLOOP tracking connection gets no invalidation if its own request finds the key expired.

1. Another connection sets `session` with a lifetime of 150 ms.
2. The tracking connection reads it, so its cache has the value. The control leaves NOLOOP out.
3. It keeps sending requests for that key that change nothing, until the deadline has passed.
4. It must get an invalidation, because the expiry is not its own write.
"""

import time

from regression.clients.client_helpers import (
    PushConnection,
    check_reply,
    get_site_address,
    hand_over_shard,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main, wait_until


ROUND_COUNT = 4
BATCH_SIZE = 20


def track_expiring_key(address, writer):
    """Returns a connection that has read `session`, or None if that expired before the read."""
    reader = PushConnection(address)
    check_reply(reader.call("CLIENT", "TRACKING", "ON", *([] if IS_CONTROL else ["NOLOOP"])), "OK")
    check_reply(writer.call("SET", "session", "valid", "PX", 150), "OK")
    time.sleep(0.03)
    if (value := reader.call("GET", "session")) is None:
        reader.close()
        return None
    check_reply(value, "valid")
    return reader


def is_expiry_reported(address, writer, command):
    reader = wait_until(lambda: track_expiring_key(address, writer), 30, "a read before the expiry")
    deadline = time.monotonic() + 0.2
    while time.monotonic() < deadline:
        send_pipeline(reader, *[command] * BATCH_SIZE)
        for _ in range(BATCH_SIZE):
            reader.get_reply()
    is_reported = reader.wait_for_invalidation("session", 1)
    reader.close()
    return is_reported


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        primary_address = cluster.get_primary()["address"]
        writer = Connection(primary_address)
        cases = {
            "primary": (primary_address, ["PTTL", "session"]),
            "site a": (get_site_address(cluster, "a"), ["PTTL", "session"]),
            "site b": (get_site_address(cluster, "b"), ["EXPIRE", "session", 100, "LT"]),
        }
        missed_counts = {
            name: sum(not is_expiry_reported(address, writer, command) for _ in range(ROUND_COUNT))
            for name, (address, command) in cases.items()
        }
        return not any(missed_counts.values()), (
            f"expected an invalidation for {ROUND_COUNT} expiries; missing: {missed_counts}"
        )


run_main(main)
