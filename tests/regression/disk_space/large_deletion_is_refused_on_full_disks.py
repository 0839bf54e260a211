"""On full log disks, a deletion that removes far more than it logs succeeds.

1. Log disks of 64 MiB. A client stores 12,000 keys with names of 51 bytes and values of 1 KB,
   and then other keys until it gets only OOM.
2. One DEL of the 12,000 keys must succeed. The control uses two, of 6,000 keys each.
"""

import os
import time

from regression.support.cluster_helpers import SmallCluster
from regression.support.limit_helpers import require_reply
from regression.scenario import IS_CONTROL, Connection, SetupError, run_main


def fill_disks(connection):
    success_time, deadline = time.monotonic(), time.monotonic() + 40
    while time.monotonic() < success_time + 5:
        if time.monotonic() > deadline:
            raise SetupError("the disks were not full within 40 s")
        if connection.call("SET", os.urandom(8).hex(), os.urandom(100_000)) == "OK":
            success_time = time.monotonic()
        else:
            time.sleep(0.05)


def main():
    with SmallCluster(1, "log_nodes.max_disk_size=64MiB", "log.lease_duration=2s") as cluster:
        connection = Connection(cluster.get_primary()["address"], 20)
        keys = [f"{{k}}{os.urandom(24).hex()}" for _ in range(12_000)]
        for key in keys[::100]:
            batch = keys[keys.index(key) :][:100]
            words = [word for name in batch for word in (name, os.urandom(1000))]
            require_reply(connection, "OK", "MSET", *words)
        fill_disks(connection)
        batches = [keys[:6000], keys[6000:]] if IS_CONTROL else [keys]
        replies = [connection.call("DEL", *batch) for batch in batches]
    return (
        replies == [len(batch) for batch in batches],
        f"expected DEL to delete {len(keys)} keys; got {replies}",
    )


run_main(main)
