"""A drained cluster endpoint answers a waiting pop with MOVED, so a client restarts its timeout.

1. A user with `nolatepops` sends `BLPOP queue 6` to a cluster endpoint, and waits for 3 s.
2. The endpoint's node is drained. After 250 ms a pop with a timeout must get UNBLOCKED in place of
   MOVED.
3. Like GLIDE, the client follows MOVED with the same arguments, and discards a reply that is 0.5 s
   overdue.
4. An element that is pushed after that must stay in the list.
The control drains another node.
"""

import time

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    ErrorReply,
    SetupError,
    run_keelkv,
    run_main,
    wait_until,
)

POP = ("BLPOP", "queue", 6)
CLIENT_TIMEOUT_S = 6.5


def send_pop(address):
    connection = Connection(address, timeout_s=30)
    if (reply := connection.call("AUTH", "worker", "secret")) != "OK":
        raise SetupError(f"AUTH returned {reply!r}")
    connection.send(*POP)
    return connection


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        endpoints = {
            site["name"]: site["cluster_endpoints"][0] for site in cluster.get_status()["sites"]
        }
        producer = Connection(endpoints["a"], timeout_s=30)
        reply = producer.call(
            "ACL", "SETUSER", "worker", "on", ">secret", "~*", "+@all", "nolatepops"
        )
        if reply != "OK":
            raise SetupError(f"ACL SETUSER returned {reply!r}")
        consumer, start_time = send_pop(endpoints["b"]), time.monotonic()
        wait_until(
            lambda: "blocked_clients:0" not in producer.call("INFO", "clients"),
            3,
            "the pop to block",
        )
        time.sleep(max(start_time + 3 - time.monotonic(), 0.5))
        run_keelkv(
            "cluster",
            "drain",
            "--address",
            endpoints["a"],
            "--node",
            "data-c1" if IS_CONTROL else "data-b1",
        )
        reply = consumer.receive()
        is_redirected = isinstance(reply, ErrorReply) and reply.startswith(("MOVED", "CLUSTERDOWN"))
        if is_redirected and reply.startswith("MOVED"):
            consumer = send_pop(reply.split()[2])
        time.sleep(max(start_time + CLIENT_TIMEOUT_S + 0.2 - time.monotonic(), 0))
        producer.call("RPUSH", "queue", "job")
        time.sleep(0.5)
        length = producer.call("LLEN", "queue")
        consumer.close()
    return (
        not is_redirected and length == 1,
        (
            f"expected UNBLOCKED or the null reply, and a later element to stay; got {reply!r}, and"
            f" LLEN is {length}"
        ),
    )


run_main(main)
