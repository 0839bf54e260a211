"""In the example backend, a delayed repeat of a match does not put an old rating on the
leaderboard, from which a season's end would compute the player's rating.

1. ada reaches 100 in match 1, and 1000 in match 2.
2. Another backend repeats match 1, before and after the season ends. The control does not.
3. The final standings must show 1000, and her new rating must be 500.
"""

from regression.clients.stock_clients import run_backend_program
from regression.scenario import IS_CONTROL, Cluster, run_main

PROGRAM = """
from backend import TIME_RANGE, get_season_key

start_time = 1_800_000_000
first_match = Match(start_time, {"ada": {"rating": 100}})
backend.settle_match("1", first_match)
backend.settle_match("2", Match(start_time + 1, {"ada": {"rating": 900}}))
if not is_control:
    backend.settle_match("1", first_match)
live_rating = backend.get_standings(0, 1)[0].rating
backend.end_season(1)
if not is_control:
    backend.settle_match("1", first_match)
backend.carry_rating_over("ada", 1, start_time + 600)
final_rating = int(backend._cluster.zscore(get_season_key(1, "final"), "ada")) // TIME_RANGE
print(json.dumps([live_rating, final_rating, backend.get_inventory("ada")["rating"]]))
"""


def main():
    with Cluster(3, "--workers", 1) as cluster:
        ratings = run_backend_program(cluster, PROGRAM, IS_CONTROL)
        expected = [1000, 1000, 500]
        return (
            ratings == expected,
            f"expected the live, final and carried ratings {expected}; got {ratings}",
        )


run_main(main)
