"""`migrate_seasons` keeps a match that has settled during `end_season` of release 0.3.0.

1. ann has the rating 1000. Season 1 ends with the commands of the example of 0.3.0.
2. During its ZUNIONSTORE, she wins 100 points. In the control, she wins them before the end.
3. After the migration she logs in. The old code gives her 600, or 550 in the control.
"""

from regression.clients.stock_clients import run_backend_program
from regression.scenario import IS_CONTROL, Cluster, run_main

PROGRAM = """
cluster, prefix = backend._cluster, "{leaderboard}season:1:"
backend.settle_match("first", Match(100, {"ann": {"rating": 1000}}))
second_match = Match(150, {"ann": {"rating": 100}})
if is_control:
    backend.settle_match("second", second_match)
cluster.copy("leaderboard", prefix + "final")
cluster.zunionstore(prefix + "next", {prefix + "final": 0.5})
backend.settle_match("second", second_match)
cluster.set(prefix + "ended", 1)
cluster.rename(prefix + "next", "leaderboard")
backend.migrate_seasons([1])
backend.carry_rating_over("ann", 1, 200)
print(json.dumps(backend.get_inventory("ann")["rating"]))
"""


def main():
    with Cluster(1, "--workers", 1) as cluster:
        rating = run_backend_program(cluster, PROGRAM, IS_CONTROL)
    expected_rating = 550 if IS_CONTROL else 600
    return rating == expected_rating, f"expected the rating {expected_rating}, got {rating}"


run_main(main)
