"""A script leaves no state behind, and no client's reads make another client's writes fail.

1. With max_memory of 128 MiB, store one JSON document of 460 KB: a string of 200 KB and 5,000 small
   objects.
2. Call a read-only script that decodes it with cjson, up to 900 times, one call after another.
3. Wait 5 s. Another client's SET must succeed, because the cluster holds less than 1 MB.
The control's script reads the document and does not decode it.
"""

import json
import time

from regression.scenario import IS_CONTROL, Cluster, Connection, ErrorReply, run_main
from regression.store.store_helpers import call_checked, read_info


CALL_COUNT = 900
SCRIPT = (
    "return #redis.call('GET', KEYS[1])"
    if IS_CONTROL
    else "return #cjson.decode(redis.call('GET', KEYS[1])).events"
)


def read_resident_mib(connection):
    return int(read_info(connection, "memory")["used_memory_rss"]) >> 20


def main():
    with Cluster(
        1, "--workers", 2, "--set", "data_nodes.max_memory=128MiB", "--set", "log.lease_duration=2s"
    ) as cluster:
        reader, writer = (Connection(cluster.get_primary()["address"], 30) for _ in range(2))
        events = [
            {"item": f"sword_{index}", "level": index % 100, "gems": [1, 2]}
            for index in range(5000)
        ]
        call_checked(
            writer, "SET", "match", json.dumps({"replay": "QUJD" * 50_000, "events": events})
        )
        initial_mib, call_count = read_resident_mib(writer), 0
        while call_count < CALL_COUNT and not isinstance(
            reader.call("EVAL_RO", SCRIPT, 1, "match"), ErrorReply
        ):
            call_count += 1
        time.sleep(5)
        reply = writer.call("SET", "result", "1")
        return (
            reply == "OK" and call_count == CALL_COUNT,
            (
                f"expected {CALL_COUNT} successful calls and OK; after {call_count} calls resident"
                f" memory went from {initial_mib} to {read_resident_mib(writer)} MiB with"
                f" used_memory {read_info(writer, 'memory')['used_memory_human']}, and SET replied"
                f" {reply!r}"
            ),
        )


run_main(main)
