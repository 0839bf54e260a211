"""After a change of endpoint, the router resends an answered XREAD in place of the next request.

1. Each client of a router pipelines `XREAD BLOCK 5 STREAMS events $` and a second request that
   stays pending: `BLPOP queue 0`, or a `SET` that waits for `CLIENT PAUSE WRITE`.
2. The endpoint stalls for 30 ms, so it reads "blocked" and the XREAD's reply together. The control
   has no stall.
3. The XREAD is answered, the stream gets an entry, and the endpoint's node crashes.
4. Each BLPOP must get the element that is then pushed, and each SET must either apply or get an
   error.
"""

import time

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    ErrorReply,
    SetupError,
    run_main,
    wait_until,
)
from regression.support.router_helpers import (
    RouterProcess,
    call_checked,
    encode_request,
    get_endpoint,
    get_pid,
    suspend_process,
)

CLIENT_COUNT = 24
ENDPOINT_NODE = "data-b2"  # It has no copy of the shard.


def start_client(address, index, endpoint_pid, second_request):
    connection = Connection(address, 30)
    call_checked(connection, "PING")
    timeout_ms = 300 if IS_CONTROL else 5
    connection.socket.sendall(
        encode_request("XREAD", "BLOCK", timeout_ms, "STREAMS", "events", "$")
        + encode_request(*second_request)
    )
    if not IS_CONTROL:
        time.sleep(0.0002 * (1 + index % 8))  # The endpoint forwards the XREAD meanwhile.
        with suspend_process(endpoint_pid):
            time.sleep(0.03)
    if (reply := connection.receive()) is not None:
        raise SetupError(f"XREAD of an empty stream returned {reply!r}")
    return connection


def main():
    with Cluster(
        1, "--workers", 1, "--data-nodes", 2, "--set", "server.write_timeout=30s"
    ) as cluster:
        cluster.wait_until_healthy()
        endpoints = [get_endpoint(cluster, name) for name in (ENDPOINT_NODE, "data-c2")]
        endpoint_pid = get_pid(cluster, ENDPOINT_NODE)
        with RouterProcess(endpoints, "--silence-timeout", "10s") as router:
            router.wait_for_node(ENDPOINT_NODE)
            admin = Connection(endpoints[1], 60)
            poppers = [
                start_client(router.address, index, endpoint_pid, ("BLPOP", f"queue{index}", 0))
                for index in range(CLIENT_COUNT)
            ]
            call_checked(admin, "CLIENT", "PAUSE", 100_000, "WRITE")
            writers = [
                start_client(router.address, index, endpoint_pid, ("SET", f"key{index}", "value"))
                for index in range(CLIENT_COUNT)
            ]
            cluster.run_local("kill", ENDPOINT_NODE)
            wait_until(
                lambda: router.find_active_node() not in (None, ENDPOINT_NODE),
                30,
                "the next endpoint",
            )
            admin.call("CLIENT", "UNPAUSE")  # It is UNCERTAIN, because one node is down.
            call_checked(admin, "XADD", "events", "*", "field", "value")
            wrong_pops, lost_writes = [], []
            for index, (popper, writer) in enumerate(zip(poppers, writers)):
                call_checked(admin, "RPUSH", f"queue{index}", "element")
                if (reply := popper.receive()) != [f"queue{index}", "element"]:
                    wrong_pops.append(reply)
                reply = writer.receive()
                if (
                    not isinstance(reply, ErrorReply)
                    and call_checked(admin, "GET", f"key{index}") != "value"
                ):
                    lost_writes.append(reply)
    return (
        not wrong_pops and not lost_writes,
        (
            "expected each BLPOP 0 to return its element and each SET without an error to apply;"
            f" of {CLIENT_COUNT} each, {len(wrong_pops)} BLPOP got another reply {wrong_pops[:1]},"
            f" and {len(lost_writes)} SET got no error {lost_writes[:1]} but never applied"
        ),
    )


run_main(main)
