"""In the example backend, `resume_pending_work` puts an old rating on the leaderboard, and a
season's end then computes the player's rating from it. No process fails.

1. ada reaches 100 in match 1. While that is pending, another backend runs `resume_pending_work`,
   and is delayed between reading her rating and publishing it. The control has no such delay.
2. Match 1 completes. Match 2 raises her to 1000, and completes too.
3. The other backend publishes 100. The season ends before it reads the rating again.
4. The final standings must show 1000, and her new rating must be 500.
"""

from regression.clients.stock_clients import run_backend_program
from regression.scenario import IS_CONTROL, Cluster, run_main

PROGRAM = """
import threading
from backend import PUBLISH_RATING_SCRIPT, TIME_RANGE, get_season_key

def create_backend(before_publish, after_publish):
    '''Returns a backend that calls the hooks around its first PUBLISH_RATING_SCRIPT.'''
    cluster = RedisCluster.from_url("redis://" + sys.argv[2], decode_responses=True)
    original_eval = cluster.eval
    def run_script(script, *arguments):
        if script != PUBLISH_RATING_SCRIPT:
            return original_eval(script, *arguments)
        cluster.eval = original_eval
        before_publish()
        result = original_eval(script, *arguments)
        after_publish()
        return result
    cluster.eval = run_script
    return GameBackend(cluster)

has_read, may_publish, has_published, may_finish = (threading.Event() for _ in range(4))
other_backend = create_backend(
    lambda: (has_read.set(), is_control or may_publish.wait()),
    lambda: (has_published.set(), is_control or may_finish.wait()),
)
thread = threading.Thread(target=other_backend.resume_pending_work)
first_backend = create_backend(
    lambda: (thread.start(), thread.join() if is_control else has_read.wait()), lambda: None
)
start_time = 1_800_000_000
first_backend.settle_match("1", Match(start_time, {"ada": {"rating": 100}}))
backend.settle_match("2", Match(start_time + 1, {"ada": {"rating": 900}}))
may_publish.set()
has_published.wait()
live_rating = backend.get_standings(0, 1)[0].rating
backend.end_season(1)
may_finish.set()
thread.join()
backend.resume_pending_work()
backend.carry_rating_over("ada", 1, start_time + 600)
final_rating = int(backend._cluster.zscore(get_season_key(1, "final"), "ada")) // TIME_RANGE
print(json.dumps([live_rating, final_rating, backend.get_inventory("ada")["rating"]]))
"""


def main():
    with Cluster(3, "--workers", 1) as cluster:
        ratings = run_backend_program(cluster.address, PROGRAM, IS_CONTROL)
        expected = [1000, 1000, 500]
        return (
            ratings == expected,
            f"expected the live, final and carried ratings {expected}; got {ratings}",
        )


run_main(main)
