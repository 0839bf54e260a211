"""Moves a slot that does not fit in memory twice, and then deletes its keys."""

import collections
import math
import random
import time
from pathlib import Path

from regression.topology.deployment import Deployment, SlotClient
from regression.scenario import IS_CONTROL, Connection


MAX_MEMORY_MIB = 400
VALUE_BYTES = 16_000


def read_resident_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096 >> 20


def is_waiting(cluster):
    problems = cluster.get_cluster_status()["problems"]
    return any("waits for memory" in problem["message"] for problem in problems)


def check_large_slot_move(keys_per_deletion):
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
        tagged_keys = [key for key in keys if key.startswith("{a}")]
        for index in range(0, len(tagged_keys), keys_per_deletion):
            deleted_keys = tagged_keys[index:][:keys_per_deletion]
            reply = client.call("{a}", "DEL", *deleted_keys)
            if str(reply).startswith("OOM"):
                return False, f"expected DEL to remove {len(deleted_keys)} keys, got {reply!r}"
            assert reply == len(deleted_keys), reply
        exit_code = cluster.run_command("reshard", "--shards", 2, "--timeout", 120, check=False)[0]
        return (
            peak_mib <= 1.1 * MAX_MEMORY_MIB and not replies["OOM"] and exit_code == 0,
            (
                f"expected at most {1.1 * MAX_MEMORY_MIB:.0f} MiB and no OOM; resident memory rose"
                f" from {initial_mib} to {peak_mib} MiB, and the writes got {dict(replies)};"
                f" reshard exited with {exit_code}"
            ),
        )
