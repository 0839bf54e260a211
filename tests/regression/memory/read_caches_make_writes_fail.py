"""No client's reads make another client's writes fail.

1. Each case has a new cluster with four shards, a max_memory of 256 MiB and 130 MiB of data.
2. A client only reads from the replicas on one node: with 6,000 different EVAL_RO scripts of 5 KB
   for each shard,
   or with CLIENT TRACKING and 400,000 different key names for each shard. The control repeats one
script or name.
3. For 5 s, another client sends SET. No SET may get OOM, and no node may exceed 281 MiB.
"""

import os
import time

from regression.support.limit_helpers import (
    PeriodicWriter,
    get_data_node_pids,
    get_peak_resident_mib,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


HASH_TAGS = ["b", "c", "d", "a"]  # The tag at index i belongs to shard i of 4.


def read_with_scripts(reader, hash_tag):
    for _ in range(120):
        literals = ["x" * 5000 if IS_CONTROL else os.urandom(2500).hex() for _ in range(50)]
        send_pipeline(
            reader,
            [["EVAL_RO", f"return #'{literal}'", 1, f"{{{hash_tag}}}"] for literal in literals],
        )


def read_with_tracking(reader, hash_tag):
    send_pipeline(reader, [["HELLO", 3], ["CLIENT", "TRACKING", "ON"]])
    for batch in range(400):
        reader.call(
            "EXISTS",
            *(
                f"{{{hash_tag}}}:player:{0 if IS_CONTROL else batch}:{index}"
                for index in range(1000)
            ),
        )


def run_case(read):
    with Cluster(4, "--workers", 2, "--set", "data_nodes.max_memory=256MiB") as cluster:
        cluster.wait_until_healthy()
        pids, primary_address = get_data_node_pids(cluster), cluster.get_primary()["address"]
        client = Connection(primary_address, 30)
        for batch in range(130):
            send_pipeline(
                client,
                [["SET", f"{{b}}:{batch}:{index}", os.urandom(10_000)] for index in range(100)],
            )
        readers = [Connection(f"127.0.0.1:{7600 + shard_index}", 30) for shard_index in range(4)]
        for reader in readers:
            shard_index = next(
                index
                for index in range(4)
                if f"127.0.0.1:{reader.socket.getpeername()[1]}" in cluster.get_addresses(index)
            )
            reader.call("READONLY")
            read(reader, HASH_TAGS[shard_index])
        writer = PeriodicWriter(primary_address, "{b}:probe")
        time.sleep(5)
        return writer.stop(), max(get_peak_resident_mib(pids).values())


def main():
    results = {
        "EVAL_RO": run_case(read_with_scripts),
        "CLIENT TRACKING": run_case(read_with_tracking),
    }
    promise_holds = all(
        "OOM" not in reply_counts and peak_mib <= 281 for reply_counts, peak_mib in results.values()
    )
    return (
        promise_holds,
        (
            "expected no OOM and at most 281 MiB; the replies to SET and the peaks in MiB are"
            f" {results}"
        ),
    )


run_main(main)
