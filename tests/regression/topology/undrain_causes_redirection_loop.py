"""`cluster drain` and `undrain` fail no request of a stock client, also while a log node hangs.

1. redis-py sends INCR through the address of site c. Drain data-c1.
2. Pause log-c1, and at once undrain data-c1 (the trigger; the control leaves it drained).
3. Expected: no request fails.
"""

import logging
import threading
import time

from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import RedisClusterException, RedisError

from regression.log.log_faults import LogCluster
from regression.scenario import IS_CONTROL, run_main

ROUND_COUNT = 4
logging.disable(logging.ERROR)


def send_increments(stop_event, failures):
    client = RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", 7675)])
    while not stop_event.is_set():
        try:
            client.incr("key")
        except (RedisError, RedisClusterException) as error:
            failures.append(repr(error))
        time.sleep(0.003)


def main():
    with LogCluster(1, "--set", "log.lease_duration=1s") as cluster:
        cluster.move_primary("data-a1")
        cluster.seeds = cluster.seeds[:1]
        stop_event, failures = threading.Event(), []
        thread = threading.Thread(target=send_increments, args=(stop_event, failures), daemon=True)
        thread.start()
        for _ in range(ROUND_COUNT):
            cluster.run_cluster("drain", "--node", "data-c1")
            time.sleep(1.5)
            cluster.run_local("pause", "log-c1")
            if not IS_CONTROL:
                cluster.run_cluster("undrain", "--node", "data-c1")
            time.sleep(3)
            cluster.run_local("resume", "log-c1")
            cluster.wait_until_healthy()
        stop_event.set()
        thread.join()
        return not failures, f"expected no failed request, got {len(failures)}: {set(failures)}"


run_main(main)
