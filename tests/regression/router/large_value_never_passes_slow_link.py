"""On a link of 100 Mbit/s, one SET of 16 MiB never ends, and the router changes its endpoint for
ever.

1. Proxies limit each connection to the endpoints to 100 Mbit/s. The control has no limit. Nothing
   fails.
2. A direct client of such a proxy stores 16 MiB in about 1.5 s.
3. A client of the router sends the same SET. It must get OK within 30 s, and then closes.
4. Three seconds later, another client of the router sends WATCH, waits 2 s, and sends MULTI, SET,
   EXEC. Nobody else writes that key, so one of three attempts must succeed.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.support.router_helpers import (
    MIB,
    Proxy,
    RouterProcess,
    call_checked,
    get_endpoint,
    try_watched_transaction,
)

KNOWN_ISSUE = "large value never passes slow link"
IS_SOAK = True
BYTES_PER_SECOND = None if IS_CONTROL else 100_000_000 // 8
REPLY_TIMEOUT_S = 30
VALUE = b"x" * (16 * MIB)


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        proxies = [
            Proxy(6500 + index, get_endpoint(cluster, f"data-{site}1"), BYTES_PER_SECOND)
            for index, site in enumerate("abc")
        ]
        start_time = time.monotonic()
        call_checked(Connection(proxies[0].address, REPLY_TIMEOUT_S), "SET", "direct", VALUE)
        direct_duration_s = time.monotonic() - start_time
        with RouterProcess([proxy.address for proxy in proxies]) as router:
            writer = Connection(router.address, REPLY_TIMEOUT_S)
            reply = writer.call("SET", "routed", VALUE)
            writer.close()
            time.sleep(3)
            other = Connection(router.address, 30)
            has_committed = any(try_watched_transaction(other) for _ in range(3))
            change_count = router.sum_metric("keelkv_router_endpoint_changes_total") - 1
    return (
        reply == "OK" and has_committed,
        (
            f"expected OK, as without the router after {direct_duration_s:.1f} s; got"
            f" {reply!r} within {REPLY_TIMEOUT_S} s, {change_count:.0f} changes of the endpoint,"
            " and after that client's close another's watched EXEC"
            f" {'committed' if has_committed else 'got 3 conflicts in 3 attempts'}"
        ),
    )


run_main(main)
