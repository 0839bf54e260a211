"""A connection's own write of an undeclared key is invalidated before the script's reply.

1. A tracking client reads a key, on a direct address and on a site address.
2. It runs a script that increments the key without declaring it. The control declares it.
3. The invalidation must precede the script's reply, or the client reads the old value.
"""

import time

from regression.clients.client_helpers import check_reply, get_site_address
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

ROUND_COUNT = 10
SCRIPT = "return redis.call('INCR', ARGV[1])"


def count_late_invalidations(address, key):
    connection = Connection(address)
    connection.call("HELLO", 3)
    check_reply(connection.call("CLIENT", "TRACKING", "ON"), "OK")

    def execute_command(*arguments):
        """Returns the reply, and whether an invalidation of `key` has preceded it."""
        reply, is_invalidated = connection.call(*arguments), False
        while isinstance(reply, list):
            is_invalidated |= reply[1] is None or key in reply[1]
            reply = connection.receive()
        return reply, is_invalidated

    late_count = 0
    for value in range(1, ROUND_COUNT + 1):
        execute_command("GET", key)
        declared_key = key if IS_CONTROL else "{player}"
        reply, is_invalidated = execute_command("EVAL", SCRIPT, 1, declared_key, key)
        check_reply(reply, value)
        late_count += not is_invalidated
        time.sleep(0.3)
    return late_count


def main():
    with Cluster(1, "--workers", 1) as cluster:
        addresses = {
            "direct": cluster.get_primary()["address"],
            "site": get_site_address(cluster, "b"),
        }
        counts = {
            name: count_late_invalidations(address, f"{{player}}:{name}")
            for name, address in addresses.items()
        }
        return (
            not any(counts.values()),
            f"expected no reply before its invalidation in {ROUND_COUNT} rounds; got {counts}",
        )


run_main(main)
