"""One request of 500 MiB, which is below `max_request_size`, makes a router change its endpoint for
ever.

1. A client of a router with default settings sends a SET of 500 MiB. Nothing fails, and no link is
   limited. In the control it sends it to the endpoint itself.
2. It must get a reply within 40 s: the error that the value exceeds a record. Then it closes.
3. Five seconds later, another client of the router sends WATCH, waits 2 s, and sends MULTI, SET,
   EXEC. Nobody else writes that key, so one of three attempts must succeed.
"""

import time

from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, run_main
from regression.support.router_helpers import (
    MIB,
    RouterProcess,
    get_endpoint,
    try_watched_transaction,
)

KNOWN_ISSUE = "huge request makes router change endpoints for ever"
IS_SOAK = True
REPLY_TIMEOUT_S = 40


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        endpoints = [get_endpoint(cluster, f"data-{site}1") for site in "abc"]
        with RouterProcess(endpoints) as router:
            writer = Connection(endpoints[0] if IS_CONTROL else router.address, REPLY_TIMEOUT_S)
            reply = writer.call("SET", "key", b"x" * (500 * MIB))
            writer.close()
            time.sleep(5)
            other = Connection(router.address, 30)
            has_committed = any(try_watched_transaction(other) for _ in range(3))
            change_count = router.sum_metric("keelkv_router_endpoint_changes_total") - 1
    return (
        reply is not NO_REPLY and has_committed,
        (
            f"expected a reply and no effect on others; got {reply[:40]!r} within"
            f" {REPLY_TIMEOUT_S} s, {change_count:.0f} changes of the endpoint, and after that"
            " client's close another's watched EXEC"
            f" {'committed' if has_committed else 'failed in 3 of 3 attempts'}"
        ),
    )


run_main(main)
