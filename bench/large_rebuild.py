"""Takes a snapshot of one large shard under load, and rebuilds a replica from it and the log.

    PYTHONPATH=tests python3 bench/large_rebuild.py --workload leaderboard --keys 40000000

By default the shard has two copies, so the machine needs a little more than twice its size in
memory. Each log node needs disk for the log of the whole data and for a snapshot.
"""

import argparse
import re
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from itertools import zip_longest
from pathlib import Path
from typing import Any

from harness import SITES, BenchProcess, LocalCluster, run_keelkv, wait_until
from harness.log_files import wait_until_files_are_deleted
from harness.processes import read_resident_bytes

TIMEOUT_S = 1800


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", choices=["game", "leaderboard", "strings"], required=True)
    parser.add_argument("--keys", type=int, required=True, help="keys, members or players")
    parser.add_argument("--value-bytes", type=int, default=100)
    parser.add_argument("--rate", type=int, default=30_000, help="requests/s during the snapshot")
    parser.add_argument("--tail-records", type=int, default=0, help="writes after the snapshot")
    parser.add_argument(
        "--single-copy", action="store_true", help="the primary takes the snapshot, and is killed"
    )
    parser.add_argument("--snapshot-count", type=int, default=1, help="measured one after another")
    parser.add_argument(
        "--log-directories",
        nargs="+",
        type=Path,
        default=[],
        help="a parent directory for each log node; with two, the third node is stopped",
    )
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE")
    return parser.parse_args()


class Experiment:
    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.primary = cluster.wait_for_primary()
        self.replica, unused_replica = (copy["node"] for copy in cluster.get_shard()["replicas"])
        cluster.kill_nodes(unused_replica)
        if arguments.single_copy:
            cluster.kill_nodes(self.replica)

    def move_log_directories(self, stack: ExitStack) -> None:
        for site, parent in zip_longest(SITES, self.arguments.log_directories):
            node = f"log-{site}1"
            directory = Path(self.cluster.get_node(node)["directory"])
            self.cluster.kill_nodes(node)
            if parent is None:
                continue
            new_parent = stack.enter_context(tempfile.TemporaryDirectory(dir=parent))
            directory.symlink_to(shutil.move(directory, new_parent))
            self.cluster.start_nodes(node)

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

    def is_rebuilt(self) -> bool:
        if self.arguments.single_copy:
            return self.cluster.get_shard()["primary"] is not None
        return self.get_replica_lag() == 0

    def wait_until_idle(self) -> None:
        def is_idle() -> bool:
            is_current = self.arguments.single_copy or self.get_replica_lag() == 0
            return is_current and not self.cluster.get_shard()["is_taking_snapshot"]

        wait_until(is_idle, "the replica is current and takes no snapshot", TIMEOUT_S)

    def take_snapshot(self) -> None:
        run_keelkv("cluster", "snapshot", "--address", self.primary["address"], timeout_s=TIMEOUT_S)

    def measure_snapshot(self) -> None:
        (baseline,) = self.run_bench(rate=self.arguments.rate, duration=5)["measurements"]
        pids = [
            node["pid"] for node in self.cluster.get_status()["nodes"] if node["role"] == "data"
        ]
        start_bytes = {pid: read_resident_bytes(pid) for pid in pids if pid}
        max_growth, max_lag = 0.0, 0
        with self.start_bench(
            rate=self.arguments.rate, duration=TIMEOUT_S, report_interval=0.25
        ) as bench:
            bench.wait_until_measuring()
            start_time = time.monotonic()
            with ThreadPoolExecutor() as executor:
                snapshot = executor.submit(self.take_snapshot)
                while not wait([snapshot], timeout=0.25).done:
                    max_lag = max(max_lag, self.get_replica_lag() or 0)
                    for pid, size in start_bytes.items():
                        max_growth = max(max_growth, read_resident_bytes(pid) / size - 1)
                snapshot.result()
            seconds = time.monotonic() - start_time
            wait_until_files_are_deleted(self.cluster, TIMEOUT_S)
            (measurement,) = bench.finish()["measurements"]
        ratio = measurement["write"]["p99_ms"] / baseline["write"]["p99_ms"]
        print("without snapshot:", describe_latency(baseline))
        print("snapshot and trim:", describe_latency(measurement))
        print(f"p99 {ratio:.2f}x, {seconds:.1f} s, RSS {max_growth:+.1%}, replica lag {max_lag}")

    def measure_rebuild(self) -> None:
        if not self.arguments.single_copy:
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
        if self.arguments.single_copy:
            self.cluster.kill_nodes(self.primary["node"])
        start_time = time.monotonic()
        self.cluster.start_nodes(self.replica)
        wait_until(self.is_rebuilt, "the copy is rebuilt", TIMEOUT_S)
        seconds = time.monotonic() - start_time
        output = (self.cluster.directory / "output" / f"{self.replica}.log").read_text()
        load_seconds = float(re.findall(r"loaded the snapshot at .* in (\S+) s", output)[-1])
        record_count = shard["commit_lsn"] - shard["snapshot_lsn"]
        print(
            f"rebuild {seconds:.1f} s: {shard['memory_bytes'] / 1e9:.2f} GB in {load_seconds} s, "
            f"then {record_count} records at {record_count / (seconds - load_seconds):.0f}/s"
        )


def describe_latency(measurement: Any) -> str:
    write, read = measurement["write"], measurement["read"]
    return (
        f"write p99 {write['p99_ms']:.2f} max {write['max_ms']:.1f}, "
        f"read max {read['max_ms']:.1f} ms"
    )


def main() -> None:
    arguments = parse_arguments()
    settings = {"snapshots.min_log_size": "1024GiB", "snapshots.max_log_records": 10**12}
    settings["controller.trim_when_disk_is_low"] = "false"
    settings |= dict(setting.split("=", 1) for setting in arguments.set)
    with tempfile.TemporaryDirectory() as directory, ExitStack() as log_directories:
        with LocalCluster(Path(directory, "cluster"), settings=settings) as cluster:
            experiment = Experiment(cluster, arguments)
            if arguments.log_directories:
                experiment.move_log_directories(log_directories)
            experiment.run_bench(duration=0, threads=4, pipeline=64)
            experiment.wait_until_idle()
            for _ in range(arguments.snapshot_count):
                experiment.measure_snapshot()
            experiment.measure_rebuild()


if __name__ == "__main__":
    main()
