"""FLUSHALL that is sent before a resharding and would execute after it gets an error.

1. One client pipelines BLPOP and FLUSHALL on a site address of the only shard. Another sends MULTI
   and FLUSHALL.
2. A resharding to two shards ends. Then the BLPOP gets an element, and the other client sends EXEC.
3. Both must be told that slots have moved. The control omits the resharding, and both must succeed.
"""

from regression.clients.client_helpers import check_reply, get_site_address, send_pipeline
from regression.scenario import (
    IS_CONTROL,
    Connection,
    HealthyCluster,
    run_keelkv,
    run_main,
    wait_until,
)

QUEUE_KEY = "b"  # Its slot, 3300, stays on the first shard.


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        address = get_site_address(cluster, "b")
        blocked, queuing, writer = (Connection(address, 30) for _ in range(3))
        send_pipeline(blocked, ["BLPOP", QUEUE_KEY, 0], ["FLUSHALL"])
        check_reply([queuing.call("MULTI"), queuing.call("FLUSHALL")], ["OK", "QUEUED"])
        if not IS_CONTROL:
            run_keelkv("cluster", "reshard", "--address", cluster.address, "--shards", 2)
            wait_until(
                lambda: "slots have moved" in str(writer.call("DBSIZE")), 30, "the gateway's copy"
            )
        check_reply(writer.call("RPUSH", QUEUE_KEY, "job"), 1)
        check_reply(blocked.receive(), [QUEUE_KEY, "job"])
        replies = [blocked.receive(), queuing.call("EXEC")]
    is_refused = all("slots have moved since this connection" in str(reply) for reply in replies)
    return replies == ["OK", ["OK"]] if IS_CONTROL else is_refused, f"FLUSHALL returned {replies}"


run_main(main)
