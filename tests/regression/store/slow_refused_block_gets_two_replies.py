"""At the memory limit, a transaction with a refused script and a slow command gets two replies.

1. The node is at `maxmemory`.
2. A client sends a transaction with a script whose write is refused, and a script that runs for a
   few milliseconds. The control's second script returns at once. Then it sends GET.
3. The reply after that of EXEC must be that of GET, on each kind of address, and no node may exit.
"""

import time

from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main, wait_until
from regression.support.cluster_helpers import (
    SmallCluster,
    call_checked,
    get_site,
    get_site_address,
)

WRITING_SCRIPT = "return redis.call('INCR', KEYS[1])"
SLOW_SCRIPT = f"local x = 0 for i = 1, {1 if IS_CONTROL else 1_000_000} do x = x + i end return 7"


def send_block(address):
    client = Connection(address)
    client.call("MULTI")
    client.call("EVAL", WRITING_SCRIPT, 1, "key")
    client.call("EVAL", SLOW_SCRIPT, 1, "key")
    exec_reply, get_reply = client.call("EXEC"), client.call("GET", "marker")
    time.sleep(0.3)
    return exec_reply[:9], get_reply[:9]


def main():
    with SmallCluster(1) as cluster:
        primary = cluster.get_primary()
        client = Connection(primary["address"])
        call_checked(client, "SET", "ballast", "x" * (2 << 20))
        call_checked(client, "SET", "marker", "next")
        call_checked(client, "CONFIG", "SET", "maxmemory", 1)
        wait_until(lambda: isinstance(client.call("SET", "probe", 1), ErrorReply), 10, "OOM")
        own_site = get_site(primary["node"])
        other_site = next(site for site in "abc" if site != own_site)
        addresses = {
            "direct": primary["address"],
            "other site": get_site_address(other_site),
            "own site": get_site_address(own_site),
        }
        replies = {kind: send_block(address) for kind, address in addresses.items()}
        exited_names = [node["name"] for node in cluster.get_nodes(pid=None)]
        return (
            all(reply == "next" for _, reply in replies.values()) and not exited_names,
            f"expected 'next' from GET; (EXEC, GET) got {replies}; exited nodes: {exited_names}",
        )


run_main(main)
