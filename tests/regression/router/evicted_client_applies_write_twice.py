"""Above --max-memory, the router closes a client with a sent write without an error, so it applies
twice.

1. A router has `--max-memory 64MiB`. A proxy delays its endpoint's replies.
2. redis-py with default settings calls RPUSH once, with an element of 24 MiB. It commits.
3. Before its reply arrives, four other clients begin requests of 12 MiB each. The control has none.
4. The replies pass again. The list must have one element, and the call must return 1 or raise OOM
   or UNCERTAIN.
"""

import subprocess

from harness.paths import find_tool
from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    poll_until,
    run_main,
    wait_until,
)
from regression.support.router_helpers import (
    MIB,
    Proxy,
    RouterProcess,
    call_checked,
    encode_request,
    get_endpoint,
)

CLIENT_PROGRAM = """
import redis
try:
    print(redis.Redis(port=6379).rpush("list", b"x" * (24 << 20)))
except redis.RedisError as error:
    print(type(error).__name__, error)
"""


def main():
    with Cluster(1, "--workers", 1, "--set", "server.write_timeout=30s") as cluster:
        cluster.wait_until_healthy()
        endpoint = get_endpoint(cluster, "data-a1", "standalone")
        admin, proxy = Connection(endpoint, 30), Proxy(6500, endpoint)
        with RouterProcess(
            [proxy.address], "--max-memory", "64MiB", "--silence-timeout", "30s"
        ) as router:
            call_checked(admin, "CLIENT", "PAUSE", 100_000, "WRITE")
            client = subprocess.Popen(
                [find_tool("python3"), "-c", CLIENT_PROGRAM],
                stdout=subprocess.PIPE,
                text=True,
            )
            # The router needs the endpoint's credit until the whole request is there, so the pause
            # holds it meanwhile.
            wait_until(
                lambda: " cmd=rpush " in call_checked(admin, "CLIENT", "LIST"),
                60,
                "the RPUSH's arrival",
            )
            proxy.passes_replies.clear()
            call_checked(admin, "CLIENT", "UNPAUSE")
            wait_until(lambda: call_checked(admin, "LLEN", "list") == 1, 30, "the RPUSH's commit")
            others = [Connection(router.address, 30) for _ in range(0 if IS_CONTROL else 4)]
            for other in others:
                other.socket.sendall(encode_request("SET", "other", b"y" * (12 * MIB))[:-2])
            if others:
                poll_until(lambda: router.sum_metric("keelkv_router_disconnections_total") > 0, 10)
            for other in others:
                other.close()
            wait_until(
                lambda: router.sum_metric("keelkv_router_clients") <= 2,
                30,
                "the end of the other clients",
            )
            proxy.passes_replies.set()
            result = client.communicate(timeout=60)[0].strip()
            element_count = call_checked(admin, "LLEN", "list")
    return (
        element_count == 1,
        (
            f"expected one element after one call of rpush(); the list has {element_count}, "
            f"and the call returned {result[:120]!r}"
        ),
    )


run_main(main)
