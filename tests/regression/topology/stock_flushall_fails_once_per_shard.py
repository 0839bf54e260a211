"""After a resharding, FLUSHALL of redis-py must succeed once the client has fetched the topology.

1. Start six shards, write 300 keys, and reshard to seven (the trigger).
2. Six seconds later, fetch the topology and call `flushall()`. Repeat both after an error.
3. Expected: at most one attempt fails.
"""

import logging
import time

import redis

from regression.scenario import IS_CONTROL, run_main
from regression.topology.deployment import Deployment


def main():
    logging.disable()
    with Deployment(6) as cluster:
        client = redis.RedisCluster(host="127.0.0.1", port=7000)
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


run_main(main)
