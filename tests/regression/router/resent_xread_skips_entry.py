"""A router's resend of `XREAD BLOCK $` silently skips an entry that is over 250 ms older than the
resend.

1. A router with `--silence-timeout 3s` uses data-b2, which has no copy. That node is paused.
2. A client sends `XREAD BLOCK 0 STREAMS events $`. Once the router has it, another client adds the
   entry "first".
3. The router moves and resends the read. Then the stream gets the entry "second".
4. The read must return "first", or be refused with UNAVAILABLE. In the control, it has blocked
   before the pause.
"""

import contextlib
import time

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    ErrorReply,
    poll_until,
    run_main,
    wait_until,
)
from regression.support.router_helpers import (
    RouterProcess,
    call_checked,
    count_blocked_clients,
    get_endpoint,
    get_pid,
    suspend_process,
)

ENDPOINT_NODE = "data-b2"


def main():
    with Cluster(
        1, "--workers", 1, "--data-nodes", 2, "--set", "server.write_timeout=30s"
    ) as cluster:
        cluster.wait_until_healthy()
        endpoints = [get_endpoint(cluster, name) for name in (ENDPOINT_NODE, "data-c2")]
        producer, pid = Connection(endpoints[1], 30), get_pid(cluster, ENDPOINT_NODE)
        with RouterProcess(
            endpoints, "--silence-timeout", "3s"
        ) as router, contextlib.ExitStack() as stack:
            router.wait_for_node(ENDPOINT_NODE)
            reader = Connection(router.address, 30)
            call_checked(reader, "PING")
            if not IS_CONTROL:
                stack.enter_context(suspend_process(pid))
            reader.send("XREAD", "BLOCK", 0, "STREAMS", "events", "$")
            wait_until(
                lambda: router.sum_metric("keelkv_router_pending_requests") == 1,
                30,
                "the read's arrival",
            )
            time.sleep(0.5)
            if IS_CONTROL:
                wait_until(lambda: count_blocked_clients(endpoints[1]) == 1, 30, "the blocked read")
                stack.enter_context(suspend_process(pid))
            call_checked(producer, "XADD", "events", "*", "name", "first")
            wait_until(
                lambda: router.find_active_node() not in (None, ENDPOINT_NODE),
                30,
                "the next endpoint",
            )
            poll_until(lambda: router.sum_metric("keelkv_router_pending_requests") == 0, 5)
            call_checked(producer, "XADD", "events", "*", "name", "second")
            reply = reader.receive()
    is_refused = isinstance(reply, ErrorReply) and reply.startswith("UNAVAILABLE")
    return (
        is_refused or "first" in str(reply),
        f"expected the entry 'first' or UNAVAILABLE; got {reply!r}",
    )


run_main(main)
