"""A match that settles after a season's end puts the rating of the old season on the new
leaderboard.

1. ada has the rating 1000, and bob 1600. The season ends, which halves them to 500 and 800.
2. A match that ada was playing settles with 10 points for her. She has not logged in again.
   In the control she logs in first.
3. The leaderboard must show bob with 800, and then ada with 510.
"""

from regression.scenario import IS_CONTROL, Cluster, run_main
from regression.clients.stock_clients import run_backend_program


PROGRAM = """
start_time = 1_800_000_000
backend.settle_match("1", Match(start_time, {"ada": {"rating": 1000}, "bob": {"rating": 1600}}))
backend.end_season(1)
if is_control:
    backend.carry_rating_over("ada", 1, start_time + 300)
backend.settle_match("2", Match(start_time + 600, {"ada": {"rating": 10}}))
print(json.dumps([[row.player, row.rating] for row in backend.get_standings(0, 10)]))
"""


def main():
    with Cluster(3, "--workers", 1) as cluster:
        standings = run_backend_program(cluster, PROGRAM, IS_CONTROL)
        expected = [["bob", 800], ["ada", 510]]
        return standings == expected, f"expected the standings {expected}; got {standings}"


run_main(main)
