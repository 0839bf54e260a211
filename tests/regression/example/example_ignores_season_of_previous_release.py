"""The example backend keeps the end of a season that the example of release 0.3.0 has made.

1. Two players reach the rating 1000. Season 1 ends with the commands of the example of 0.3.0, which
   carries only bob's rating over. The control uses the present `end_season`.
2. With the present code, both log in and win 10 points. Expected: both ratings are 510.
"""

from regression.clients.stock_clients import run_backend_program
from regression.scenario import IS_CONTROL, Cluster, run_main

PROGRAM = """
players = ("ann", "bob")
backend.settle_match("first", Match(100, {player: {"rating": 1000} for player in players}))
if not is_control:
    cluster, prefix = backend._cluster, "{leaderboard}season:1:"
    cluster.copy("leaderboard", prefix + "final")
    cluster.zunionstore("leaderboard", {prefix + "final": 0.5})
    cluster.set(prefix + "ended", 1)
    cluster.hset("inventory:{bob}", "rating", 500)
    backend.migrate_seasons([1])
    backend.migrate_seasons([1])
backend.end_season(1)
for player in players:
    backend.carry_rating_over(player, 1, 200)
backend.settle_match("second", Match(300, {player: {"rating": 10} for player in players}))
print(json.dumps([standing.rating for standing in backend.get_standings(0, 2)]))
"""


def main():
    with Cluster(1, "--workers", 1) as cluster:
        ratings = run_backend_program(cluster, PROGRAM, IS_CONTROL)
        return ratings == [510, 510], f"expected the ratings [510, 510], got {ratings}"


run_main(main)
