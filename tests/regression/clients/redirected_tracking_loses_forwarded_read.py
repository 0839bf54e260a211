"""On a site address, a key read by a client that tracks with REDIRECT stays tracked.

1. A client of site b tracks with REDIRECT, and pipelines BLPOP and GET. BLPOP only keeps the GET
   in flight; without it the window is one trip between the sites.
2. Another client sets the key to "first", and then ends the BLPOP. GET returns "first".
   In the control the key is set before step 1.
3. The other client sets the key to "second". An invalidation must follow, as on a direct address.
"""

import time

from regression.clients.client_helpers import (
    PushConnection,
    check_reply,
    get_site_address,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Router, run_main


def is_change_reported(address, writer, key):
    receiver, reader = PushConnection(address), PushConnection(address)
    receiver_id = receiver.call("CLIENT", "ID")
    check_reply(reader.call("CLIENT", "TRACKING", "ON", "REDIRECT", receiver_id), "OK")
    check_reply(writer.call("SET", key, "first" if IS_CONTROL else "initial"), "OK")
    time.sleep(0.5)
    send_pipeline(reader, ("BLPOP", "queue", 0), ("GET", key))
    time.sleep(0.5)
    if not IS_CONTROL:
        check_reply(writer.call("SET", key, "first"), "OK")
    # An invalidation that arrives before GET executes says nothing about its result.
    while receiver.get_push(0.5):
        pass
    check_reply(writer.call("RPUSH", "queue", "element"), 1)
    check_reply(reader.get_reply(), ["queue", "element"])
    check_reply(reader.get_reply(), "first")
    while receiver.get_push(0.5):
        pass
    check_reply(writer.call("SET", key, "second"), "OK")
    return receiver.wait_for_invalidation(key, 3)


def main():
    with Cluster(1, "--workers", 1) as cluster:
        writer = Router(cluster.get_addresses())
        addresses = {
            "direct": cluster.get_primary()["address"],
            "site": get_site_address(cluster, "b"),
        }
        results = {
            name: is_change_reported(address, writer, name) for name, address in addresses.items()
        }
        return all(results.values()), f"expected an invalidation on each address; got {results}"


run_main(main)
