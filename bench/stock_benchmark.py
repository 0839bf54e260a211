"""Measures one shard with valkey-benchmark: 200 connections, each with a pipeline of 64.

usage: PYTHONPATH=tests:bench python3 bench/stock_benchmark.py KEY_COUNT LABEL:set[,KEY=VALUE...]...

The variants are those of variants.py. Each starts empty, so most writes create their key or member.
"""

import csv
import subprocess
import sys
from contextlib import ExitStack

from comparison.servers import GENERATOR_CORES, make_taskset_prefix
from harness import find_tool
from harness.resp import split_address
from variants import parse_variant, start_server

# Each command has the number of its requests, as a fraction of KEY_COUNT.
COMMANDS = (
    (1.0, ["SET", "key:__rand_int__", "x" * 100]),
    (1.0, ["GET", "key:__rand_int__"]),
    (0.3, ["ZADD", "leaderboard", "__rand_int__", "__rand_int__"]),
    (0.5, ["ZREVRANK", "leaderboard", "__rand_int__"]),
)


def measure_rate(address: str, key_count: int, request_count: int, command: list[str]) -> float:
    host, port = split_address(address)
    options = f"-h {host} -p {port} -c 200 -P 64 --threads 4 -r {key_count} -n {request_count}"
    executable = [*make_taskset_prefix(GENERATOR_CORES), str(find_tool("valkey-benchmark"))]
    output = subprocess.check_output([*executable, "--csv", *options.split(), *command], text=True)
    return float(next(csv.DictReader(output.splitlines()))["rps"])


def main() -> None:
    key_count = int(sys.argv[1])
    print("label, k/s of", *(command[0] for _, command in COMMANDS))
    for variant in map(parse_variant, sys.argv[2:]):
        variant.take_group("bench.")
        with ExitStack() as cleanup:
            server, _ = start_server(variant, cleanup)
            rates = [
                measure_rate(server.addresses[0], key_count, int(fraction * key_count), command)
                for fraction, command in COMMANDS
            ]
        print(variant.label, *(f"{rate / 1000:.0f}" for rate in rates), flush=True)


if __name__ == "__main__":
    main()
