"""After a forced recovery a slot has one primary, even if the shard has lost the end of a
resharding.

1. Start two shards on two log nodes for each site, and set 60 keys to "old".
2. Stop one member of shard 1 (the trigger), reshard to three, and set the keys to "new".
3. Kill the data nodes, wipe the other two members of shard 1, start everything, and force the
   recovery.
4. Expected: no key is answered by two primaries.
"""

from regression.scenario import Connection, ErrorReply, run_main
from regression.log.log_faults import LogCluster
from regression.log.reshard_recovery import lose_two_members, reshard_without_member


def main():
    with LogCluster(2, "--log-nodes", 2) as cluster:
        keys = cluster.write_keys("key", 60, "old")
        cluster.wait_until_replicated()
        members = reshard_without_member(cluster, 3)
        cluster.write_keys("key", 60, "new")
        lose_two_members(cluster, members)
        connections = [Connection(cluster.get_primary(index)["address"]) for index in range(3)]
        conflicts = {}
        for key in keys:
            replies = [
                reply
                for connection in connections
                if not isinstance(reply := connection.call("GET", key), ErrorReply)
            ]
            if len(replies) > 1:
                conflicts[key] = replies
        for key in list(conflicts)[:1]:
            print(
                "SET on each primary:",
                [
                    connection.call("SET", key, index)
                    for index, connection in enumerate(connections)
                ],
            )
        return (
            not conflicts,
            (
                f"expected one answer for each of 60 keys, got two for {len(conflicts)}, such as "
                f"{list(conflicts.items())[:1]}, with problems {cluster.get_problems()}"
            ),
        )


run_main(main)
