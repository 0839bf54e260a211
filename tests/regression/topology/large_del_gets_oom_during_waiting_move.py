"""One DEL of 12,000 keys succeeds while the move of their slot waits for memory."""

from regression.scenario import run_main
from regression.topology.large_slot_move import check_large_slot_move

KNOWN_ISSUE = "a DEL of thousands of keys can get OOM"
IS_RACE_DEPENDENT = True


def main():
    promise_holds, description = check_large_slot_move(keys_per_deletion=12_000)
    assert promise_holds or description.startswith("expected DEL"), description
    return promise_holds, description


run_main(main)
