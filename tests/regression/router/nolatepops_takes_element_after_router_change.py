"""Through a router, a pop of a `nolatepops` user takes an element long after its timeout.

1. data-a1 has the primary and the endpoint of a router with `--silence-timeout 6s`.
2. A user with `nolatepops` waits in `BLPOP queue 2`, and data-a1 is paused.
3. One second after that timeout, the new primary gets an element. Then the router moves and resends
   the pop.
4. The element must remain: GLIDE and ioredis would discard it. In the control, the client uses
   data-b1's endpoint.
"""

import time

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    Router,
    SetupError,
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

POP_TIMEOUT_S = 2


def main():
    with Cluster(1, "--workers", 1, "--set", "server.write_timeout=30s") as cluster:
        cluster.wait_until_healthy()
        wait_until(lambda: cluster.get_primary()["node"] == "data-a1", 60, "the primary on data-a1")
        endpoints = [get_endpoint(cluster, f"data-{site}1") for site in "abc"]
        producer, pid = Connection(endpoints[1], 30), get_pid(cluster, "data-a1")
        call_checked(
            producer, "ACL", "SETUSER", "consumer", "on", ">secret", "~*", "+@all", "nolatepops"
        )
        with RouterProcess(endpoints, "--silence-timeout", "6s") as router:
            router.wait_for_node("data-a1")
            consumer = Connection(endpoints[1] if IS_CONTROL else router.address, 60)
            call_checked(consumer, "AUTH", "consumer", "secret")
            consumer.send("BLPOP", "queue", POP_TIMEOUT_S)
            start_time = time.monotonic()
            wait_until(lambda: count_blocked_clients(endpoints[1]) == 1, 30, "the blocked client")
            with suspend_process(pid):
                if time.monotonic() - start_time >= POP_TIMEOUT_S:
                    raise SetupError("the pop timed out before the pause")
                time.sleep(start_time + POP_TIMEOUT_S + 1 - time.monotonic())
                call_checked(producer, "RPUSH", "queue", "element")
                reply = consumer.receive()
                duration_s = time.monotonic() - start_time
                element_count = Router(endpoints[1:]).call("LLEN", "queue")
    return (
        element_count == 1,
        (
            f"expected BLPOP with a timeout of {POP_TIMEOUT_S} s to leave the later element; it "
            f"returned {reply!r} after {duration_s:.1f} s, and LLEN is {element_count}"
        ),
    )


run_main(main)
