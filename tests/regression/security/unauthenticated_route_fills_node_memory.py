"""Connections without a password fill a node's memory after KEELKV ROUTE, and all writes get OOM.

1. An empty cluster has a password, 3 shards and a max_memory of 128 MiB.
2. 300 connections to one endpoint send KEELKV ROUTE 1, and then all but the last byte of a frame of
   1 MiB. They never authenticate. The control leaves out KEELKV ROUTE, and sends an incomplete
   request of 1 MiB.
3. The node may refuse or close them. It must stay within 110% of max_memory, and an authenticated
   client of another site's endpoint must be able to write to every shard within 20 s.
"""

import contextlib
import struct

from regression.support.guard_helpers import (
    MIB,
    ROUTE_REQUEST,
    connect_as_user,
    get_endpoint,
    open_socket,
    read_highest_peak_mib,
    start_protected_cluster,
)
from regression.scenario import IS_CONTROL, poll_until, run_main

MAX_MEMORY_MIB = 128
CONNECTION_COUNT = 300
KEYS = ["{a}", "{b}", "{c}"]  # Each is on another shard.


def send_incomplete_input(address):
    connection = open_socket(address)
    with contextlib.suppress(OSError):
        if IS_CONTROL:
            connection.sendall(b"*2\r\n$4\r\nAUTH\r\n$%d\r\n" % MIB + bytes(MIB - 1))
        else:
            connection.sendall(ROUTE_REQUEST)
            connection.recv(4096)
            connection.sendall(struct.pack("<I", MIB) + bytes(MIB - 1))
    return connection


def main():
    with start_protected_cluster(
        3, "--workers", 1, "--set", f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB"
    ) as cluster:
        writer = connect_as_user(get_endpoint(cluster, "b"))
        address = get_endpoint(cluster, "a")
        connections = [send_incomplete_input(address) for _ in range(CONNECTION_COUNT)]
        # The node has then had several seconds to read the input and to measure its memory.
        poll_until(lambda: any(writer.call("SET", key, 1) != "OK" for key in KEYS), 3)
        replies = []

        def write_to_all_shards():
            replies[:] = [writer.call("SET", key, 1) for key in KEYS]
            return set(replies) == {"OK"}

        can_write = poll_until(write_to_all_shards, 20)
        listed_count = len(writer.call("CLIENT", "LIST").splitlines())
        peak_mib = read_highest_peak_mib(cluster)
        for connection in connections:
            connection.close()
    return (
        peak_mib <= 1.1 * MAX_MEMORY_MIB and can_write,
        (
            f"expected at most {1.1 * MAX_MEMORY_MIB:.0f} MiB and OK for each shard; the peak is"
            f" {peak_mib} MiB, the writes got {[reply[:3] for reply in replies]}, and CLIENT LIST"
            f" has {listed_count} lines"
        ),
    )


run_main(main)
