"""A trade with a player whose name starts with `}` takes the seller's item for good, and stops
later work.

1. ada has a sword, and offers it to `}{unter`, who has no gold. In the control the buyer is
   `Hunter`.
2. Each of 20 matches pays bob 1 gold.
3. ada must have her sword, and bob 20 gold. The backend may refuse the name.
"""

from regression.scenario import IS_CONTROL, Cluster, run_main
from regression.clients.stock_clients import run_backend_program


PROGRAM = """
import contextlib

backend.change_inventory("ada", "start", {"sword": 1})
with contextlib.suppress(Exception):
    backend.execute_trade("1", Trade("ada", "Hunter" if is_control else "}{unter", "sword", 10))
for index in range(20):
    backend.settle_match(str(index), Match(1_800_000_000, {"bob": {"gold": 1}}))
print(json.dumps([backend.get_inventory("ada").get("sword", 0),
    backend.get_inventory("bob").get("gold", 0)]))
"""


def main():
    with Cluster(3, "--workers", 1) as cluster:
        sword_count, gold_count = run_backend_program(cluster, PROGRAM, IS_CONTROL)
        return (sword_count, gold_count) == (
            1,
            20,
        ), (
            "expected 1 sword for ada and 20 gold for bob; "
            f"she has {sword_count}, and he has {gold_count}"
        )


run_main(main)
