"""On full disks, writes get OOM, reads go on, and writes resume after FLUSHALL.

1. Each case has a new cluster with log disks of 100 MiB, which SET fills until it gets OOM.
2. For 15 s, one client repeats one request that changes no key: EVAL with a new source, SCRIPT
   LOAD, or GET with
   a new token. In the control, it sends SET instead.
3. An operator sends FLUSHALL, SCRIPT FLUSH and FLUSHTOKENS. Within 20 s, SET and GET must succeed
   again.
"""

import concurrent.futures
import itertools
import os
import time

from regression.support.limit_helpers import fill_memory, require_reply, send_pipeline
from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    ErrorReply,
    Router,
    poll_until,
    run_main,
)


CASES = {
    "EVAL": lambda index: ["EVAL", f"return #'{os.urandom(5000).hex()}'", 0],
    "SCRIPT LOAD": lambda index: ["SCRIPT", "LOAD", f"return '{os.urandom(5000).hex()}'"],
    "token GET": lambda index: ["IDEMPOTENT", f"{{a}}:{index}", "GET", "{a}:value"],
}


def run_case(case_index, make_request):
    """Returns None if the shard recovers, and otherwise its reply to FLUSHALL."""
    with Cluster(
        1,
        "--workers",
        2,
        "--set",
        "log_nodes.max_disk_size=100MiB",
        "--set",
        "log.journal_size=8MiB",
        base_port=7000 + 1000 * case_index,
    ) as cluster:
        cluster.wait_until_healthy()
        addresses = cluster.get_addresses()
        client = Connection(addresses[0], 40)
        require_reply(client, "OK", "SET", "{a}:value", os.urandom(10_000))
        fill_memory(client)
        deadline, indexes = time.monotonic() + 15, itertools.count(1)
        while time.monotonic() < deadline:
            requests = [
                (["SET", "key", os.urandom(10_000)] if IS_CONTROL else make_request(next(indexes)))
                for _ in range(20)
            ]
            if isinstance(send_pipeline(client, requests)[-1], ErrorReply):
                time.sleep(0.05)
        router, flush_replies = Router(addresses), []

        def try_recovery():
            router.call("DEL", "key", deadline_s=2)  # This finds the primary.
            flush_replies.append(router.call("FLUSHALL", deadline_s=2))
            router.call("SCRIPT", "FLUSH", deadline_s=2)
            router.call("FLUSHTOKENS", deadline_s=2)
            time.sleep(3)
            return (
                router.call("SET", "key", 1, deadline_s=2) == "OK"
                and router.call("GET", "key", deadline_s=2) == "1"
            )

        return None if poll_until(try_recovery, 20) else flush_replies[-1].split()[0]


def main():
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        results = dict(zip(CASES, pool.map(run_case, range(len(CASES)), CASES.values())))
    failures = {name: reply for name, reply in results.items() if reply}
    return (
        not failures,
        (
            "expected writes to resume in every case; the stopped shards' replies to FLUSHALL:"
            f" {failures}"
        ),
    )


run_main(main)
