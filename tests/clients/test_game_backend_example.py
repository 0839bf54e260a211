"""The example runs, and its recipes hold when the backend crashes at any step."""

import itertools
import subprocess
import sys

import pytest
import redis

from harness import REPOSITORY_ROOT

EXAMPLE_DIRECTORY = REPOSITORY_ROOT / "examples" / "game_backend"
EXPECTED_OUTPUT = """\
logged in: ada
cyd buys the sword: False
ada buys the sword: True
1. bob {'gold': 75, 'rating': 30, 'sword': 0}
1. ada {'gold': 25, 'rating': 30, 'sword': 1}
3. cyd {'gold': 40, 'rating': 20}
"""


class BackendCrash(Exception):
    pass


class CrashingCluster:
    """Executes `command_count` commands, and loses the reply to the last."""

    def __init__(self, cluster, command_count):
        self._cluster = cluster
        self._remaining_count = command_count

    def __getattr__(self, name):
        def execute(*arguments, **options):
            reply = getattr(self._cluster, name)(*arguments, **options)
            self._remaining_count -= 1
            if self._remaining_count == 0:
                raise BackendCrash
            return reply

        return execute


@pytest.fixture
def example(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    return __import__("backend")


def test_demo_is_idempotent(start_cluster):
    command = [sys.executable, EXAMPLE_DIRECTORY / "demo.py", start_cluster(shard_count=3).address]
    for _ in range(2):
        assert subprocess.check_output(command, text=True, timeout=60) == EXPECTED_OUTPUT


def test_work_completes_once_after_crash_at_each_step(shared_cluster, example):
    cluster = redis.RedisCluster("127.0.0.1", shared_cluster.base_port, decode_responses=True)
    backend = example.GameBackend(cluster)
    for step in itertools.count(1):
        seller, buyer = f"seller{step}", f"buyer{step}"
        match = example.Match(0, {seller: {"sword": 1}, buyer: {"gold": 100, "rating": 5}})
        trade = example.Trade(seller, buyer, "sword", 60)
        crash_count = 0
        for method_name, work in [("settle_match", match), ("execute_trade", trade)]:
            crashing_backend = example.GameBackend(CrashingCluster(cluster, step))
            try:
                getattr(crashing_backend, method_name)(str(step), work)
            except BackendCrash:
                crash_count += 1
            backend.resume_pending_work()
        assert backend.get_inventory(seller) == {"sword": 0, "gold": 60}
        assert backend.get_inventory(buyer) == {"sword": 1, "gold": 40, "rating": 5}
        assert cluster.zscore(example.LEADERBOARD_KEY, buyer) // example.TIME_RANGE == 5
        if crash_count == 0:
            break
