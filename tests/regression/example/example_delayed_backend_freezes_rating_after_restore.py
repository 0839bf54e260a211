"""After a whole restore, the example's leaderboard follows a player whose backend was delayed.

1. Two players win ten matches. The backend of the last one has not seen its reply.
2. A whole restore undoes the ten matches. The control omits the restore.
3. That backend resends its match, and ada loses three more. The leaderboard must show the ratings
   of the inventories, and the resent match must count once.
"""

from regression.backup.backup_helpers import Archive, mark_time
from regression.clients.stock_clients import run_backend_program
from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster

PROGRAM = """
for match_id, changes in {matches}.items():
    rewards = dict((player, dict(rating=change)) for player, change in changes.items())
    backend.settle_match(match_id, Match(1_700_000_000, rewards))
standings = backend.get_standings(0, 2)
print(json.dumps(sorted(
    [row.player, row.rating, backend.get_inventory(row.player)["rating"]] for row in standings)))
"""


def settle_matches(cluster, matches):
    """Returns each player's name, rating on the leaderboard and rating in the inventory."""
    return run_backend_program(cluster, PROGRAM.format(matches=matches), IS_CONTROL)


def main():
    win = {"ada": 100, "bob": 100}
    with SmallCluster(2) as cluster, Archive(cluster) as archive:
        settle_matches(cluster, {"first": {"ada": 1000, "bob": 500}})
        restore_time = mark_time()
        settle_matches(cluster, {f"win{index}": win for index in range(10)})
        archive.run_backup_once()
        if not IS_CONTROL:
            archive.repair(cluster.address, restore_time)
        losses = {f"loss{index}": {"ada": -10} for index in range(3)}
        rows = settle_matches(cluster, {"win9": win, **losses})
    won = 1000 if IS_CONTROL else 100
    expected = [["ada", 970 + won, 970 + won], ["bob", 500 + won, 500 + won]]
    return rows == expected, f"expected {expected}; got {rows}"


run_main(main)
