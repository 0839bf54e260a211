"""Measures the rate of one stock client process, and what its requests cost the data nodes.

usage: PYTHONPATH=tests:bench python3 bench/stock_clients.py LABEL:SCENARIO[,KEY=VALUE...]...

The arguments are those of variants.py, without the options of `keelkv bench`.
"""

import subprocess
import sys
from contextlib import ExitStack
from itertools import product
from pathlib import Path

from comparison.measuring import sum_cpu_seconds
from variants import parse_variant, start_server

SECONDS = 3
SCRIPT_PATH = Path(__file__).with_name("stock_client.mjs")


def main() -> None:
    print("label client concurrency | k/s | data node CPU per operation (us)")
    for variant in map(parse_variant, sys.argv[1:]):
        variant.take_group("bench.")
        with ExitStack() as cleanup:
            server, (data_pids, *_) = start_server(variant, cleanup)
            for client, concurrency in product(("ioredis", "node-redis"), ("32", "512")):
                start_seconds = sum_cpu_seconds(data_pids)
                arguments = [client, server.addresses[0], concurrency, str(SECONDS)]
                count = int(subprocess.check_output(["node", SCRIPT_PATH, *arguments]))
                cost_us = 1e6 * (sum_cpu_seconds(data_pids) - start_seconds) / count
                row = f"{client} {concurrency} | {count / SECONDS / 1000:.1f} | {cost_us:.1f}"
                print(variant.label, row, flush=True)


if __name__ == "__main__":
    main()
