"""SCAN, KEYS and DBSIZE omit the keys of a recovered shard's unverified slots.

1. Start three shards. Shards 0 and 2 share their log nodes with the system shard, and shard 1 does
   not. Write keys, stop log-c1, and reshard to two, which moves slots from shard 2 to shard 1.
2. Delete the keys of shard 1, and take its snapshot. Kill the data nodes, wipe log-a1 and log-b1,
   and delete the snapshot, so that the copies of shard 1 keep loading.
3. Start the nodes. Recover the system shard, and then shard 2 with --shard.
4. Expected: shard 2 refuses each command, or omits the deleted keys. The trigger is the resharding.
"""

from regression.log.log_faults import DATA_NODES, LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main, wait_until


def recover_source(cluster):
    """Recovers the system shard and shard 2, and returns the primary of shard 2."""

    def force_recovery(*options):
        arguments = ("--accept-data-loss", "--timeout", 2, *options)
        cluster.run_cluster("force-recover", *arguments, check=False)
        return cluster.get_status()

    def recover_shard():
        shards = force_recovery("--shard", 2)["shards"]
        return next((shard["primary"] for shard in shards if shard["id"] == 2), None)

    wait_until(lambda: (force_recovery()["cluster"] or {}).get("controller"), 60, "a controller")
    return wait_until(recover_shard, 60, "a primary of shard 2")


def main():
    with LogCluster(3, "--log-nodes", 2) as cluster:
        members = cluster.get_member_names(1)
        keys = cluster.write_keys("old", 60)
        key_slots = {key: cluster.call("CLUSTER", "KEYSLOT", key) for key in keys}

        def get_shard_keys(shard_index):
            ranges = wait_until(lambda: cluster.get_shard(shard_index).get("slots"), 30, "slots")
            slots = {slot for first, last in ranges for slot in range(first, last + 1)}
            return {key for key in keys if key_slots[key] in slots}

        source_keys = get_shard_keys(2)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1")
        if not IS_CONTROL:
            cluster.run_cluster("reshard", "--shards", 2)
        deleted_keys = {key for key in get_shard_keys(1) if cluster.call("DEL", key) == 1}
        cluster.run_cluster("snapshot", "--shard", 1)
        cluster.run_local("kill", *DATA_NODES)
        for name in members:
            for path in cluster.get_log_directory(name).glob("snapshot-1-*"):
                path.unlink(missing_ok=True)
        cluster.run_local("wipe", "log-a1", "log-b1")
        cluster.run_local("start", *LOG_NODES, *DATA_NODES)
        address = recover_source(cluster)["address"]
        checks = {
            "SCAN 0 COUNT 100000": lambda reply: deleted_keys.isdisjoint(reply[1]),
            "KEYS *": deleted_keys.isdisjoint,
            "DBSIZE": lambda reply: reply <= len(source_keys - deleted_keys),
        }
        failed_commands = []
        for command, is_correct in checks.items():
            reply = Connection(address).call(*command.split())
            if not isinstance(reply, ErrorReply) and not is_correct(reply):
                failed_commands.append(command)
        return not failed_commands, f"expected no deleted keys, got some from {failed_commands}"


run_main(main)
