"""`status` shows a third of a data node's memory as free while the node refuses every write with
OOM.

1. Start nodes with a `max_memory` of 128 MiB, and write values of 10 kB until they are refused for
   3 s.
2. While a write of 1 kB gets OOM, some data node's `free_bytes` must be below 10% of its capacity.
The control writes only 100 values, and expects that the write succeeds.
"""

import json
import os
import time

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    SetupError,
    poll_until,
    run_keelkv,
    run_main,
)

KNOWN_ISSUE = "status shows free memory on full node"
IS_SOAK = True
MIB = 1 << 20


def fill_memory(connection):
    refusal_count = 0
    for batch in range(1 if IS_CONTROL else 1000):
        for index in range(100):
            connection.send("SET", f"key:{batch}:{index}", os.urandom(10_000))
        replies = [connection.receive() for _ in range(100)]
        refusal_count = 0 if "OK" in replies else refusal_count + 1
        if refusal_count == 6:
            return
        if refusal_count:
            time.sleep(0.5)
    if not IS_CONTROL:
        raise SetupError("the nodes did not refuse writes")


def main():
    with Cluster(2, "--workers", "1", "--set", "data_nodes.max_memory=128MiB") as cluster:
        connection = Connection(cluster.get_status()["sites"][0]["cluster_endpoints"][0], 30)
        fill_memory(connection)
        observations = []

        def check_report():
            report = json.loads(
                run_keelkv("cluster", "status", "--address", cluster.address, "--json").stdout
            )
            free_bytes = min(
                node["free_bytes"] for node in report["nodes"] if node["role"] == "data"
            )
            observations.append((free_bytes, connection.call("SET", "probe", os.urandom(1000))))
            return free_bytes < 0.1 * 128 * MIB or (IS_CONTROL and observations[-1][1] == "OK")

        is_consistent = bool(poll_until(check_report, 10))
        free_bytes, reply = observations[-1]
        is_consistent |= all(reply == "OK" for _, reply in observations)
    return (
        is_consistent,
        (
            "expected under 12.8 MiB free on a node that refuses writes; the least free_bytes is "
            f"{free_bytes / MIB:.1f} MiB of 128, and SET got {reply[:3]!r}"
        ),
    )


run_main(main)
