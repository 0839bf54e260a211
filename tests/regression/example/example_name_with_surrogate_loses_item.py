"""A trade with a buyer whose name has no UTF-8 encoding takes the seller's item for good.

1. The seller has one sword. The buyer's name is a lone surrogate, which json.loads() can return.
2. The trade fails. The seller must still have the sword.
Control: the name starts with "}", which check_player refuses.
"""

from regression.clients.stock_clients import run_backend_program
from regression.scenario import IS_CONTROL, Cluster, run_main

PROGRAM = r"""
import contextlib

backend.change_inventory("seller", "start", {"sword": 1})
with contextlib.suppress(ValueError):
    backend.execute_trade("1", Trade("seller", "}" if is_control else "\ud800", "sword", 1))
print(json.dumps(backend.get_inventory("seller")))
"""


def main():
    with Cluster(1) as cluster:
        inventory = run_backend_program(cluster, PROGRAM, IS_CONTROL)
    return inventory == {"sword": 1}, f"expected one sword, got {inventory}"


run_main(main)
