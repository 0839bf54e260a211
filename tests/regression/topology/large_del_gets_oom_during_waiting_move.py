"""One DEL of 12,000 keys succeeds while the move of their slot waits for memory."""

from regression.scenario import run_main
from regression.topology.large_slot_move import check_large_slot_move

KNOWN_ISSUE = "a DEL of thousands of keys can get OOM"
IS_RACE_DEPENDENT = True


def main():
    return check_large_slot_move(keys_per_deletion=12_000)


run_main(main)
