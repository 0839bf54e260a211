"""Without any fault, a long pipeline through a router gets UNAVAILABLE and UNCERTAIN beside busy
clients.

1. A client of a router for standalone endpoints pipelines 20,000 INCR that alternate between two
   shards. They take over a minute, as documented. In the control, this client uses the endpoint
   itself.
2. Meanwhile, four other clients of the router push and pop 400,000 elements of 240 bytes, and read
   each reply at once.
3. No reply up to 100 INCR after that may be an error.
"""

import collections
import concurrent.futures
import threading

from regression.scenario import IS_CONTROL, Cluster, Connection, ErrorReply, run_main
from regression.support.router_helpers import RouterProcess, encode_request, get_endpoint

IS_SOAK = True
PIPELINE_LENGTH = 20_000
BATCH_SIZE, BATCH_COUNT, POPPER_COUNT = 200, 500, 4


def pop_elements(address, index):
    """Returns the errors."""
    connection, key, errors = Connection(address, 30), f"{{a}}queue{index}", []
    batch = (
        encode_request("RPUSH", key, *[b"x" * 240] * BATCH_SIZE)
        + encode_request("LPOP", key) * BATCH_SIZE
    )
    for _ in range(BATCH_COUNT):
        connection.socket.sendall(batch)
        errors += [
            reply
            for _ in range(BATCH_SIZE + 1)
            if isinstance(reply := connection.receive(), ErrorReply)
        ]
    return errors


def main():
    with Cluster(2, "--workers", 2) as cluster:
        cluster.wait_until_healthy()
        endpoints = [get_endpoint(cluster, f"data-{site}1", "standalone") for site in "abc"]
        with RouterProcess(endpoints) as router, concurrent.futures.ThreadPoolExecutor(
            POPPER_COUNT
        ) as pool:
            loader = Connection(endpoints[0] if IS_CONTROL else router.address, 60)
            pipeline = b"".join(
                encode_request("INCR", "ab"[index % 2]) for index in range(PIPELINE_LENGTH)
            )
            threading.Thread(target=loader.socket.sendall, args=(pipeline,), daemon=True).start()
            replies = [loader.receive() for _ in range(10)]
            poppers = [
                pool.submit(pop_elements, router.address, index) for index in range(POPPER_COUNT)
            ]
            while len(replies) < PIPELINE_LENGTH - 100 and not all(
                popper.done() for popper in poppers
            ):
                replies.append(loader.receive())
            replies += [loader.receive() for _ in range(100)]
            errors = [reply for reply in replies if isinstance(reply, ErrorReply)]
            errors += [error for popper in poppers for error in popper.result()]
    counts = dict(collections.Counter(error[:50] for error in errors))
    return (
        not errors,
        (
            f"expected no error in a healthy cluster; got {counts} after {len(replies)} replies to"
            " INCR"
        ),
    )


run_main(main)
