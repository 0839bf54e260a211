"""Deletions continue at the memory limit, DEL needs no memory, and compression changes no reply.

1. With max_memory of 256 MiB, store 50 KB values that compress about six times, until the first
   OOM.
2. Send one DEL of 500 of those keys, as the manual advises after OOM.
3. It must delete them.
The control turns compression off.
"""

import random
import time

from regression.scenario import IS_CONTROL, Cluster, Connection, ErrorReply, SetupError, run_main
from regression.store.store_helpers import call_pipeline, make_document, read_info


DELETED_COUNT = 500


def main():
    with Cluster(
        1,
        "--workers",
        2,
        "--set",
        "data_nodes.max_memory=256MiB",
        "--set",
        f"server.compression={str(not IS_CONTROL).lower()}",
    ) as cluster:
        primary = Connection(cluster.get_primary()["address"], 30)
        documents = [make_document(random.Random(seed), 50_000) for seed in range(64)]
        key_count, refusal_count, end_time = 0, 0, time.monotonic() + 120
        while refusal_count < 3:
            replies = call_pipeline(
                primary,
                [("SET", f"{{p}}{key_count + index}", documents[index]) for index in range(64)],
            )
            if any(isinstance(reply, ErrorReply) for reply in replies):
                refusal_count += 1
                time.sleep(1)
            else:
                key_count += 64
            if time.monotonic() > end_time:
                raise SetupError(f"no OOM after {key_count} keys")
        compressed_count = read_info(primary, "memory")["compressed_keys"]
        reply = primary.call("DEL", *[f"{{p}}{index}" for index in range(DELETED_COUNT)])
        return (
            reply == DELETED_COUNT,
            (
                f"expected {DELETED_COUNT} from DEL on a full node with {key_count} keys "
                f"({compressed_count} compressed), got {reply!r}"
            ),
        )


run_main(main)
