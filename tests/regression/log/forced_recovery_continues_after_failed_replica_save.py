"""A forced recovery of one shard with two empty members keeps what its replicas hold.

1. Start two shards on two log nodes for each site, so that shard 1 shares no log node with the
   system shard.
2. Write 100 keys. Wipe and start two members of shard 1, and stop the third (the trigger). The data
   nodes keep running.
3. Run `force-recover --accept-data-loss`.
4. Expected: every key reads back, or the command refuses and the keys read back once the third
   member returns.
"""

from regression.scenario import IS_CONTROL, ErrorReply, SetupError, run_main
from regression.log.log_faults import LOG_NODES, LogCluster


def main():
    with LogCluster(2, "--log-nodes", 2) as cluster:
        members = cluster.get_member_names(1)
        if set(members) & set(LOG_NODES):
            raise SetupError(f"shard 1 is on {members}")
        keys = cluster.write_keys("key", 100)
        cluster.wait_until_replicated()
        if not IS_CONTROL:
            cluster.run_local("kill", members[2])
        cluster.run_local("wipe", *members[:2])
        cluster.run_local("start", *members[:2])
        result = cluster.force_recovery(timeout_s=30)
        missing_count = cluster.count_missing_keys(keys, deadline_s=10)
        if isinstance(missing_count, ErrorReply):
            cluster.run_local("start", members[2])
            result = cluster.force_recovery(timeout_s=30)
            missing_count = cluster.count_missing_keys(keys, deadline_s=10)
        return (
            missing_count == 0,
            (
                f"expected 0 of 100 keys missing, got {missing_count!r} after exit code"
                f" {result and result.returncode}"
            ),
        )


run_main(main)
