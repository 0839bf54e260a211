#!/usr/bin/python3
"""Measures how long the write latency of all sites' clients takes to recover, after one data node
has begun to run only a tenth of the time. The clients use site addresses.

usage: PYTHONPATH=tests:bench python3 bench/slow_node.py [--node NAME] [--period SECONDS]
"""

import argparse
import os
import signal
import time

from comparison.measuring import load_data, start_bench
from comparison.servers import start_keelkv
from comparison.timeline import get_write_p99_ms, list_samples, summarize_p99
from harness.client_sites import make_bench_site_options

QUIET_S = 8
FAULT_S = 20
RUNNING_FRACTION = 0.1
RECOVERY_FACTOR = 1.5
# The latency has recovered once this many consecutive samples are within that factor.
RECOVERY_SAMPLE_COUNT = 4


def throttle_process(pid: int, period_s: float, duration_s: float) -> None:
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        os.kill(pid, signal.SIGSTOP)
        time.sleep((1 - RUNNING_FRACTION) * period_s)
        os.kill(pid, signal.SIGCONT)
        time.sleep(RUNNING_FRACTION * period_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node", default="data-a1")
    parser.add_argument("--period", type=float, default=0.1)
    parser.add_argument("--rate", type=int, default=20_000)
    arguments = parser.parse_args()
    with start_keelkv(shard_count=6, worker_count=2) as server:
        pid = server.cluster.get_node(arguments.node)["pid"]
        options = load_data(server, keys=20_000, connections=216, threads=3, scatter_slots=True)
        options |= make_bench_site_options(server.cluster, uses_site_addresses=True)
        options |= {"rate": arguments.rate, "pipeline": 16, "report_interval": 0.25}
        with start_bench(server, duration=300, **options) as bench:
            bench.wait_until_measuring()
            time.sleep(QUIET_S)
            start_unix_s = time.time()
            throttle_process(pid, arguments.period, FAULT_S)
            end_unix_s = time.time()
            problems = [problem["message"] for problem in server.cluster.get_status()["problems"]]
            run = bench.finish()["measurements"][0]
    quiet_ms, _ = summarize_p99(list_samples(run, start_unix_s - QUIET_S, start_unix_s))
    samples = list_samples(run, start_unix_s + 0.25, end_unix_s)
    final_ms, worst_final_ms = summarize_p99(samples[len(samples) // 2 :])
    recovery = f"no recovery in {FAULT_S} s"
    for index in range(len(samples) - RECOVERY_SAMPLE_COUNT):
        _, worst_ms = summarize_p99(samples[index : index + RECOVERY_SAMPLE_COUNT])
        if worst_ms <= RECOVERY_FACTOR * quiet_ms:
            sample_start_s = samples[index]["end_unix_ms"] / 1000 - samples[index]["seconds"]
            recovery = f"recovery after {sample_start_s - start_unix_s:.2f} s"
            break
    print("write p99 by 0.25 s:", *(f"{get_write_p99_ms(sample):.0f}" for sample in samples))
    print(f"problems: {problems}; {run['errors']} errors")
    print(
        f"write p99: {quiet_ms:.2f} ms before, {final_ms:.2f} ms in the fault's second half "
        f"({final_ms / quiet_ms:.2f}x), {worst_final_ms:.2f} ms at worst there; {recovery}"
    )


if __name__ == "__main__":
    main()
