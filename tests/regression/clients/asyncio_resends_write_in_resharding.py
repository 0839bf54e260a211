"""redis.asyncio applies each plain INCR at most once during a resharding.

1. 40 tasks share one RedisCluster with default settings. Each increments its own key.
2. The cluster grows from one shard to two.
3. No key may exceed the count of its calls.
The control sets `reinitialize_steps=0`.
"""

import json
import subprocess

from harness.peers import CLIENT_PYTHON
from regression.clients.client_helpers import get_site_address
from regression.scenario import IS_CONTROL, HealthyCluster, Router, run_keelkv, run_main, wait_until

KNOWN_ISSUE = "redis.asyncio closes the connections of all tasks after every fifth MOVED"
IS_RACE_DEPENDENT = True  # A write has to be in flight then.

PROGRAM = """
import asyncio, contextlib, json, sys
from redis.asyncio import RedisCluster

async def main():
    host, port = sys.argv[1].split(":")
    cluster = RedisCluster(host=host, port=int(port), **json.loads(sys.argv[2]))
    end_of_input = asyncio.create_task(asyncio.to_thread(sys.stdin.read))
    call_counts = {f"key{index}": 0 for index in range(40)}

    async def increment_key(key):
        while not end_of_input.done():
            call_counts[key] += 1
            with contextlib.suppress(Exception):
                await cluster.incr(key)

    await asyncio.gather(*map(increment_key, call_counts))
    print(json.dumps(call_counts))

asyncio.run(main())
"""


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        options = json.dumps({"reinitialize_steps": 0} if IS_CONTROL else {})
        client = subprocess.Popen(
            [CLIENT_PYTHON, "-c", PROGRAM, get_site_address(cluster, "b"), options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        router = Router([cluster.address])
        wait_until(lambda: router.call("EXISTS", "key0") == 1, 60, "the first write")
        run_keelkv("cluster", "reshard", "--address", cluster.address, "--shards", 2)
        call_counts = json.loads(client.communicate(timeout=60)[0])
        wrong_keys = [
            key for key, count in call_counts.items() if int(router.call("GET", key) or 0) > count
        ]
        return not wrong_keys, f"{len(wrong_keys)} of 40 keys exceed the count of their calls"


run_main(main)
