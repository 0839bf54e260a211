"""A client-side cache is told of each committed change of a key that it has read.

1. A RESP3 connection enables CLIENT TRACKING, on the primary's port and on a site address in turn.
2. Its script declares `{player}:equipped`, and reads the key that this value names. The control
   declares both keys.
3. Another client changes that second key. The cache must get an invalidation within 3 s, unless the
   script was refused.
"""

from regression.support.cluster_helpers import (
    SmallCluster,
    call_checked,
    get_site,
    get_site_address,
)
from regression.scenario import IS_CONTROL, NO_REPLY, Connection, ErrorReply, run_main


SCRIPT = "return redis.call('GET', redis.call('GET', KEYS[1]))"


def is_cache_stale(writer, address):
    call_checked(writer, "MSET", "{player}:equipped", "{player}:item:7", "{player}:item:7", "old")
    cache = Connection(address, 3)
    call_checked(cache, "HELLO", 3)
    call_checked(cache, "CLIENT", "TRACKING", "ON")
    keys = ["{player}:equipped", "{player}:item:7"][: 2 if IS_CONTROL else 1]
    value = cache.call("EVAL_RO", SCRIPT, len(keys), *keys)
    while isinstance(value, list):  # A replica may invalidate the keys of the MSET first.
        value = cache.receive()
    if isinstance(value, ErrorReply):
        return False
    call_checked(writer, "SET", "{player}:item:7", "new")
    while (message := cache.receive()) is not NO_REPLY:
        if message[0] == "invalidate" and (message[1] is None or "{player}:item:7" in message[1]):
            return False
    return True


def main():
    with SmallCluster(1, "log.lease_duration=1s") as cluster:
        primary = cluster.get_primary()
        writer = Connection(primary["address"])
        addresses = {
            "primary": primary["address"],
            "site": get_site_address("b" if get_site(primary["node"]) == "a" else "a"),
        }
        stale_names = [
            name for name, address in addresses.items() if is_cache_stale(writer, address)
        ]
    return (
        not stale_names,
        f"expected an invalidation on both addresses; none arrived on {stale_names}",
    )


run_main(main)
