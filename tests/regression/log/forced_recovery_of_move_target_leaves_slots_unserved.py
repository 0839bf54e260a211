"""After a forced recovery every slot is served, even if the shard has lost the end of a resharding.

1. Start three shards on two log nodes for each site. Stop one member of shard 1 (the trigger), and
   reshard to two.
2. Kill the data nodes, wipe the other two members of shard 1, start everything, and force the
   recovery.
3. Expected: 60 new keys can be written within 30 s. The keys that had moved to shard 1 may be lost.
"""

from regression.scenario import run_main
from regression.log.log_faults import LogCluster
from regression.log.reshard_recovery import (
    check_new_writes,
    lose_two_members,
    reshard_without_member,
)


def main():
    with LogCluster(3, "--log-nodes", 2) as cluster:
        cluster.write_keys("old", 60)
        lose_two_members(cluster, reshard_without_member(cluster, 2))
        return check_new_writes(cluster)


run_main(main)
