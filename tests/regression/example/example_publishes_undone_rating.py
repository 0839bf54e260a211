"""A backend that stalls across a whole restore does not publish a rating that it has undone.

1. Two backends begin to publish the ratings of two players. One of them stalls before its read.
2. After the restore's time, both players win. Both backends read that, and stall.
3. A whole restore undoes the wins; the control omits it. Another player then plays many matches.
4. The backends resume. The leaderboard must show the ratings of the inventories.
"""

import json
import subprocess

from harness.paths import REPOSITORY_ROOT
from regression.backup.backup_helpers import Archive, mark_time
from regression.scenario import IS_CONTROL, run_main
from regression.support.cluster_helpers import SmallCluster

PROGRAM = """
import json, sys, threading
sys.path.insert(0, "examples/game_backend")
from backend import PUBLISH_RATING_SCRIPT, READ_RATING_SCRIPT, GameBackend, Match
from redis import RedisCluster
def wait_for_test():
    print(flush=True)
    input()
def connect():
    return RedisCluster.from_url("redis://" + sys.argv[1], decode_responses=True)
class StallingClient:
    def __init__(self, stall_scripts):
        self.client, self.stall_scripts = connect(), stall_scripts
        self.barrier = threading.Barrier(2)
    def __getattr__(self, name):
        return getattr(self.client, name)
    def eval(self, script, *arguments):
        if self.stall_scripts[:1] == [script] and self.has_begun_read():
            del self.stall_scripts[0]
            self.barrier.wait()
            self.barrier.wait()
        return self.client.eval(script, *arguments)
    def has_begun_read(self):
        return self.client.get("{leaderboard}read_count") != self.initial_read_count
def start_match(player, change, stall_scripts):
    client = StallingClient(stall_scripts)
    client.initial_read_count = client.get("{leaderboard}read_count")
    match = Match(1_700_000_000, {player: {"rating": change}})
    thread = threading.Thread(target=GameBackend(client).settle_match, args=(player, match))
    thread.start()
    client.barrier.wait()
    return thread, client.barrier
backend = GameBackend(connect())
backend.settle_match("first", Match(1_700_000_000, {"ada": {"rating": 1000}}))
early_thread, early_barrier = start_match("bob", 500, [READ_RATING_SCRIPT, PUBLISH_RATING_SCRIPT])
wait_for_test()
backend.reward_player("bob", "win", {"rating": 100})
early_barrier.wait()
early_barrier.wait()
late_thread, late_barrier = start_match("ada", 100, [PUBLISH_RATING_SCRIPT])
wait_for_test()
for index in range(10):
    backend.settle_match(f"other{index}", Match(1_700_000_000, {"eve": {"rating": 1}}))
for thread, barrier in ((early_thread, early_barrier), (late_thread, late_barrier)):
    barrier.wait()
    thread.join()
backend.resume_pending_work()
standings = {row.player: row.rating for row in backend.get_standings(0, 3)}
print(json.dumps([{name: backend.get_inventory(name)["rating"] for name in standings}, standings]))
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
        inventories, standings = json.loads(process.communicate("\n", 60)[0])
    description = f"the inventories have {inventories}, and the leaderboard {standings}"
    return len(standings) == 3 and inventories == standings, description


run_main(main)
