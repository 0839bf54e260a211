"""The workloads of the client "mixed-python" of counter_client.py, all with default settings.

A key begins with its workload's name and a colon. Each call increments the key once, and raises an
error if it sees a wrong reply.
"""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import redis
import redis.asyncio


class MixedClients:
    def __init__(self, address):
        self._cluster = redis.RedisCluster.from_url(f"redis://{address}")
        self._plain_client = redis.Redis.from_url(f"redis://{address}")
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        self._async_cluster = redis.asyncio.RedisCluster.from_url(f"redis://{address}")
        self._run_coroutine(self._async_cluster.initialize())
        self._consumers = ThreadPoolExecutor(max_workers=16)
        self._workloads = {
            "redis-py": self._cluster.incr,
            "asyncio": lambda key: self._run_coroutine(self._async_cluster.incr(key)),
            "asyncio-pipeline": lambda key: self._run_coroutine(self._increment_in_pipeline(key)),
            "watch": self._increment_behind_watch,
            "keyless": self._increment_and_list_key,
            "pop": self._increment_after_pop,
        }

    def incr(self, key):
        return self._workloads[key.partition(":")[0]](key)

    def _run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _increment_in_pipeline(self, key):
        before, value, after = (
            await self._async_cluster.pipeline().get(key).incr(key).get(key).execute()
        )
        assert int(before or 0) + 1 == value == int(after), (before, value, after)
        return value

    def _increment_behind_watch(self, key):
        def set_next_value(pipeline):
            value = int(pipeline.get(key) or 0) + 1
            pipeline.multi()
            pipeline.set(key, value)
            return value

        return self._plain_client.transaction(set_next_value, key, value_from_callable=True)

    def _increment_and_list_key(self, key):
        value = self._cluster.incr(key)
        assert self._cluster.keys(key) == [key.encode()] and self._cluster.dbsize() > 0
        return value

    def _increment_after_pop(self, key):
        queue = f"{{{key}}}:queue"
        pop = self._consumers.submit(self._cluster.blpop, [queue], 0)
        value = self._cluster.incr(key)
        self._cluster.rpush(queue, value)
        assert int(pop.result()[1]) == value, (pop.result(), value)
        return value
