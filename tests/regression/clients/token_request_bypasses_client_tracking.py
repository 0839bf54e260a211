"""Client tracking ignores the command that IDEMPOTENT wraps. The control sends it without a token.

1. A connection to site b's address enables CLIENT TRACKING. There is no fault.
2. It reads a key and writes it with a token, 20 times. Each invalidation must arrive before the
   write's reply.
3. It reads a declared key with IDEMPOTENT token EVAL. Another client changes that key, which must
   be invalidated.
"""

import time

from regression.clients.client_helpers import (
    PushConnection,
    check_reply,
    get_site_address,
    hand_over_shard,
)
from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, run_main


ROUND_COUNT = 20


def add_token(token, *command):
    return command if IS_CONTROL else ("IDEMPOTENT", token, *command)


def count_late_invalidations(address):
    connection, late_count = Connection(address), 0
    connection.call("HELLO", 3)
    check_reply(connection.call("CLIENT", "TRACKING", "ON"), "OK")
    for index in range(ROUND_COUNT):
        key = f"{{player}}:gold:{index}"
        check_reply(connection.call("GET", key), None)
        if connection.call(*add_token(f"{{player}}:token:{index}", "SET", key, 50)) == "OK":
            late_count += 1
        time.sleep(0.05)
        connection.send("PING")
        while connection.receive() not in ("PONG", NO_REPLY):
            pass
    connection.close()
    return late_count


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        address = get_site_address(cluster, "b")
        late_count = count_late_invalidations(address)
        reader, writer = PushConnection(address), Connection(address)
        check_reply(writer.call("SET", "{player}:level", 1), "OK")
        time.sleep(0.2)
        check_reply(reader.call("CLIENT", "TRACKING", "ON"), "OK")
        script = "return redis.call('GET', KEYS[1])"
        check_reply(
            reader.call(*add_token("{player}:read", "EVAL", script, 1, "{player}:level")), "1"
        )
        check_reply(writer.call("SET", "{player}:level", 2), "OK")
        is_invalidated = reader.wait_for_invalidation("{player}:level", 3)
        return (
            late_count == 0 and is_invalidated,
            (
                f"expected every invalidation; {late_count} of {ROUND_COUNT} own writes were"
                " answered before theirs, and the key that the script read was"
                f" {'' if is_invalidated else 'never '}invalidated"
            ),
        )


run_main(main)
