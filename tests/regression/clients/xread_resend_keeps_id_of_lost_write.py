"""A gateway resends XREAD with the ID of an entry that never committed, and skips later entries.

1. The stream has entry 1-0. The primary in site a reaches no other log member, but reaches the
   gateway of site b.
2. The primary executes XADD with ID 100-0, which cannot commit. The control omits it.
3. A client of site b's address sends XREAD BLOCK 0 STREAMS events $, and is blocked.
4. Site a crashes, so 100-0 is lost. The reader is blocked on the new primary.
5. The new primary acknowledges XADD with ID 2-0. The reader must get that entry.
"""

import time

from regression.clients.client_helpers import check_reply, get_site_address, hand_over_shard
from regression.scenario import IS_CONTROL, Cluster, Connection, Router, run_main, wait_until


def has_blocked_client(address):
    return "blocked_clients:1" in Connection(address).call("INFO", "clients")


def main():
    with Cluster(1, "--workers", 1, "--set", "log.lease_duration=1s") as cluster:
        hand_over_shard(cluster, "data-a1")
        writer = Connection(cluster.get_primary()["address"])
        site_address = get_site_address(cluster, "b")
        reader = Connection(site_address)
        check_reply(reader.call("XADD", "events", "1-0", "field", "old"), "1-0")
        time.sleep(0.3)
        cluster.run_local("isolate", "a", "--from", "c")
        cluster.run_local("delay", "log-b1", "--delay-ms", 10000)
        if not IS_CONTROL:
            writer.send("XADD", "events", "100-0", "field", "lost")
        time.sleep(0.02)
        reader.send("XREAD", "BLOCK", 0, "STREAMS", "events", "$")
        time.sleep(0.1)
        cluster.run_local("kill", "a")
        cluster.run_local("heal")
        router = Router([site_address])
        check_reply(router.call("XRANGE", "events", "-", "+"), [["1-0", ["field", "old"]]])
        wait_until(lambda: has_blocked_client(site_address), 10, "the resend of XREAD")
        check_reply(router.call("XADD", "events", "2-0", "field", "new"), "2-0")
        reply = reader.receive()
        return reply == [["events", [["2-0", ["field", "new"]]]]], f"expected 2-0; got {reply!r}"


run_main(main)
