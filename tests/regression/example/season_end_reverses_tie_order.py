"""After a season's end, the example backend lists the later of two equal ratings first.

1. ada reaches the rating 100. The season ends, and she logs in, which leaves her 50.
   In the control she reaches 50 directly, and no season ends.
2. A day later bob reaches 50.
3. The first to reach a rating must be listed first.
"""

from regression.scenario import IS_CONTROL, Cluster, run_main
from regression.clients.stock_clients import run_backend_program


PROGRAM = """
start_time = 1_800_000_000
backend.settle_match("1", Match(start_time, {"ada": {"rating": 50 if is_control else 100}}))
if not is_control:
    backend.end_season(1)
    backend.carry_rating_over("ada", 1, start_time + 600)
backend.settle_match("2", Match(start_time + 86_400, {"bob": {"rating": 50}}))
print(json.dumps([[row.player, row.rating] for row in backend.get_standings(0, 10)]))
"""


def main():
    with Cluster(3, "--workers", 1) as cluster:
        standings = run_backend_program(cluster, PROGRAM, IS_CONTROL)
        expected = [["ada", 50], ["bob", 50]]
        return standings == expected, f"expected the standings {expected}; got {standings}"


run_main(main)
