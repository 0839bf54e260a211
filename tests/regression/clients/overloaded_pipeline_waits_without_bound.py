"""A write waits at most write_timeout (1.5 s) for backlog space, and at most 30 s for several
causes.

1. Sites are 10 ms apart, and log.max_backlog_size is 64 KiB, so the log commits about 3 MB/s.
2. Four clients send pipelines of 64 KB values without a pause. The control has no such clients.
3. Another client sends one pipeline of 100 small SETs, which the node receives at once.
4. It must have every reply, OK or CLUSTERDOWN, within 35 s.
"""

import collections
import os
import threading
import time

from regression.support.limit_helpers import encode_request, send_pipeline
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


LOAD_REQUEST = encode_request("SET", "load", os.urandom(64 * 1024))


def write_continuously(address):
    connection = Connection(address, 120)
    threading.Thread(target=connection.stream.read, daemon=True).start()
    try:
        while True:
            connection.socket.sendall(LOAD_REQUEST)
    except OSError:
        return


def main():
    with Cluster(
        1, "--workers", 2, "--site-delay-ms", 10, "--set", "log.max_backlog_size=64KiB"
    ) as cluster:
        cluster.wait_until_healthy()
        address = cluster.get_primary()["address"]
        for _ in range(0 if IS_CONTROL else 4):
            threading.Thread(target=write_continuously, args=(address,), daemon=True).start()
        time.sleep(1)
        client, start_time = Connection(address, 60), time.monotonic()
        replies = send_pipeline(client, [["SET", f"key:{index}", 1] for index in range(100)])
        duration_s, reply_counts = time.monotonic() - start_time, collections.Counter(
            reply.split()[0] for reply in replies
        )
        return (
            duration_s <= 35,
            (
                f"expected all replies within 35 s; the last came after {duration_s:.0f} s:"
                f" {dict(reply_counts)}"
            ),
        )


run_main(main)
