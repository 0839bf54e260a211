"""A revocation holds on every node once it is acknowledged.

1. Cut data-a1 and data-b1 off from all other nodes, but not from each other.
2. The operator replaces both, and leaves the former processes running. The control does not.
3. Delete the user `game` through data-c1.
4. If that is acknowledged, the former data-b1 must refuse a new connection of the user.
"""

from regression.security.cut_off_data_nodes import run_with_added_node
from regression.scenario import run_main


def main():
    return run_with_added_node("data-a1", "data-b1")


run_main(main)
