"""Pipelines that mix transactions across shards with plain requests keep their order, and execute
once, while a router's endpoints fail and the cluster grows from one shard and returns to it.
"""

import random
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from harness import ENDPOINT_KINDS, wait_until

pytestmark = [pytest.mark.soak, pytest.mark.prefers_memory]

INCREMENTS = "return redis.call('INCR', KEYS[1]) + redis.call('INCR', KEYS[2] or ARGV[1])"


class CheckedClient:
    """It is the only writer of its keys, so each reply has one right value."""

    def __init__(self, index, has_total_order):
        self.pipeline_count = 0
        self._random = random.Random(index)
        self._values = {f"client{index}:{number}": 0 for number in range(24)}
        self._has_total_order = has_total_order

    def run(self, cluster, stop_event):
        with cluster.connect_to_router(timeout_s=120) as connection:
            connection.execute("MSET", *(word for item in self._values.items() for word in item))
            while not stop_event.is_set():
                steps = [step for _ in range(20) for step in self._make_steps()]
                replies = connection.execute_pipeline([command for command, _ in steps])
                assert replies == [expected for _, expected in steps]
                self.pipeline_count += 1

    def _increment(self, key):
        self._values[key] += 1
        return self._values[key]

    def _make_steps(self):
        keys = self._random.sample(list(self._values), 6)
        first, second = keys[:2]
        unique_name = f"{self._random.getrandbits(64)}"
        match self._random.randrange(7):
            case 0:
                queued = [(("INCR", key), "QUEUED") for key in (first, second)]
                replies = [self._increment(first), self._increment(second)]
                return [(("MULTI",), "OK"), *queued, (("EXEC",), replies)]
            case 1:
                return [(("MGET", *keys), [str(self._values[key]) for key in keys])]
            case 2:
                return [(("INCR", first), self._increment(first))]
            case 3:
                return [(("IDEMPOTENT", unique_name, "INCR", first), self._increment(first))]
            case 4:
                # Only a standalone endpoint orders undeclared keys.
                key_count = self._random.choice([1, 2]) if self._has_total_order else 2
                command = ("EVAL", f"{INCREMENTS} -- {unique_name}", key_count, first, second)
                return [(command, self._increment(first) + self._increment(second))]
        return [(("GET", key), str(self._values[key])) for key in keys]


@pytest.mark.parametrize("kind", ENDPOINT_KINDS)
def test_every_reply_is_right(start_cluster, kind):
    cluster = start_cluster(
        settings={"server.write_timeout": "20s"},
        up_arguments=["--routers", kind, "--data-nodes", 2],
    )
    clients = [CheckedClient(index, kind == "standalone") for index in range(8)]
    stop_event = Event()
    with ThreadPoolExecutor(len(clients)) as pool:
        futures = [pool.submit(client.run, cluster, stop_event) for client in clients]

        def wait_for_progress():
            for client, future in zip(clients, futures):
                count = client.pipeline_count
                wait_until(
                    lambda: future.result() if future.done() else client.pipeline_count > count,
                    "the client completes a pipeline",
                )

        try:
            for shard_count in (4, 2, 1, 3):
                wait_for_progress()
                cluster.run_cluster("reshard", "--shards", shard_count)
                for node in ("data-a1", "data-a2"):
                    for inject, repair in (
                        (cluster.kill_nodes, cluster.start_nodes),
                        (cluster.pause_nodes, cluster.resume_nodes),
                    ):
                        inject(node)
                        wait_for_progress()
                        repair(node)
                        cluster.wait_until_healthy()
        finally:
            stop_event.set()
        for future in futures:
            future.result()
