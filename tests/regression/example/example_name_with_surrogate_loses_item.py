"""A trade with a buyer whose name has no UTF-8 encoding takes the seller's item for good.

1. The seller has one sword. The buyer's name is a lone surrogate, which json.loads() can return.
2. The trade fails. After resume_pending_work, the seller must have the sword.
Control: the name starts with "}", which check_player refuses.
"""

import contextlib
import sys

import redis

from harness import REPOSITORY_ROOT
from regression.scenario import IS_CONTROL, Cluster, run_main

sys.path.insert(0, str(REPOSITORY_ROOT / "examples" / "game_backend"))
from backend import GameBackend, Trade  # noqa: E402


def main():
    with Cluster(1):
        backend = GameBackend(redis.RedisCluster("127.0.0.1", 7000, decode_responses=True))
        backend.change_inventory("seller", "start", {"sword": 1})
        with contextlib.suppress(ValueError):
            backend.execute_trade("1", Trade("seller", "}" if IS_CONTROL else "\ud800", "sword", 1))
        with contextlib.suppress(ExceptionGroup):  # noqa: F821
            backend.resume_pending_work()
        inventory = backend.get_inventory("seller")
        return inventory == {"sword": 1}, f"expected one sword, got {inventory}"


run_main(main)
