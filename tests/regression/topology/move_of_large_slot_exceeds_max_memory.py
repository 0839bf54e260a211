"""A move waits if it would fill a node beyond 90% of its memory, and resident memory stays within
110%.

1. With `max_memory` 400 MiB, store 210 MiB in one shard, of which six sevenths have one hash tag.
   The control spreads all of it over the slots.
2. Run `reshard --shards 2` for up to 60 s, while a client overwrites one small key.
3. The move may finish or wait. No node may exceed 440 MiB, and no write may get OOM.
"""

import collections
import random
import time
from pathlib import Path

from regression.topology.deployment import Deployment, SlotClient
from regression.scenario import IS_CONTROL, Connection, run_main

KNOWN_ISSUE = "move of large slot exceeds max memory"

MAX_MEMORY_MIB = 400
VALUE_BYTES = 16_000


def read_resident_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096 >> 20


def main():
    with Deployment(1, "--set", f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB") as cluster:
        connection = Connection(cluster.address, 30)
        for batch in range(140):
            for index in range(100):
                prefix = (
                    "season" if IS_CONTROL or batch % 7 == 0 else "{a}:season"
                )  # Slot 15495, which moves.
                connection.send("SET", f"{prefix}:{batch}:{index}", random.randbytes(VALUE_BYTES))
            assert {connection.receive() for _ in range(100)} == {"OK"}
        cluster.run_command("snapshot")
        time.sleep(2)
        pids = [cluster.get_pid(f"data-{site}1") for site in "abc"]
        initial_mib = peak_mib = max(map(read_resident_mib, pids))
        client, replies = SlotClient(cluster.list_seed_addresses), collections.Counter()
        reshard = cluster.start_command("reshard", "--shards", 2, "--timeout", 60)
        while reshard.poll() is None:
            replies[client.call("b", "SET", "b", 1).split()[0]] += 1
            peak_mib = max(peak_mib, *map(read_resident_mib, pids))
            time.sleep(0.02)
        return (
            peak_mib <= 1.1 * MAX_MEMORY_MIB and not replies["OOM"],
            (
                f"expected at most {1.1 * MAX_MEMORY_MIB:.0f} MiB and no OOM; resident memory rose"
                f" from {initial_mib} to {peak_mib} MiB, and the writes got {dict(replies)}"
            ),
        )


run_main(main)
