"""Every slot is served after a forced recovery whose map lists a shard that was since removed.

1. Start four shards. Stop log-c1, and reshard to three (the trigger), which deletes shard 3's log.
2. Kill the data nodes, wipe log-a1 and log-b1, and start everything.
3. Force the recovery of all shards, then of each one, and repeat the resharding.
4. Expected: every key can be written.
"""

import time

from regression.log.log_faults import DATA_NODES, LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, run_main

KNOWN_ISSUE = "removed shard blocks slot repair"
IS_RACE_DEPENDENT = True  # The log of shard 3 may not have been deleted yet.


def main():
    with LogCluster(4, "--log-nodes", 2) as cluster:
        cluster.write_keys("old", 60)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1")
        if not IS_CONTROL:
            cluster.run_cluster("reshard", "--shards", 3)
        time.sleep(2)
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("wipe", "log-a1", "log-b1")
        cluster.run_local("start", *LOG_NODES, *DATA_NODES)
        cluster.force_recovery(timeout_s=8)
        commands = [("force-recover", "--accept-data-loss", "--shard", n) for n in (0, 2, 3)]
        for command in [*commands, ("reshard", "--shards", 3)]:
            result = cluster.run_cluster(*command, "--timeout", 5, check=False)
            print(command, result.returncode, result.stderr[:200])
        replies = [cluster.call("SET", f"new:{n}", 1, deadline_s=0.2) for n in range(100)]
        errors = [reply for reply in replies if reply != "OK"]
        return not errors, f"expected 0 of 100 writes to fail, got {len(errors)}: {errors[:1]}"


run_main(main)
