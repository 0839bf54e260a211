"""After a whole restore, the example's leaderboard follows a player whose backend was delayed.

1. A backend reads a player's rating, and stalls before it publishes it.
2. A whole restore sets the counter of reads back. The control omits the restore.
3. The backend resumes, and the player loses three matches. The leaderboard must show the rating.
"""

import json
import subprocess

from harness.paths import REPOSITORY_ROOT
from regression.backup.backup_helpers import Archive, mark_time
from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster

PROGRAM = """
import json, sys
sys.path.insert(0, "examples/game_backend")
from backend import PUBLISH_RATING_SCRIPT, GameBackend, Match
from redis import RedisCluster
def stall():
    print(flush=True)
    input()
class StallingBackend(GameBackend):
    stalls = False
    def _run_leaderboard_script(self, script, *arguments):
        if self.stalls and script == PUBLISH_RATING_SCRIPT:
            self.stalls = False
            stall()
        return super()._run_leaderboard_script(script, *arguments)
backend = StallingBackend(RedisCluster.from_url("redis://" + sys.argv[1], decode_responses=True))
def settle_match(match_id, change):
    backend.settle_match(match_id, Match(1_700_000_000, {"ada": {"rating": change}}))
settle_match("first", 1000)
stall()
for index in range(10):
    backend.stalls = index == 9
    settle_match(f"win{index}", 100)
for index in range(3):
    settle_match(f"loss{index}", -10)
print(json.dumps([backend.get_inventory("ada")["rating"], backend.get_standings(0, 1)[0].rating]))
"""


def main():
    with SmallCluster(1) as cluster, Archive(cluster) as archive:
        command = ["build/tools/bin/python", "-B", "-c", PROGRAM, cluster.address]
        process = subprocess.Popen(
            command, cwd=REPOSITORY_ROOT, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        process.stdout.readline()
        restore_time = mark_time()
        print(file=process.stdin, flush=True)
        process.stdout.readline()
        archive.run_backup_once()
        if not IS_CONTROL:
            archive.repair(cluster.address, restore_time)
        inventory_rating, leaderboard_rating = json.loads(process.communicate("\n", 60)[0])
    description = f"the inventory has {inventory_rating}, and the leaderboard {leaderboard_rating}"
    return inventory_rating == leaderboard_rating, description


run_main(main)
