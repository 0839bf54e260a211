"""On a site address, a READONLY connection gets a keyspace event and then reads the key's state
from before it.

1. One RESP3 connection to site b's address subscribes to a key's events and sends READONLY. The
   control omits READONLY.
2. Another client sets the key on the primary in site a.
3. After each `set` event the connection reads the key, and must get the new value.
"""

from regression.clients.client_helpers import (
    PushConnection,
    check_reply,
    get_site_address,
    hand_over_shard,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main


ROUND_COUNT = 200


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        writer = Connection(cluster.get_primary()["address"])
        check_reply(writer.call("CONFIG", "SET", "notify-keyspace-events", "K$"), "OK")
        reader = PushConnection(get_site_address(cluster, "b"))
        reader.send("SUBSCRIBE", "__keyspace@0__:result")
        check_reply(reader.get_push()[0], "subscribe")
        check_reply(reader.call("GET", "result"), None)
        if not IS_CONTROL:
            check_reply(reader.call("READONLY"), "OK")
        stale_count = 0
        for version in range(ROUND_COUNT):
            writer.send("SET", "result", version)
            if reader.get_push() is None:
                raise SetupError(f"no event for version {version}")
            stale_count += reader.call("GET", "result") != str(version)
            check_reply(writer.receive(), "OK")
        return (
            stale_count == 0,
            f"expected the new value after {ROUND_COUNT} events; {stale_count} reads were older",
        )


run_main(main)
