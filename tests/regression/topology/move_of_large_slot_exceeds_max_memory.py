"""A move waits if it would fill a node beyond 90% of its memory, and resident memory stays within
110%.

1. With `max_memory` 400 MiB, store 210 MiB in one shard, of which six sevenths have one hash tag.
   The control spreads all of it over the slots.
2. Run `reshard --shards 2` for up to 60 s, while a client overwrites one small key.
3. The move may finish, or wait with a problem in `status`, which is then watched for 10 s. No node
   may exceed 440 MiB, and no write may get OOM.
4. Delete the keys with the hash tag. The resharding must then finish.
"""

import collections
import math
import random
import time
from pathlib import Path

from regression.topology.deployment import Deployment, SlotClient
from regression.scenario import IS_CONTROL, Connection, run_main


MAX_MEMORY_MIB = 400
VALUE_BYTES = 16_000


def read_resident_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096 >> 20


def is_waiting(cluster):
    problems = cluster.get_cluster_status()["problems"]
    return any("waits for memory" in problem["message"] for problem in problems)


def main():
    with Deployment(1, "--set", f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB") as cluster:
        connection, keys = Connection(cluster.address, 30), []
        for batch in range(140):
            for index in range(100):
                prefix = (
                    "season" if IS_CONTROL or batch % 7 == 0 else "{a}:season"
                )  # Slot 15495, which moves.
                keys.append(f"{prefix}:{batch}:{index}")
                connection.send("SET", keys[-1], random.randbytes(VALUE_BYTES))
            assert {connection.receive() for _ in range(100)} == {"OK"}
        cluster.run_command("snapshot")
        time.sleep(2)
        pids = [cluster.get_pid(f"data-{site}1") for site in "abc"]
        initial_mib = peak_mib = max(map(read_resident_mib, pids))
        client, replies = SlotClient(cluster.list_seed_addresses), collections.Counter()
        reshard = cluster.start_command("reshard", "--shards", 2, "--timeout", 60)
        deadline = math.inf
        while reshard.poll() is None and time.monotonic() < deadline:
            replies[client.call("b", "SET", "b", 1).split()[0]] += 1
            peak_mib = max(peak_mib, *map(read_resident_mib, pids))
            if deadline == math.inf and replies.total() % 25 == 0 and is_waiting(cluster):
                deadline = time.monotonic() + 10
            time.sleep(0.02)
        reshard.kill()
        reshard.communicate()
        if tagged_keys := [key for key in keys if key.startswith("{a}")]:
            reply = client.call("{a}", "DEL", *tagged_keys)
            assert reply == len(tagged_keys), reply
        exit_code = cluster.run_command("reshard", "--shards", 2, "--timeout", 120, check=False)[0]
        return (
            peak_mib <= 1.1 * MAX_MEMORY_MIB and not replies["OOM"] and exit_code == 0,
            (
                f"expected at most {1.1 * MAX_MEMORY_MIB:.0f} MiB and no OOM; resident memory rose"
                f" from {initial_mib} to {peak_mib} MiB, and the writes got {dict(replies)};"
                f" reshard exited with {exit_code}"
            ),
        )


run_main(main)
