"""Every slot is served after a forced recovery whose map lists a shard that was since removed.

1. Start four shards. Stop log-c1, and reshard to three (the trigger), which deletes shard 3's log.
2. Kill the data nodes, wipe log-a1 and log-b1, and start everything.
3. Force the recovery of all shards, then of shard 3 as the command says, and repeat the resharding.
4. Expected: every key can be written, and the keys that shard 1 had, with its intact log, remain.
"""

from regression.log.log_faults import DATA_NODES, LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, SetupError, run_main, wait_until


def main():
    with LogCluster(4, "--log-nodes", 2) as cluster:
        members = cluster.get_member_names(3)
        keys = cluster.write_keys("old", 100)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1")
        if not IS_CONTROL:
            cluster.run_cluster("snapshot", "--shard", 3)
            cluster.run_cluster("reshard", "--shards", 3)
            directories = [cluster.get_log_directory(name) for name in members]
            wait_until(
                lambda: not any(any(path.glob("snapshot-3-*")) for path in directories),
                60,
                "the deletion of the log of shard 3",
            )
        ranges = cluster.get_shard(1)["slots"]
        slots = {slot for first, last in ranges for slot in range(first, last + 1)}
        keys = [key for key in keys if cluster.call("CLUSTER", "KEYSLOT", key) in slots]
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("wipe", "log-a1", "log-b1")
        cluster.run_local("start", *LOG_NODES, *DATA_NODES)
        if (result := cluster.force_recovery()) is None:
            raise SetupError("status did not ask for a forced recovery")
        if result.returncode:
            if "--shard 3" not in result.stderr:
                return False, f"expected the command to name shard 3, got {result.stderr[:200]!r}"
            cluster.run_cluster("force-recover", "--accept-data-loss", "--shard", 3)
        keys += cluster.write_keys("new", 100)
        cluster.run_cluster("reshard", "--shards", 3)
        missing_count = cluster.count_missing_keys(keys)
        return missing_count == 0, f"expected 0 of {len(keys)} keys missing, got {missing_count!r}"


run_main(main)
