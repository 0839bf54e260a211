"""A slot move finishes while transactions with a busy home keep locking keys of its slots.

1. 16 clients repeat a script of about 60 ms. Its home is shard 0, and each client locks a key of
   its own on shard 2, in a slot that will move. In the control, that slot stays.
2. Move the slots to the idle shard 1. Expected: the move ends within 45 s.
"""

import binascii
import collections
import itertools
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint

IS_SOAK = True
CLIENT_COUNT = 16
SCRIPT = """
local sum = 0
for index = 1, tonumber(ARGV[1]) do sum = sum + index end
for _, key in ipairs(KEYS) do redis.call('INCR', key) end
return 'OK'
"""


def find_tag_in(slots):
    numbers = (str(number) for number in itertools.count())
    return next(
        f"{{{tag}}}" for tag in numbers if binascii.crc_hqx(tag.encode(), 0) % 16384 in slots
    )


def measure_iteration_count(client, key, duration_s):
    durations_s = []
    for _ in range(5):
        start_time = time.monotonic()
        call_checked(client, "EVAL", SCRIPT, 1, key, 5_000_000)
        durations_s.append(time.monotonic() - start_time)
    return int(5_000_000 * duration_s / min(durations_s))


def run_until_stopped(client, keys, iteration_count, is_stopped):
    replies = collections.Counter()
    while not is_stopped.is_set():
        replies[client.call("EVAL", SCRIPT, 2, *keys, iteration_count)[:40]] += 1
    return replies


def main():
    is_stopped, has_moved = threading.Event(), True
    home_key = find_tag_in(range(100)) + "board"
    tag = find_tag_in(range(12000, 12100) if IS_CONTROL else range(16000, 16100))
    with SmallCluster(3) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        iteration_count = measure_iteration_count(connect_to_endpoint(cluster), home_key, 0.06)
        clients = [
            executor.submit(
                run_until_stopped,
                connect_to_endpoint(cluster),
                [home_key, f"{tag}player:{index}"],
                iteration_count,
                is_stopped,
            )
            for index in range(CLIENT_COUNT)
        ]
        try:
            time.sleep(3)
            start_time = time.monotonic()
            cluster.run_cluster("move-slots", "--slots", "16000-16099", "--to", 1, timeout_s=45)
        except subprocess.TimeoutExpired:
            has_moved = False
        finally:
            is_stopped.set()
        duration_s = time.monotonic() - start_time
        problems = [problem["message"] for problem in cluster.get_status()["problems"]]
        replies = sum((client.result() for client in clients), collections.Counter())
    return (
        has_moved,
        f"expected the move to end, and after {duration_s:.0f} s it"
        f" {'has' if has_moved else 'has not'};"
        f" replies {dict(replies)}, problems {problems}",
    )


run_main(main)
