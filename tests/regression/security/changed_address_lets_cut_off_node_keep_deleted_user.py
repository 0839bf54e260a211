"""A revocation holds on every node once it is acknowledged.

1. data-a1 and data-b1 run in a network namespace of their own. Cut them off from all other nodes,
   but not from each other.
2. The operator starts data-a1 on another host, and updates its address with `add-node`. The control
   does not.
3. Delete the user `game` through data-c1.
4. If that is acknowledged, data-b1 must refuse a new connection of the user, 12 s later too.
"""

from regression.security.cut_off_data_nodes import run_with_added_node
from regression.scenario import run_main


def main():
    return run_with_added_node("data-a1")


run_main(main)
