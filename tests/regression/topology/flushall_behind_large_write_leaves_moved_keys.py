"""FLUSHALL that is sent to every primary leaves no older key, or gets an error.

One client runs a ZUNIONSTORE of a few seconds. Another sends FLUSHALL to the direct address of the
only shard, where it waits for that write. Meanwhile the cluster is resharded to two shards.
FLUSHALL returns OK, and the moved half of the keys remains. The control leaves the ZUNIONSTORE out.
"""

import time

from regression.scenario import (
    IS_CONTROL,
    NO_REPLY,
    Cluster,
    Connection,
    ErrorReply,
    Router,
    SetupError,
    run_keelkv,
    run_main,
)

KEY_COUNT = 500
MEMBER_COUNT = 500_000
BATCH_SIZE = 10_000
SOURCE_COUNT = 50
SOURCE_KEY, DESTINATION_KEY = "{b}board", "{b}next"  # Slot 3300 stays on shard 0.


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        address = cluster.get_primary()["address"]
        router, writer, client = Router([address]), Connection(address, 90), Connection(address, 90)
        keys = [f"key:{index}" for index in range(KEY_COUNT)]
        if (replies := {router.call("SET", key, "old") for key in keys}) != {"OK"}:
            raise SetupError(f"SET returned {replies}")
        for first_index in range(0, MEMBER_COUNT, BATCH_SIZE):
            pairs = [
                part
                for index in range(first_index, first_index + BATCH_SIZE)
                for part in (index, f"m{index}")
            ]
            if (reply := writer.call("ZADD", SOURCE_KEY, *pairs)) != BATCH_SIZE:
                raise SetupError(f"ZADD returned {reply!r}")
        if not IS_CONTROL:
            writer.send("ZUNIONSTORE", DESTINATION_KEY, SOURCE_COUNT, *[SOURCE_KEY] * SOURCE_COUNT)
            time.sleep(0.2)
        client.send("FLUSHALL")
        time.sleep(0.2)
        run_keelkv("cluster", "reshard", "--address", cluster.address, "--shards", 2)
        if (reply := client.receive()) is NO_REPLY:
            raise SetupError("FLUSHALL got no reply")
        remaining_count = sum(router.call("GET", key) == "old" for key in keys)
        return (
            isinstance(reply, ErrorReply) or remaining_count == 0,
            f"expected an error or 0 keys; got {reply[:60]!r}, and {remaining_count} keys remain",
        )


run_main(main)
