"""Without a fault, a pipelined script deletes the write of a later script of its connection.

1. The cluster has two shards. A client of a cluster endpoint pipelines two scripts that use the
   same undeclared key of the second shard.
2. The first declares a key of the first shard, and deletes the undeclared key. The second declares
   another slot of the second shard, and sets the undeclared key.
3. If both succeed, the key must have the value of the second. Each round uses a new source for the
   first script, because the endpoint orders those that it knows. The control waits for each reply.
"""

from regression.scenario import IS_CONTROL, Connection, ErrorReply, HealthyCluster, run_main
from regression.support.cross_shard import find_tag
from regression.support.endpoint_helpers import call_checked, call_pipeline, get_endpoint

KNOWN_ISSUE = "A script with an undeclared key of another shard can follow a later script"
IS_SOAK = True
ROUND_COUNT = 10
DELETE_SCRIPT = "return redis.call('DEL', ARGV[1])"
SET_SCRIPT = "return redis.call('SET', ARGV[1], 'won')"


def main():
    lost_count = 0
    with HealthyCluster(2, "--workers", 1) as cluster:
        tags = [find_tag(cluster, 0), find_tag(cluster, 1)]
        primary = Connection(cluster.get_primary(1)["address"])
        keys = [f"result:{index}" for index in range(100)]
        keys = [key for key in keys if primary.call("EXISTS", key) == 0][:ROUND_COUNT]
        client = Connection(get_endpoint(cluster, "b"), 30)
        for key in keys:
            commands = [
                ("EVAL", f"{DELETE_SCRIPT} -- {key}", 1, tags[0], key),
                ("EVAL", SET_SCRIPT, 1, tags[1], key),
            ]
            replies = (
                [client.call(*command) for command in commands]
                if IS_CONTROL
                else call_pipeline(client, commands)
            )
            if not any(isinstance(reply, ErrorReply) for reply in replies):
                lost_count += call_checked(client, "GET", key) != "won"
    return (
        lost_count == 0,
        f"expected each acknowledged SET to stay; {lost_count} of {len(keys)} were deleted",
    )


run_main(main)
