"""Measures the user CPU time that the data nodes spend on one pipelined request.

usage: PYTHONPATH=tests:bench python3 bench/request_cost.py [--requests N]

It uses one shard, one key with 100 bytes, and pipelines of 500. KEELKV_BUILD_DIRECTORY selects the
executable. A row for another site counts the primary and the gateway, less the third copy, whose
time stands for the gateway's replay. The last line has the mean of the rows of site addresses.
"""

import argparse
import os
import socket
import statistics
from contextlib import ExitStack

from comparison.servers import NO_AUTOMATIC_SNAPSHOTS, start_keelkv
from harness.processes import read_stat_fields
from harness.resp import split_address

CONNECTION_COUNT = 32
PIPELINE_LENGTH = 500
VALUE = b"$100\r\n" + b"x" * 100 + b"\r\n"
# Each value has the request and its reply.
COMMANDS = {
    "SET": (b"*3\r\n$3\r\nSET\r\n$3\r\nkey\r\n" + VALUE, b"+OK\r\n"),
    "GET": (b"*2\r\n$3\r\nGET\r\n$3\r\nkey\r\n", VALUE),
}


def read_user_seconds(pid: int) -> float:
    return int(read_stat_fields(pid)[11]) / os.sysconf("SC_CLK_TCK")


def send_requests(address: str, command: str, round_count: int) -> None:
    requests, expected_replies = (part * PIPELINE_LENGTH for part in COMMANDS[command])
    with ExitStack() as cleanup:
        connections = [
            cleanup.enter_context(socket.create_connection(split_address(address)))
            for _ in range(CONNECTION_COUNT)
        ]
        for round_index in range(round_count + 1):
            for connection in connections:
                if round_index > 0:
                    replies = connection.recv(len(expected_replies), socket.MSG_WAITALL)
                    if replies != expected_replies:
                        raise RuntimeError(f"{command} on {address} returned {replies[:200]!r}")
                if round_index < round_count:
                    connection.sendall(requests)


def measure_nanoseconds(
    address: str, command: str, weights_by_pid: dict[int, int], request_count: int
) -> float:
    def sum_seconds() -> float:
        return sum(weight * read_user_seconds(pid) for pid, weight in weights_by_pid.items())

    round_size = CONNECTION_COUNT * PIPELINE_LENGTH
    round_count = max(request_count // round_size, 1)
    start_seconds = sum_seconds()
    send_requests(address, command, round_count)
    return 1e9 * (sum_seconds() - start_seconds) / (round_count * round_size)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--requests", type=int, default=4_000_000, help="for each figure")
    request_count = parser.parse_args().requests
    with start_keelkv(settings=NO_AUTOMATIC_SNAPSHOTS) as server:
        server.cluster.wait_until_healthy()
        status = server.cluster.get_status()
        primary = server.cluster.wait_for_primary()
        pids = {node["site"]: node["pid"] for node in status["nodes"] if node["role"] == "data"}
        addresses = {site["name"]: site["client_addresses"][0] for site in status["sites"]}
        own_site = server.cluster.get_site(primary["node"])
        other_site, third_site = sorted(set(pids) - {own_site})
        remote_weights = {pids[own_site]: 1, pids[other_site]: 1, pids[third_site]: -1}
        paths = [
            ("direct address", primary["address"], {pids[own_site]: 1}),
            ("site of the primary", addresses[own_site], {pids[own_site]: 1}),
            ("another site", addresses[other_site], remote_weights),
        ]
        site_costs = []
        for name, address, weights in paths:
            costs = [measure_nanoseconds(address, key, weights, request_count) for key in COMMANDS]
            print(f"{name:20}", *(f"{key} {cost:5.0f} ns" for key, cost in zip(COMMANDS, costs)))
            site_costs += costs if address != primary["address"] else []
        if server.cluster.wait_for_primary()["node"] != primary["node"]:
            raise RuntimeError("the primary has changed during the measurement")
    print(f"site addresses: {statistics.mean(site_costs):.0f} ns per request")


if __name__ == "__main__":
    main()
