"""A request for the whole shard gets an error if slots move before it executes.

1. CLIENT PAUSE holds FLUSHALL, FLUSHALL with a token, and FUNCTION LOAD on the primary of the only
   shard. Each comes from a direct and from a site address.
2. A resharding to two shards ends, and so does the pause. Each request must get an error.
3. Older connections run a script that writes and then calls DBSIZE. It must be undone and get an
   error, once. The control omits the resharding, and all requests must succeed.
"""

from regression.clients.client_helpers import check_reply, get_site_address, hand_over_shard
from regression.scenario import (
    IS_CONTROL,
    Connection,
    ErrorReply,
    HealthyCluster,
    run_keelkv,
    run_main,
    wait_until,
)

LIBRARY = "#!lua name=game\nredis.register_function('score', function() return 1 end)"
# The slot of {b}, 3300, stays on the first shard.
REQUESTS = [
    ("FLUSHALL",),
    ("IDEMPOTENT", "{b}flush", "FLUSHALL"),
    ("FUNCTION", "LOAD", "REPLACE", LIBRARY),
]
SCRIPT = """
for _ = 1, tonumber(ARGV[1]) do end
local count = redis.call('INCR', '{b}count')
redis.call('DBSIZE')
return count
"""
ITERATION_COUNTS = (0, 5_000_000)  # The second script leaves the worker.


def is_missed_move_error(reply):
    return isinstance(reply, ErrorReply) and reply.startswith("ERR slots have moved")


def main():
    with HealthyCluster(1, "--workers", 1, "--set", "log.lease_duration=5s") as cluster:
        hand_over_shard(cluster, "data-a1")
        addresses = [cluster.get_primary()["address"], get_site_address(cluster, "b")]
        administrator = Connection(addresses[0], 30)
        scripts = [
            (Connection(address, 30), count) for address in addresses for count in ITERATION_COUNTS
        ]
        for connection, _ in scripts:
            check_reply(connection.call("GET", "{b}count"), None)
        check_reply(administrator.call("CLIENT", "PAUSE", 100_000, "WRITE"), "OK")
        connections = []
        for address in addresses:
            for request in REQUESTS:
                connections.append(Connection(address, 30))
                connections[-1].send(*request)
        wait_until(
            lambda: f"blocked_clients:{len(connections)}" in administrator.call("INFO", "clients"),
            30,
            "the arrival of all requests",
        )
        if not IS_CONTROL:
            run_keelkv("cluster", "reshard", "--address", cluster.address, "--shards", 2)
        check_reply(administrator.call("CLIENT", "UNPAUSE"), "OK")
        replies = [connection.receive() for connection in connections]
        replies += [connection.call("EVAL", SCRIPT, 0, count) for connection, count in scripts]
        counts = [connection.call("EVAL", SCRIPT, 0, count) for connection, count in scripts]
    first_count = 1 + IS_CONTROL * len(scripts)
    expected_counts = list(range(first_count, first_count + len(scripts)))
    return (
        all(is_missed_move_error(reply) != IS_CONTROL for reply in replies)
        and counts == expected_counts,
        f"expected errors and then {expected_counts}; got {replies} and then {counts}",
    )


run_main(main)
