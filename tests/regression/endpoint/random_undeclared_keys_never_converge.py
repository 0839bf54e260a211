"""A script that draws a few members of a small set, and updates their undeclared keys, completes.

It draws 10 of 24 players. Each repetition draws other players, so the script completes only if the
keys of its earlier runs stay available. The control takes the first 10 players instead.
"""

import time

from regression.scenario import IS_CONTROL, ErrorReply, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint

PLAYER_COUNT = 24
SELECTION = "'ZRANGE', KEYS[1], 0, 9" if IS_CONTROL else "'ZRANDMEMBER', KEYS[1], 10"
SCRIPT = f"""
local players = redis.call({SELECTION})
for _, player in ipairs(players) do redis.call('INCR', 'matches:' .. player) end
return #players
"""


def main():
    with SmallCluster(4) as cluster:
        client = connect_to_endpoint(cluster)
        for index in range(PLAYER_COUNT):
            call_checked(client, "ZADD", "lobby", index, index)
        durations_s = []
        for _ in range(3):
            start_time = time.monotonic()
            reply = client.call("EVAL", SCRIPT, 1, "lobby")
            durations_s.append(round(time.monotonic() - start_time, 2))
            if isinstance(reply, ErrorReply):
                break
    return reply == 10, f"expected 10, got {reply!r}; the calls took {durations_s} s"


if __name__ == "__main__":
    run_main(main)
