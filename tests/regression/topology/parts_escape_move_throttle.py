"""A slot move finishes while transactions across shards write its slots faster than they transfer.

1. The sites are 5 ms apart. 16 clients repeat an MSET whose home is shard 0. On shard 1 it writes a
   small key of a slot that stays, and then 100 kB in a slot that will move: 8 MB of data in all.
   In the control, the moving key precedes the other one.
2. Move that slot to shard 0. Expected: the writers are slowed, and the move ends within 40 s.
"""

import binascii
import collections
import itertools
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import DATA_NODES, SmallCluster
from regression.support.cross_shard import connect_to_endpoint

IS_SOAK = True
CLIENT_COUNT = 16


def find_tag_in(slots):
    numbers = (str(number) for number in itertools.count())
    return next(
        f"{{{tag}}}" for tag in numbers if binascii.crc_hqx(tag.encode(), 0) % 16384 in slots
    )


def write_until_stopped(client, client_index, is_stopped):
    home, staying, moving = (find_tag_in(range(first, first + 100)) for first in (0, 9000, 16000))
    value, replies = os.urandom(100_000), collections.Counter()
    while not is_stopped.is_set():
        name = f"{client_index}:{replies.total() % 5}"
        pairs = [(staying + name, 1), (moving + name, value)][:: -1 if IS_CONTROL else 1]
        pairs = [(f"{home}{index}", 1) for index in range(3)] + pairs
        replies[client.call("MSET", *itertools.chain(*pairs))[:40]] += 1
    return replies


def read_peak_memory_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


def main():
    is_stopped, has_moved = threading.Event(), True
    with SmallCluster(2, "data_nodes.max_memory=512MiB", site_delay_ms=5) as cluster:
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            writers = [
                executor.submit(
                    write_until_stopped, connect_to_endpoint(cluster), index, is_stopped
                )
                for index in range(CLIENT_COUNT)
            ]
            try:
                time.sleep(2)
                cluster.run_cluster("move-slots", "--slots", "16000-16099", "--to", 0, timeout_s=40)
            except subprocess.TimeoutExpired:
                has_moved = False
            finally:
                is_stopped.set()
            problems = [problem["message"] for problem in cluster.get_status()["problems"]]
        replies = sum((writer.result() for writer in writers), collections.Counter())
        peak_mib = max(read_peak_memory_mib(cluster.get_pid(name)) for name in DATA_NODES)
    return (
        has_moved,
        f"expected the move to end, and it {'has' if has_moved else 'has not'}; peak memory"
        f" {peak_mib} MiB of 512, replies {dict(replies)}, problems {problems}",
    )


run_main(main)
