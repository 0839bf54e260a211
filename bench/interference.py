#!/usr/bin/python3
"""Measures small requests while other clients disturb their worker, and the effect of overload.

usage: PYTHONPATH=tests:bench python3 bench/interference.py [--seconds N] [SCENARIO...]
"""

import argparse
import resource
import time
from collections.abc import Callable
from typing import Any

from comparison.disturbances import HANDSHAKE, repeat_in_background, send_commands
from comparison.measuring import load_data, measure, measure_rates
from comparison.servers import start_keelkv
from harness import Connection

STRINGS: dict[str, Any] = {"workload": "strings", "skew": 0, "keys": 100_000}
STORM_CONNECTION_COUNT = 10_000

# Each function takes the address of a shard.
Disturbance = Callable[[str], None]

# By name: the shard count, and one round of the disturbance.
DISTURBANCES: dict[str, tuple[int, Disturbance]] = {
    "quiet": (1, lambda _address: time.sleep(0.1)),
    "values256k": (1, lambda address: send_commands(address, 1, *[("GET", "medium")] * 1000)),
    "values16m": (1, lambda address: send_commands(address, 1, *[("GET", "large")] * 10)),
    "storm": (64, lambda address: send_commands(address, STORM_CONNECTION_COUNT, *HANDSHAKE)),
}


def describe_run(run: Any) -> str:
    latencies = [
        f"{kind} {run[kind]['p50_ms']:.2f}/{run[kind]['p99_ms']:.2f}/{run[kind]['max_ms']:.0f}"
        for kind in ("read", "write")
    ]
    return f"{run['operations_per_second']:.0f}/s, {run['errors']} errors, {', '.join(latencies)}"


def measure_disturbance(name: str, seconds: int) -> None:
    shard_count, disturb = DISTURBANCES[name]
    with start_keelkv(shard_count) as server:
        if shard_count == 1:
            with Connection(server.addresses[0]) as connection:
                connection.execute("SET", "medium", "x" * (256 << 10))
                connection.execute("SET", "large", "x" * (16 << 20))
        options = load_data(server, connections=256, threads=1, **STRINGS)
        round_seconds = []

        def run_round() -> None:
            start_time = time.monotonic()
            disturb(server.addresses[0])
            round_seconds.append(time.monotonic() - start_time)

        with repeat_in_background(run_round):
            run = measure(server, rate=5000, duration=seconds, no_audit=True, **options)
    print(f"{name}: {describe_run(run)}; fastest round {min(round_seconds):.2f} s", flush=True)


def measure_overload(seconds: int) -> None:
    with start_keelkv() as server:
        options = load_data(server, connections=200, pipeline=64, timeout=60, **STRINGS)
        options.update(duration=seconds, no_audit=True)
        first_epoch = server.cluster.get_shard()["epoch"]
        capacity = int(measure(server, **options)["operations_per_second"])
        factors = (0.5, 2, 0.5)
        rates = ",".join(str(int(factor * capacity)) for factor in factors)
        for factor, run in zip(factors, measure_rates(server, rate=rates, **options)):
            print(f"overload {factor} x {capacity}/s: {describe_run(run)}")
        print(
            f"overload: {server.cluster.get_shard()['epoch'] - first_epoch} elections", flush=True
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("scenarios", nargs="*", default=[*DISTURBANCES, "overload"])
    arguments = parser.parse_args()
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    print("latencies are p50/p99/maximum in ms")
    for name in arguments.scenarios:
        if name == "overload":
            measure_overload(arguments.seconds)
        else:
            measure_disturbance(name, arguments.seconds)


if __name__ == "__main__":
    main()
