"""Through a router, a client that reads steadily is disconnected for having read nothing.

1. A client of a router pipelines three GET of a value of 40 MiB, and an INCR. In the control it
   uses the endpoint.
2. It reads 1 MiB/s for 25 s, and then as fast as it can. Nothing fails, and no memory limit is
   near.
3. It must get all three values and the reply of INCR.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.support.router_helpers import (
    MIB,
    RouterProcess,
    call_checked,
    encode_request,
    get_endpoint,
)

KNOWN_ISSUE = "slow reader is disconnected"
IS_SOAK = True
VALUE = b"x" * (40 * MIB)
SLOW_DURATION_S = 25


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        endpoint = get_endpoint(cluster, "data-a1")
        call_checked(Connection(endpoint, 60), "SET", "key", VALUE)
        with RouterProcess([endpoint], "--silence-timeout", "10s") as router:
            client = Connection(endpoint if IS_CONTROL else router.address, 30)
            client.socket.sendall(
                encode_request("GET", "key") * 3 + encode_request("INCR", "counter")
            )
            expected_bytes = 3 * (len(b"$%d\r\n\r\n" % len(VALUE)) + len(VALUE)) + len(b":1\r\n")
            received_bytes, tail, slow_end_time = 0, b"", time.monotonic() + SLOW_DURATION_S
            while received_bytes < expected_bytes and (data := client.socket.recv(1 << 16)):
                received_bytes, tail = received_bytes + len(data), (tail + data)[-200:]
                if time.monotonic() < slow_end_time:
                    time.sleep(len(data) / MIB)
    last_line = tail.split(b"\r\n")[-2].decode()[-160:] if b"\r\n" in tail else ""
    return (
        last_line == ":1",
        (
            f"expected {expected_bytes} bytes that end with :1; got {received_bytes} bytes "
            f"that end with {last_line!r}"
        ),
    )


run_main(main)
