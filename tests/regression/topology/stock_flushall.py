"""Counts the failures of redis-py's `flushall()` after a resharding."""

import logging
import time

import redis

from regression.scenario import IS_CONTROL
from regression.topology.deployment import Deployment


def flush_after_resharding(flushes_before):
    logging.disable()
    with Deployment(6) as cluster:
        client = redis.RedisCluster(host="127.0.0.1", port=7000)
        if flushes_before:
            client.flushall()
        for index in range(300):
            client.set(f"key:{index}", 1)
        if not IS_CONTROL:
            cluster.run_command("reshard", "--shards", 7)
        time.sleep(6)
        failure_count = 0
        for _ in range(12):
            client.nodes_manager.initialize()
            try:
                client.flushall()
                break
            except redis.ResponseError:
                failure_count += 1
        return failure_count <= 1, f"expected at most 1 failed flushall(), got {failure_count}"
