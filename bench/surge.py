#!/usr/bin/python3
"""Triples the game's load on the cluster endpoints of 64 shards, with 15% of the total on the slots
of one shard. Prints how much is served, and the latency of a light client of the other shards.

usage: PYTHONPATH=tests:bench python3 bench/surge.py [--rate N] [--no-spread] [--lose-site]
"""

import argparse
import time
from contextlib import ExitStack
from typing import Any

from comparison.measuring import load_data, start_bench
from comparison.servers import start_keelkv
from comparison.timeline import get_write_p99_ms, list_samples, summarize_p99
from harness.client_sites import make_bench_endpoint_options

QUIET_S = 6
SURGE_S = 20
RECOVERY_S = 12
SURGE_FACTOR = 3
HOT_FRACTION = 0.15
PIPELINED = {"pipeline": 256, "arrival_interval": 0.00025, "scatter_slots": True}


def list_loads(base_rate: int) -> dict[str, dict[str, Any]]:
    hot_rate = round(HOT_FRACTION * SURGE_FACTOR * base_rate)
    even_rate = (SURGE_FACTOR - 1) * base_rate - hot_rate
    even_load = PIPELINED | {"players": 100_000, "connections": 192, "threads": 3}
    return {
        "base": even_load | {"rate": base_rate},
        "observer": {"workload": "strings", "keys": 50_000, "slots": "256-16383", "rate": 5000}
        | {"connections": 96, "threads": 3, "pipeline": 1, "scatter_slots": True},
        "even": even_load | {"rate": even_rate},
        "hot": even_load | {"rate": hot_rate, "players": 20_000, "slots": "0-255"},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=600_000, help="before the surge")
    parser.add_argument("--no-spread", action="store_true", help="controller.spread_load = false")
    parser.add_argument("--lose-site", action="store_true", help="site c and its clients fail")
    arguments = parser.parse_args()
    settings = {"controller.spread_load": "false"} if arguments.no_spread else {}
    environment = {"KEELKV_RELAY_THREADS": "4"}
    with ExitStack() as cleanup:
        server = cleanup.enter_context(
            start_keelkv(64, None, settings=settings, environment=environment)
        )
        sites = "ab" if arguments.lose_site else "abc"
        common = make_bench_endpoint_options(server.cluster, sites=sites)
        common |= {"duration": 600, "report_interval": 1, "no_audit": True}
        loads = {
            name: load_data(server, state=server.directory / name, **options) | common
            for name, options in list_loads(arguments.rate).items()
        }

        def start_loads(*names: str) -> dict[str, Any]:
            benches = {
                name: cleanup.enter_context(start_bench(server, **loads[name])) for name in names
            }
            for bench in benches.values():
                bench.wait_until_measuring()
            return benches

        steady_benches = start_loads("base", "observer")
        time.sleep(QUIET_S)
        start_unix_s = time.time()
        surge_benches = start_loads("even", "hot")
        time.sleep(SURGE_S / 2)
        if arguments.lose_site:
            server.cluster.isolate_site("c")
        time.sleep(SURGE_S / 2)
        end_unix_s = time.time()
        runs = {name: bench.finish()["measurements"][0] for name, bench in surge_benches.items()}
        time.sleep(RECOVERY_S)
        runs |= {name: bench.finish()["measurements"][0] for name, bench in steady_benches.items()}
        hot_slot_count = server.cluster.get_shard(0)["slot_count"]
    for name, run in runs.items():
        served_fraction = run["operations_per_second"] / loads[name]["rate"]
        latencies = " ".join(f"{get_write_p99_ms(sample):.0f}" for sample in run["timeline"])
        print(f"{name}: {served_fraction:.0%} served, {run['errors']} errors; p99 {latencies}")
    periods = {
        "before": (start_unix_s - QUIET_S, start_unix_s),
        "in the surge": (start_unix_s, end_unix_s),
        "10 s later": (end_unix_s + RECOVERY_S - 3, end_unix_s + RECOVERY_S),
    }
    for name, period in periods.items():
        median_ms, max_ms = summarize_p99(list_samples(runs["observer"], *period))
        print(f"other shards' write p99 {name}: median {median_ms:.1f} ms, worst {max_ms:.1f} ms")
    print(f"the hot shard has kept {hot_slot_count} of 256 slots")


if __name__ == "__main__":
    main()
