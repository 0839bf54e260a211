"""Finds the highest rate within the latency limit on a fixed set of cores.

usage: PYTHONPATH=tests:bench python3 bench/capacity.py [OPTIONS] LABEL:SCENARIO[,KEY=VALUE...]

    --cores N      the cores that all data nodes and log nodes share; the relay gets the others
    --seconds N    the duration of each step
    --steps N      the number of steps
    --limit-ms X   the limit of write and read p99; the default is the floor's p99 plus 1 ms, and
                   Valkey gets the limit of the variant before it

The variants are those of variants.py, and the search starts at their bench.rate. An event loop
spends its spare time on smaller batches, so its CPU time at a fixed rate says little about its
capacity.

For example: --cores 9 keelkv:peak,workers=2 valkey:peak,server=valkey,shards=9
"""

import argparse
import math
import os
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

from comparison.measuring import load_data, measure, measure_floor
from comparison.servers import SERVER_CORES
from harness import KEELKV, LocalCluster
from variants import FLOOR_SECONDS, Variant, parse_variant, replace_relay, start_server

DEFAULT_LIMIT_MS = 3.6
DEFAULT_RATE = 100_000
# The rate changes by this factor until the search has a rate on each side of the capacity.
EXPANSION_FACTOR = 1.5
MIN_ACHIEVED_FRACTION = 0.98
AVAILABLE_CORES = tuple(SERVER_CORES)


def get_p99_ms(run: Any) -> float:
    return float(max(run[kind]["p99_ms"] or 0 for kind in ("write", "read")))


def search_rate(is_within_limit: Callable[[int], bool], rate: int, step_count: int) -> int:
    """Returns the highest rate that was within the limit, or 0."""
    lower_rate, upper_rate = 0, 0
    for _ in range(step_count):
        if is_within_limit(rate):
            lower_rate = rate
        else:
            upper_rate = rate
        if lower_rate and upper_rate:
            rate = round(math.sqrt(lower_rate * upper_rate))
        else:
            rate = round(rate * EXPANSION_FACTOR if lower_rate else rate / EXPANSION_FACTOR)
    return lower_rate


def measure_capacity(variant: Variant, arguments: argparse.Namespace, limit_ms: float) -> float:
    """Prints one row, and returns the latency limit that it has applied."""
    options: dict[str, Any] = {
        name: value or True for name, value in variant.take_group("bench.").items()
    }
    first_rate = int(options.pop("rate", DEFAULT_RATE))
    SERVER_CORES[:] = AVAILABLE_CORES[: arguments.cores]
    steps = []
    with ExitStack() as cleanup:
        server, _ = start_server(variant, cleanup)
        os.sched_setaffinity(0, AVAILABLE_CORES[arguments.cores :])
        if isinstance(server.cluster, LocalCluster):
            cleanup.enter_context(replace_relay(server.cluster, str(KEELKV)))
            limit_ms = measure_floor(server, FLOOR_SECONDS)["p99_ms"] + 1
        limit_ms = arguments.limit_ms or limit_ms
        options = load_data(server, **options)

        def is_within_limit(rate: int) -> bool:
            run = measure(server, rate=rate, duration=arguments.seconds, no_audit=True, **options)
            steps.append(f"{rate / 1000:.0f}:{get_p99_ms(run):.2f}")
            has_kept_up = run["operations_per_second"] >= MIN_ACHIEVED_FRACTION * rate
            return bool(has_kept_up and run["errors"] == 0 and get_p99_ms(run) <= limit_ms)

        capacity = search_rate(is_within_limit, first_rate, arguments.steps)
    print(f"{variant.label} {capacity / 1000:.0f}|{limit_ms:.2f}|{' '.join(steps)}", flush=True)
    return limit_ms


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--cores", type=int, default=9)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--steps", type=int, default=6)
    parser.add_argument("--limit-ms", type=float)
    parser.add_argument("variants", nargs="+", type=parse_variant)
    arguments = parser.parse_args()
    if not 0 < arguments.cores < len(AVAILABLE_CORES):
        parser.error(f"--cores must be between 1 and {len(AVAILABLE_CORES) - 1} on this machine")
    print("label k/s | limit in ms | k/s:p99 of each step")
    limit_ms = DEFAULT_LIMIT_MS
    for variant in arguments.variants:
        limit_ms = measure_capacity(variant, arguments, limit_ms)


if __name__ == "__main__":
    main()
