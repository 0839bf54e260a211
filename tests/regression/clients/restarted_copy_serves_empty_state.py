"""A copy that starts serves nothing until it has loaded its data.

1. Write 8 MiB and one key through site a's address, and take a snapshot.
2. Replace site a's machine: wipe its log node and kill its data node. The control keeps the disk.
3. Start the log node, and then the data node. A low rebuild rate stands in for a large shard.
   The sites are 10 ms apart, because the wrong replies last for one round trip between them.
4. Clients of site a's address send READONLY and GET until the copy has loaded.
Every successful GET must return the value. A redirection or an error is fine.
"""

import collections
import concurrent.futures
import os
import time

from regression.scenario import (
    IS_CONTROL,
    NO_REPLY,
    Cluster,
    Connection,
    ErrorReply,
    Router,
    run_keelkv,
    run_main,
)


ROUND_COUNT = 3
READER_COUNT = 8


def read_until(address, deadline):
    """Returns the counts of the successful replies to GET, until `deadline` or 0.5 s after the
    first.
    """
    counts = collections.Counter()
    while time.monotonic() < deadline:
        try:
            connection = Connection(address)
            reply = connection.call("READONLY")
            while reply is not NO_REPLY and time.monotonic() < deadline:
                if not isinstance(reply := connection.call("GET", "gold"), ErrorReply):
                    counts[reply] += 1
                    deadline = min(deadline, time.monotonic() + 0.5)
        except OSError:
            time.sleep(0.002)
    return counts


def main():
    with Cluster(
        1, "--site-delay-ms", 10, "--set", "snapshots.max_rebuild_size_per_second=1MiB"
    ) as cluster:
        site_address = cluster.get_status()["sites"][0]["client_addresses"][0]
        router = Router([site_address])
        for index in range(32):
            router.call("SET", f"filler{index}", os.urandom(256 * 1024))
        counts = collections.Counter()
        for _ in range(ROUND_COUNT):
            cluster.wait_until_healthy()
            assert Router([site_address]).call("SET", "gold", 100) == "OK"
            run_keelkv("cluster", "snapshot", "--address", cluster.address)
            cluster.run_local("kill", "a")
            if not IS_CONTROL:
                cluster.run_local("wipe", "log-a1")
            cluster.run_local("start", "log-a1")
            time.sleep(1.5)
            with concurrent.futures.ThreadPoolExecutor(READER_COUNT) as executor:
                readers = [
                    executor.submit(read_until, site_address, time.monotonic() + 20)
                    for _ in range(READER_COUNT)
                ]
                cluster.run_local("start", "data-a1")
            counts += sum((reader.result() for reader in readers), collections.Counter())
            if set(counts) - {"100"}:
                break
        return (
            set(counts) <= {"100"},
            f"expected only '100' from GET; replies and their counts: {dict(counts)}",
        )


run_main(main)
