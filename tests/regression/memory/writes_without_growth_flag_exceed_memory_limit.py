"""At max_memory, commands that add data are refused, and resident memory stays within 110% of the
limit.

1. Each case has a new cluster with a max_memory of 128 MiB, which SET fills until it gets OOM.
2. One client then repeats one command until it is refused, or until a node has twice max_memory:
   XREADGROUP without XACK, HEXPIRE, SCRIPT LOAD, GETEX with a token, or a reading EVAL with a
token.
   The control leaves this step out.
3. The peak resident memory of every data node must be at most 140 MiB.
"""

import concurrent.futures
import os

from regression.support.limit_helpers import (
    fill_memory,
    get_data_node_pids,
    get_peak_resident_mib,
    send_pipeline,
    send_until_refused,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


STREAM_SETUP = [["XADD", "stream", "*", "field", 1]] * 50_000 + [
    ["XGROUP", "CREATE", "stream", group, 0] for group in range(20)
]
HASH_SETUP = [
    ["HSET", f"hash:{index}", *(number // 2 for number in range(1000))] for index in range(2000)
]
STRING_SETUP = [["SET", "{a}:value", os.urandom(10_000)]]
CASES = {
    "XREADGROUP": (
        STREAM_SETUP,
        5000,
        lambda index: [
            "XREADGROUP",
            "GROUP",
            index % 20,
            "consumer",
            "COUNT",
            200,
            "STREAMS",
            "stream",
            ">",
        ],
    ),
    "HEXPIRE": (
        HASH_SETUP,
        2000,
        lambda index: ["HEXPIRE", f"hash:{index}", 10_000, "FIELDS", 500, *range(500)],
    ),
    "SCRIPT LOAD": (
        [],
        20_000,
        lambda index: ["SCRIPT", "LOAD", f"return '{os.urandom(5000).hex()}'"],
    ),
    "token GETEX": (
        STRING_SETUP,
        20_000,
        lambda index: ["IDEMPOTENT", f"{{a}}:{index}", "GETEX", "{a}:value", "EX", 1000],
    ),
    "token EVAL": (
        STRING_SETUP,
        20_000,
        lambda index: [
            "IDEMPOTENT",
            f"{{a}}:{index}",
            "EVAL",
            "return redis.call('GET', KEYS[1])",
            1,
            "{a}:value",
        ],
    ),
}


def measure_peak_mib(case_index, case):
    setup_requests, request_count, make_request = case
    with Cluster(
        1,
        "--workers",
        2,
        "--set",
        "data_nodes.max_memory=128MiB",
        base_port=7000 + 1000 * case_index,
    ) as cluster:
        cluster.wait_until_healthy()
        pids, client = get_data_node_pids(cluster), Connection(cluster.get_primary()["address"], 30)
        for first_index in range(0, len(setup_requests), 200):
            send_pipeline(client, setup_requests[first_index : first_index + 200])
        fill_memory(client)
        if not IS_CONTROL:
            send_until_refused(client, make_request, pids, 256, request_count)
        return max(get_peak_resident_mib(pids).values())


def main():
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        peak_mib = dict(zip(CASES, pool.map(measure_peak_mib, range(len(CASES)), CASES.values())))
    return max(peak_mib.values()) <= 140, f"expected peaks of at most 140 MiB; got {peak_mib}"


run_main(main)
