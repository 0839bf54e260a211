"""SPUBLISH reaches the subscribers of the shard's copies, and no other data node.

The control publishes empty messages.
"""

import re
import subprocess

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

MESSAGE_COUNT = 200
MESSAGE_BYTES = 10_000


def count_received_bytes(pids):
    output = subprocess.check_output(["ss", "-tinpHO", "state", "established"], text=True)
    return sum(
        int(match[1])
        for line in output.splitlines()
        if any(f"pid={pid}," in line for pid in pids)
        and (match := re.search(r"bytes_received:(\d+)", line))
    )


def main():
    with Cluster(1, "--data-nodes", 2, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        shard = cluster.get_status()["shards"][0]
        copy_nodes = {copy["node"] for copy in [shard["primary"], *shard["replicas"]]}
        nodes = cluster.get_nodes(role="data")
        pids = [node["pid"] for node in nodes if node["name"] not in copy_nodes]
        subscribers = [Connection(copy["address"]) for copy in shard["replicas"]]
        for subscriber in subscribers:
            subscriber.call("SSUBSCRIBE", "match")
        publisher = Connection(shard["primary"]["address"])
        message = "" if IS_CONTROL else "x" * MESSAGE_BYTES
        first_count = count_received_bytes(pids)
        for _ in range(MESSAGE_COUNT):
            publisher.call("SPUBLISH", "match", message)
            for subscriber in subscribers:
                if subscriber.receive() != ["smessage", "match", message]:
                    return False, "a replica's subscriber has missed a message"
        byte_count = count_received_bytes(pids) - first_count
        return first_count > 0 and byte_count < MESSAGE_COUNT * MESSAGE_BYTES, (
            f"{len(pids)} data nodes without a copy received {byte_count} bytes"
        )


run_main(main)
