"""A tracking client gets invalidations as from Valkey, and a node stays within 110% of max_memory.

1. A RESP3 client of a router enables CLIENT TRACKING (not with --control).
2. It pipelines BLPOP with a timeout of 20 s and an EVAL that declares keys and changes nothing. It
   reads continuously.
3. It must get both replies and only a few invalidations. The node has no data, and must stay below
   its limit.
The same happens to a script behind any request for another shard on a standalone endpoint, for as
long as that takes.
"""

import time
from pathlib import Path

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.support.router_support import (
    CLUSTER_ENDPOINTS,
    ROUTER_ADDRESS,
    make_router_command,
    run_process,
    wait_for_address,
)

KNOWN_ISSUE = "waiting script floods tracking client"
IS_SOAK = True
MAX_MEMORY_MIB = 128
MAX_INPUT_BYTES = 64 * 1024
KEYS = [f"{{player:1234567}}:inventory:{index}" for index in range(8)]


def get_peak_memory_mib(pid):
    line = next(
        line
        for line in Path(f"/proc/{pid}/status").read_text().splitlines()
        if line.startswith("VmHWM")
    )
    return int(line.split()[1]) // 1024


def count_bytes_until(connection, marker, timeout_s):
    """Returns the number of received bytes, and whether they include `marker`."""
    byte_count, tail, deadline = 0, b"", time.monotonic() + timeout_s
    while time.monotonic() < deadline and (data := connection.socket.recv(1 << 20)):
        byte_count += len(data)
        if marker in tail + data:
            return byte_count, True
        tail = data[-len(marker) :]
    return byte_count, False


def main():
    with Cluster(
        3, "--workers", 2, "--set", f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB"
    ) as cluster, run_process(make_router_command(endpoints=CLUSTER_ENDPOINTS)):
        wait_for_address(ROUTER_ADDRESS)
        connection = Connection(ROUTER_ADDRESS, timeout_s=40)
        connection.call("HELLO", 3)
        if not IS_CONTROL:
            connection.call("CLIENT", "TRACKING", "ON")
        # Both requests must arrive together.
        pipeline = (
            f"BLPOP queue 20\r\nEVAL \"return 'script-reply'\" {len(KEYS)} {' '.join(KEYS)}\r\n"
        )
        connection.socket.sendall(pipeline.encode())
        byte_count, is_answered = count_bytes_until(connection, b"script-reply", 60)
        peak_mib = max(get_peak_memory_mib(node["pid"]) for node in cluster.get_nodes(role="data"))
    promise_holds = (
        is_answered and byte_count <= MAX_INPUT_BYTES and peak_mib <= MAX_MEMORY_MIB * 1.1
    )
    return (
        promise_holds,
        (
            f"expected both replies, at most {MAX_INPUT_BYTES} bytes and"
            f" {MAX_MEMORY_MIB * 1.1:.0f} MiB; got answered={is_answered}, {byte_count} bytes and a"
            f" peak of {peak_mib} MiB"
        ),
    )


run_main(main)
