#!/usr/bin/python3
"""Measures for how long a large command of one shard stalls the worker of each of its copies.

usage: PYTHONPATH=tests python3 bench/worker_stalls.py [--executable PATH] [--site] [CASE...]
"""

import argparse
import multiprocessing
import os
import tempfile
import time
from collections.abc import Sequence
from multiprocessing.connection import Connection as Pipe
from pathlib import Path

from harness import KEELKV, Connection, LocalCluster, encode_command
from harness.client_sites import find_gateway
from harness.large_values import fill_sorted_set

MEMBER_COUNT = 6_000_000
# Replicas repeat a command, and memory is freed, after the reply.
SETTLING_S = 3
SET, COPY, STRING = "{k}set", "{k}copy", "{k}string"

Command = Sequence[object]


def measure_slowest_ping(address: str, pipe: Pipe) -> None:
    slowest_s = 0.0
    with Connection(address) as connection:
        while not pipe.poll(0.001):
            start_s = time.monotonic()
            connection.execute("PING")
            slowest_s = max(slowest_s, time.monotonic() - start_s)
    pipe.send(slowest_s)


def execute_without_parsing(connection: Connection, request: bytes) -> None:
    connection.socket.sendall(request + encode_command("ECHO", "finished"))
    tail = b""
    while not tail.endswith(b"finished\r\n"):
        chunk = connection.socket.recv(2**20)
        if not chunk or chunk.startswith(b"-") or b"\r\n-" in chunk:
            raise RuntimeError(f"a command has failed: {chunk[:200]!r}")
        tail = (tail + chunk)[-16:]


def measure_case(
    cluster: LocalCluster, name: str, commands: list[Command], uses_gateway: bool
) -> None:
    request = b"".join(encode_command(*command) for command in commands)
    shard = cluster.wait_until_replicated()["shards"][0]
    pipes = []
    for copy in [shard["primary"], *shard["replicas"]]:
        pipe, child_pipe = multiprocessing.Pipe()
        multiprocessing.Process(
            target=measure_slowest_ping, args=(copy["address"], child_pipe), daemon=True
        ).start()
        pipes.append(pipe)
    address = shard["primary"]["address"]
    if uses_gateway:
        address = find_gateway(cluster, cluster.get_site(shard["replicas"][0]["node"]))
    with Connection(address) as connection:
        execute_without_parsing(connection, request)
        time.sleep(SETTLING_S)
    for pipe in pipes:
        pipe.send(None)
    primary_s, *replicas_s = (pipe.recv() for pipe in pipes)
    print(f"{name}: primary {1000 * primary_s:.0f} ms, replicas {1000 * max(replicas_s):.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=KEELKV)
    parser.add_argument("--site", action="store_true", help="send through a replica's site port")
    parser.add_argument("cases", nargs="*", help="the default is all cases")
    arguments = parser.parse_args()
    script = "return redis.call('ZREMRANGEBYRANK', KEYS[1], 0, 2500000)"
    pairs = [word for index in range(1_000_000) for word in (f"{{k}}{index}", index)]
    sorted_set_cases: dict[str, list[Command]] = {
        "script": [["EVAL", script, 1, SET]],
        "BZMPOP": [["BZMPOP", 0, 1, SET, "MIN", "COUNT", 2_900_000]],
        "COPY": [["ZREMRANGEBYRANK", SET, 0, 1_400_000], ["COPY", SET, COPY]],
    }
    other_cases: dict[str, list[Command]] = {
        "SETBIT": [["COPY", STRING, COPY], ["SETBIT", COPY, 0, 1]],
        "MSET": [["MSET", *pairs]],
        "MSET-again": [["MSET", *pairs]],
        "MULTI": [["MULTI"], ["MSET", *pairs], ["EXEC"]],
        "IDEMPOTENT": [["IDEMPOTENT", "{k}token", "MSET", *pairs]],
        "MGET": [["MGET", *pairs[::2]]],
        "DEL": [["DEL", *pairs[::2]]],
        "HSET": [["HSET", COPY, *pairs]],
        "SET": [["SET", COPY, os.urandom(60_000_000)]],
    }
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(
            Path(directory, "cluster"), worker_count=1, executable=arguments.executable
        ) as cluster,
    ):
        for name, commands in (sorted_set_cases | other_cases).items():
            if arguments.cases and name not in arguments.cases:
                continue
            with cluster.connect_to_primary() as connection:
                connection.execute("DEL", COPY)
                if name in sorted_set_cases:
                    fill_sorted_set(connection, SET, MEMBER_COUNT)
                elif name == "SETBIT":
                    connection.execute("SETRANGE", STRING, 500_000_000, "x")
            measure_case(cluster, name, commands, arguments.site)


if __name__ == "__main__":
    main()
