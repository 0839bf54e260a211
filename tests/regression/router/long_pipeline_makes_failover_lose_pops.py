"""Beside one client's long pipeline, another client's pop of 2 KB loses its element in a failover.

1. A client of a router for standalone endpoints pipelines 20,000 INCR that alternate between two
   shards. In the control, this client uses another node's endpoint.
2. Another client of the router pushes and pops 12,000 elements of 2,000 bytes, and reads every
   reply.
3. It sends one more LPOP, whose reply a proxy delays. Once that has committed, the node of its
   primary crashes. That node is also the router's endpoint, so this is one fault.
4. The LPOP must return its element.
"""

import threading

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
    Proxy,
    RouterProcess,
    call_checked,
    encode_request,
    get_endpoint,
)

IS_SOAK = True
QUEUE_KEY, ELEMENT = "{a}queue", "x" * 2000
BATCH_SIZE, BATCH_COUNT = 100, 120


def main():
    with Cluster(2, "--workers", 2, "--set", "server.write_timeout=30s") as cluster:
        cluster.wait_until_healthy()
        primary_node = cluster.get_primary(1)["node"]  # Shard 1 has the slot of QUEUE_KEY.
        other_endpoint = get_endpoint(
            cluster, "data-a1" if primary_node != "data-a1" else "data-c1", "standalone"
        )
        proxy, reader = Proxy(6500, get_endpoint(cluster, primary_node, "standalone")), Connection(
            other_endpoint, 30
        )
        with RouterProcess([proxy.address, other_endpoint], "--silence-timeout", "30s") as router:
            router.wait_for_node(primary_node)
            loader, popper = Connection(
                other_endpoint if IS_CONTROL else router.address, 60
            ), Connection(router.address, 60)
            pipeline = b"".join(encode_request("INCR", "ab"[index % 2]) for index in range(20_000))
            threading.Thread(target=loader.socket.sendall, args=(pipeline,), daemon=True).start()
            loader.receive()
            for _ in range(BATCH_COUNT):
                call_checked(popper, "RPUSH", QUEUE_KEY, *[ELEMENT] * BATCH_SIZE)
                popper.socket.sendall(encode_request("LPOP", QUEUE_KEY) * BATCH_SIZE)
                if any(popper.receive() != ELEMENT for _ in range(BATCH_SIZE)):
                    raise SetupError("a pop failed before the fault")
            call_checked(popper, "RPUSH", QUEUE_KEY, ELEMENT)
            proxy.passes_replies.clear()
            popper.send("LPOP", QUEUE_KEY)
            wait_until(
                lambda: call_checked(reader, "LLEN", QUEUE_KEY) == 0,
                30,
                "the commit of the last pop",
            )
            cluster.run_local("kill", primary_node)
            proxy.close_connections()
            reply = popper.receive()
            element_count = call_checked(reader, "LLEN", QUEUE_KEY)
    return (
        reply == ELEMENT or element_count == 1,
        (
            "expected the element of 2,000 bytes; got"
            f" {reply if isinstance(reply, ErrorReply) else str(reply)[:10]!r}, and LLEN is"
            f" {element_count}"
        ),
    )


run_main(main)
