"""A slot move that waits for memory must leave every slot reachable.

1. With `max_memory` 400 MiB, store 210 MiB in one shard, of which six sevenths have a hash tag
   whose slot is in the first move of a resharding. In the control, it is in the second move.
2. Run `reshard --shards 2`, until `status` reports that the move waits for memory.
3. A new node-redis client must increment a key of slot 15872, and `export` must succeed.
"""

import contextlib
import itertools
import random
import time

from regression.backup.backup_helpers import run_pipeline
from regression.clients.stock_clients import CounterClient
from regression.scenario import IS_CONTROL, run_keelkv, run_main, wait_until
from regression.topology.deployment import Deployment, get_slot


LISTED_SLOT = 15872


def find_name(slot):
    return next(name for name in map(str, itertools.count()) if get_slot(name) == slot)


def is_waiting(cluster):
    problems = cluster.get_cluster_status()["problems"]
    return any("waits for memory" in problem["message"] for problem in problems)


def main():
    with Deployment(1, "--set", "data_nodes.max_memory=400MiB") as cluster:
        tag = find_name(15500 if IS_CONTROL else 16000)
        keys = [f"{{{tag}}}{index}" if index % 7 else f"key:{index}" for index in range(14_000)]
        run_pipeline(cluster.address, [("SET", key, random.randbytes(16_000)) for key in keys], 100)
        cluster.run_command("snapshot")
        time.sleep(2)
        cluster.run_command("reshard", "--shards", 2, "--timeout", 1, check=False)
        wait_until(lambda: is_waiting(cluster), 60, "a move that waits for memory")
        # Entering the client's context would treat a lack of progress as a failed setup.
        client = CounterClient("node-redis", [cluster.address], [find_name(LISTED_SLOT)])
        with contextlib.ExitStack() as stack:
            stack.push(client)
            print(10**9, file=client.process.stdin, flush=True)
            wait_until(lambda: client.counters, 30, "the client's first report")
            has_progress = client.wait_for_progress(10)
            failure_count, last_error = client.count_failures(), client.get_last_error()
        export = run_keelkv(
            "export", "--address", cluster.address, f"{cluster.directory}/dump.rdb", check=False
        )
        return has_progress and failure_count == 0 and export.returncode == 0, (
            f"expected no failure; node-redis had {failure_count} ({last_error}), progress: "
            f"{has_progress}; export exited with {export.returncode}: {export.stderr.strip()}"
        )


run_main(main)
