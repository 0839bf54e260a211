"""After the repair of one player, the example's leaderboard follows that player's next matches.

1. The player wins 1,000 rating points, and then 100 in each of five matches.
2. `keelkv restore --hash-tag` returns the player to before those five. The control omits that.
3. The player loses 10 points. The leaderboard must then show the inventory's rating.
"""

from regression.backup.backup_helpers import Archive, mark_time
from regression.clients.stock_clients import run_backend_program
from regression.scenario import IS_CONTROL, Cluster, run_main

PROGRAM = """
for match_id, change in {changes}.items():
    backend.settle_match(match_id, Match(1_700_000_000, dict(ada=dict(rating=change))))
print(json.dumps([backend.get_inventory("ada")["rating"], backend.get_standings(0, 1)[0].rating]))
"""


def settle_matches(cluster, changes):
    """Returns the rating in the inventory and the rating on the leaderboard."""
    return run_backend_program(cluster, PROGRAM.format(changes=changes), IS_CONTROL)


def main():
    with Cluster(2, "--workers", 1) as cluster, Archive(cluster) as archive:
        settle_matches(cluster, {"first": 1000})
        repair_time = mark_time()
        settle_matches(cluster, {f"win{index}": 100 for index in range(5)})
        archive.run_backup_once()
        if not IS_CONTROL:
            archive.repair(cluster.address, repair_time, "--hash-tag", "ada")
        ratings = settle_matches(cluster, {"loss": -10})
    expected = [1490 if IS_CONTROL else 990] * 2
    return ratings == expected, f"expected the ratings {expected}; got {ratings}"


run_main(main)
