"""Fills a data node to a fraction of its memory limit, and measures a `keelkv cluster snapshot`."""

import collections
import random
import subprocess
import time
from pathlib import Path

from regression.scenario import EXECUTABLE, Cluster, Connection, SetupError, wait_until

MIB = 1 << 20
BATCH_BYTES = 320000


def create_cluster(shard_count, max_memory_mib):
    return Cluster(
        shard_count,
        "--workers",
        1,
        "--set",
        f"data_nodes.max_memory={max_memory_mib}MiB",
        "--set",
        "log.journal_size=32MiB",
        "--set",
        "snapshots.min_log_size=10GiB",
    )


def stop_replicas(cluster):
    cluster.run_local("kill", "data-b1", "data-c1")
    wait_until(
        lambda: all(
            (shard["primary"] or {}).get("node") == "data-a1"
            for shard in cluster.get_status()["shards"]
        ),
        30,
        "all primaries on data-a1",
    )


def get_pids(cluster):
    return [node["pid"] for node in cluster.get_nodes(role="data") if node["pid"]]


def read_memory_bytes(pid, field):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) * 1024 for line in lines if line.startswith(field))


def fill_nodes(cluster, resident_bytes, value_bytes=16000):
    """Writes incompressible values until one data node has `resident_bytes`. Returns a connection
    to an endpoint.
    """
    connection = Connection(cluster.get_status()["sites"][0]["cluster_endpoints"][0], 30)
    pids, generator, key_count = get_pids(cluster), random.Random(1), 0
    batch_size = BATCH_BYTES // value_bytes
    for _ in range(3):
        while max(read_memory_bytes(pid, "VmRSS") for pid in pids) < resident_bytes:
            for _ in range(batch_size):
                key_count += 1
                connection.send("SET", f"fill{key_count}", generator.randbytes(value_bytes))
            if any(
                reply.startswith("OOM")
                for reply in [connection.receive() for _ in range(batch_size)]
            ):
                break
            if key_count * value_bytes > resident_bytes:
                raise SetupError(f"{key_count} keys have not filled the node")
        time.sleep(1.5)  # The node returns the pages of freed buffers.
    return connection


def count_write_replies(connection, should_continue):
    """Overwrites one small key while `should_continue(write_count)`, and counts the replies by
    their first word.
    """
    counts = collections.Counter()
    while should_continue(counts.total()):
        counts[connection.call("SET", "probe", "value").split()[0]] += 1
        time.sleep(0.005)
    return counts


def measure_snapshot(cluster, connection):
    """Returns the command's exit status and error text, the peak resident bytes, and the replies to
    small writes.
    """
    pids = get_pids(cluster)
    for pid in pids:
        Path(f"/proc/{pid}/clear_refs").write_text("5")
    process = subprocess.Popen(
        [EXECUTABLE, "cluster", "snapshot", "--address", cluster.address, "--timeout", "90"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    )
    counts = count_write_replies(connection, lambda _: process.poll() is None)
    return (
        process.returncode,
        process.stderr.read().strip(),
        max(read_memory_bytes(pid, "VmHWM") for pid in pids),
        counts,
    )
