"""With 32 connections behind for 0.75 s, requests that have queued for 0.25 s are refused.

1. 64 connections each pipeline scripts with 48 million loop iterations in all, about 12 s for the
   shard.
2. Each script has 2 million iterations (the trigger), so it leaves the worker. The control has
   50,000.
3. Expected: some scripts are refused unexecuted, or all have their replies within 4 s.
"""

import time

from regression.scenario import (
    IS_CONTROL,
    NO_REPLY,
    Cluster,
    Connection,
    ErrorReply,
    SetupError,
    run_main,
)

CONNECTION_COUNT = 64
ITERATIONS_PER_CONNECTION = 48_000_000
ITERATIONS_PER_SCRIPT = 50_000 if IS_CONTROL else 2_000_000
MAX_DURATION_S = 4


def main():
    script = f"for i = 1, {ITERATIONS_PER_SCRIPT} do end return redis.call('INCR', KEYS[1])"
    script_count = ITERATIONS_PER_CONNECTION // ITERATIONS_PER_SCRIPT
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        address = cluster.get_primary()["address"]
        connections = [Connection(address, timeout_s=120) for _ in range(CONNECTION_COUNT)]
        start_time = time.monotonic()
        for _ in range(script_count):
            for connection in connections:
                connection.send("EVAL", script, 1, "counter")
        replies = [connection.receive() for connection in connections for _ in range(script_count)]
        duration_s = time.monotonic() - start_time
    if any(reply is NO_REPLY for reply in replies):
        raise SetupError("a connection closed or timed out")
    refused_count = sum(
        isinstance(reply, ErrorReply) and reply.startswith("CLUSTERDOWN") for reply in replies
    )
    return (
        refused_count > 0 or duration_s <= MAX_DURATION_S,
        (
            f"expected refusals or all replies within {MAX_DURATION_S} s, "
            f"got {refused_count} refusals of {len(replies)} scripts in {duration_s:.1f} s"
        ),
    )


run_main(main)
