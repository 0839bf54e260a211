"""Takes a snapshot of one large shard under load, and rebuilds a replica from it and the log.

    PYTHONPATH=tests python3 bench/large_rebuild.py --workload leaderboard --keys 40000000

The shard has two copies, so the machine needs a little more than twice its size in memory.
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

from harness import BenchProcess, LocalCluster, wait_until
from harness.processes import read_resident_bytes

TIMEOUT_S = 1800


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", choices=["game", "leaderboard", "strings"], required=True)
    parser.add_argument("--keys", type=int, required=True, help="keys, members or players")
    parser.add_argument("--value-bytes", type=int, default=100)
    parser.add_argument("--rate", type=int, default=30_000, help="requests/s during the snapshot")
    parser.add_argument("--tail-records", type=int, default=0, help="writes after the snapshot")
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE")
    return parser.parse_args()


class Experiment:
    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.primary = cluster.wait_for_primary()
        self.replica, unused_replica = (copy["node"] for copy in cluster.get_shard()["replicas"])
        cluster.kill_nodes(unused_replica)

    def start_bench(self, **options: Any) -> BenchProcess:
        return BenchProcess(
            [self.primary["address"]],
            workload=self.arguments.workload,
            keys=self.arguments.keys,
            value_bytes=self.arguments.value_bytes,
            seed=1,
            state=self.cluster.directory / "bench-state",
            no_audit=True,
            timeout=30,
            **options,
        )

    def run_bench(self, **options: Any) -> Any:
        with self.start_bench(**options) as bench:
            return bench.wait_for_report(timeout_s=TIMEOUT_S)

    def get_replica_lag(self) -> int | None:
        shard = self.cluster.get_shard()
        copies = [copy for copy in shard["replicas"] if copy["node"] == self.replica]
        return max(shard["commit_lsn"] - copies[0]["applied_lsn"], 0) if copies else None

    def wait_until_idle(self) -> None:
        def is_idle() -> bool:
            return (
                self.get_replica_lag() == 0 and not self.cluster.get_shard()["is_taking_snapshot"]
            )

        wait_until(is_idle, "the replica is current and takes no snapshot", TIMEOUT_S)

    def measure_snapshot(self) -> None:
        (baseline,) = self.run_bench(rate=self.arguments.rate, duration=10)["measurements"]
        print("without snapshot:", describe_latency(baseline))
        pids = [
            node["pid"] for node in self.cluster.get_status()["nodes"] if node["role"] == "data"
        ]
        start_bytes = {pid: read_resident_bytes(pid) for pid in pids if pid}
        max_growth, max_lag = 0.0, 0
        with self.start_bench(rate=self.arguments.rate, duration=TIMEOUT_S) as bench:
            bench.wait_until_measuring()
            start_time = time.monotonic()
            with ThreadPoolExecutor() as executor:
                snapshot = executor.submit(self.cluster.run_cluster, "snapshot")
                while not wait([snapshot], timeout=0.25).done:
                    max_lag = max(max_lag, self.get_replica_lag() or 0)
                    for pid, size in start_bytes.items():
                        max_growth = max(max_growth, read_resident_bytes(pid) / size - 1)
                snapshot.result()
            seconds = time.monotonic() - start_time
            (measurement,) = bench.finish()["measurements"]
        print(f"during snapshot: {describe_latency(measurement)}")
        print(f"snapshot {seconds:.1f} s, RSS {max_growth:+.1%}, replica lag up to {max_lag}")

    def measure_rebuild(self) -> None:
        self.cluster.kill_nodes(self.replica)
        if self.arguments.tail_records > 0:
            self.run_bench(
                requests=self.arguments.tail_records,
                duration=TIMEOUT_S,
                write_fraction=1,
                pipeline=64,
            )
        wait_until(lambda: self.get_replica_lag() is None, "the replica is reported as down")
        shard = self.cluster.get_shard()
        start_time = time.monotonic()
        self.cluster.start_nodes(self.replica)
        wait_until(lambda: self.get_replica_lag() == 0, "the replica is rebuilt", TIMEOUT_S)
        print(
            f"rebuild {time.monotonic() - start_time:.1f} s: {shard['memory_bytes'] / 1e9:.2f} GB, "
            f"tail of {shard['commit_lsn'] - shard['snapshot_lsn']} records"
        )
        output = (self.cluster.directory / "output" / f"{self.replica}.log").read_text()
        print(
            *[line.split(": ", 1)[1] for line in output.splitlines() if "snapshot at" in line][-2:],
            sep="\n",
        )


def describe_latency(measurement: Any) -> str:
    return ", ".join(
        f"{kind} p99 {measurement[kind]['p99_ms']:.2f} max {measurement[kind]['max_ms']:.1f} ms"
        for kind in ("write", "read")
    )


def main() -> None:
    arguments = parse_arguments()
    settings = {"snapshots.min_log_size": "1024GiB", "snapshots.max_log_records": 10**12}
    settings |= dict(setting.split("=", 1) for setting in arguments.set)
    with tempfile.TemporaryDirectory() as directory:
        with LocalCluster(Path(directory, "cluster"), settings=settings) as cluster:
            experiment = Experiment(cluster, arguments)
            experiment.run_bench(duration=0, threads=4, pipeline=64)
            experiment.wait_until_idle()
            experiment.measure_snapshot()
            experiment.measure_rebuild()


if __name__ == "__main__":
    main()
