"""No copy shows an expired key to a later request, also not in a count.

1. Store 400,000 keys with a lifetime of a day, so that a cycle of the background sweep takes 5 s.
2. Give one in 100 of them a lifetime of 200 ms. In the control, delete those instead.
3. Once GET misses the last of them, each count on each copy must omit them all.
"""

from regression.scenario import IS_CONTROL, Cluster, ErrorReply, Router, run_main, wait_until
from regression.store.store_helpers import call_checked, connect_replica

KEY_COUNT = 400_000
BATCH_SIZE = 2000
SLOT = 15495  # This is the slot of the hash tag "a".
COUNT_REQUESTS = [
    ("DBSIZE",),
    ("CLUSTER", "COUNTKEYSINSLOT", SLOT),
    ("CLUSTER", "SLOT-STATS", "SLOTSRANGE", SLOT, SLOT),
]


def store_keys(client, indexes, lifetime_ms):
    pairs = [argument for index in indexes for argument in (f"{{a}}{index}", 1)]
    call_checked(client, "MSETEX", len(indexes), *pairs, "PX", lifetime_ms)


def read_count(connection, request):
    """Repeats `request` while a replica that is behind redirects it."""

    def try_read_count():
        reply = connection.call(*request)
        if isinstance(reply, ErrorReply):
            return None
        return reply[0][1][1] if isinstance(reply, list) else reply

    return wait_until(try_read_count, 30, f"a reply to {request}")


def main():
    with Cluster(
        1, "--set", "log.lease_duration=2s", "--set", "server.write_timeout=20s"
    ) as cluster:
        addresses = cluster.get_addresses()
        client = Router(addresses, 30)
        connections = [connect_replica(address, 30) for address in reversed(addresses)]
        for first_index in range(0, KEY_COUNT, BATCH_SIZE):
            store_keys(client, range(first_index, first_index + BATCH_SIZE), 86_400_000)
        expired_indexes = range(0, KEY_COUNT, 100)
        store_keys(client, expired_indexes, 200)
        if IS_CONTROL:
            call_checked(client, "DEL", *(f"{{a}}{index}" for index in expired_indexes))
        wait_until(lambda: client.call("GET", "{a}0") is None, 30, "the expiry")
        counts = [
            read_count(connection, request)
            for connection in connections
            for request in COUNT_REQUESTS
        ]
    expected_count = KEY_COUNT - len(expired_indexes)
    return set(counts) == {expected_count}, f"expected {expected_count} keys; got {counts}"


run_main(main)
