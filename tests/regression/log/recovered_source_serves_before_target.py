"""A write that a recovered shard acknowledges survives the late start of a lost move's target.

1. Start three shards. Shards 0 and 2 share their log nodes with the system shard, and shard 1 does
   not. Stop log-c1, and reshard to two (the trigger), which moves slots from shard 2 to shard 1.
2. Take a snapshot of shard 1. Kill the data nodes, wipe log-a1 and log-b1, and hide the snapshot,
   so that the copies of shard 1 keep loading.
3. Recover the system shard, and then shards 0 and 2 with --shard. Write keys, also from a fast
   and a slow script that declare none.
4. Put the snapshot back. Expected: every key whose SET got OK reads back.
"""

from regression.log.log_faults import DATA_NODES, LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, Connection, run_main, wait_until

SCRIPT = "for _ = 1, ARGV[2] do end return redis.call('SET', ARGV[1], 'value')"


def main():
    with LogCluster(3, "--log-nodes", 2) as cluster:

        def force_recovery(*options):
            arguments = ("--accept-data-loss", "--timeout", 2, *options)
            cluster.run_cluster("force-recover", *arguments, check=False)
            return cluster.get_status()

        members = cluster.get_member_names(1)
        cluster.write_keys("old", 60)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1")
        if not IS_CONTROL:
            cluster.run_cluster("reshard", "--shards", 2)
        cluster.run_cluster("snapshot", "--shard", 1)
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("wipe", "log-a1", "log-b1")
        paths = [
            path
            for name in members
            for path in cluster.get_log_directory(name).glob("snapshot-1-*")
        ]
        hidden_paths = [
            path.rename(f"{cluster.directory}/hidden-{index}") for index, path in enumerate(paths)
        ]
        cluster.run_local("start", *LOG_NODES, *DATA_NODES)
        wait_until(
            lambda: (force_recovery()["cluster"] or {}).get("controller"), 60, "a controller"
        )
        for shard in (0, 2):
            wait_until(
                lambda: any(
                    item["id"] == shard and item["primary"]
                    for item in force_recovery("--shard", shard)["shards"]
                ),
                60,
                f"a primary of shard {shard}",
            )
        keys = [f"new:{index}" for index in range(30)]
        keys = [key for key in keys if cluster.call("SET", key, "value", deadline_s=0.05) == "OK"]
        source = Connection(cluster.get_primary(2)["address"])
        for index in range(30):
            key, iteration_count = f"script:{index}", index % 2 * 2_000_000
            if source.call("EVAL", SCRIPT, 0, key, iteration_count) == "OK":
                keys.append(key)
        cluster.run_local("kill", *members)
        for path, hidden_path in zip(paths, hidden_paths):
            hidden_path.rename(path)
        cluster.run_local("start", *members)
        wait_until(lambda: cluster.get_shard(1).get("primary"), 60, "a primary of shard 1")
        keys += cluster.write_keys("late", 30)
        cluster.wait_until_healthy()
        missing_count = cluster.count_missing_keys(keys)
        return (
            missing_count == 0,
            f"expected 0 of {len(keys)} acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
