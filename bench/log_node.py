"""Measures three log nodes on loopback, without site delay or data nodes. Prints one JSON line.

Build the targets keelkv and log_load, then run `PYTHONPATH=tests python3 bench/log_node.py`.
Unknown options are passed to log_load.
"""

import argparse
import json
import mmap
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from harness import BUILD_DIRECTORY, SITES
from harness.metrics import read_metrics

PORTS_PER_NODE = 4


class LogNodes:
    def __init__(self, directory: Path, peer_directory: Path, options: argparse.Namespace) -> None:
        self.directories = {
            "a": peer_directory / "a",
            "b": peer_directory / "b",
            "c": directory / "c",
        }
        self.configuration_path = directory / "keelkv.toml"
        self.executable = options.executable
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.ports = {s: options.base_port + PORTS_PER_NODE * i for i, s in enumerate(SITES)}
        lines = ['cluster.log_level = "warning"', *options.set]
        for site, port in self.ports.items():
            common = ["[[nodes]]", f'site = "{site}"', 'host = "127.0.0.1"']
            lines += [*common, f'name = "log-{site}"', 'role = "log"']
            lines += [f"directory = {json.dumps(str(self.directories[site]))}"]
            lines += [f"peer_port = {port}", f"metrics_port = {port + 2}"]
            lines += [*common, f'name = "data-{site}"', 'role = "data"', f"peer_port = {port + 3}"]
            lines += [f"client_port = {port + 100}", "client_port_count = 1"]
        self.configuration_path.write_text("\n".join(lines) + "\n")

    def start_node(self, site: str) -> None:
        arguments = ["log-node", "--config", str(self.configuration_path), "--name", f"log-{site}"]
        self.processes[site] = subprocess.Popen([self.executable, *arguments])
        while self.processes[site].poll() is None:
            try:
                self.read_metrics(site)
                return
            except OSError:
                time.sleep(0.01)
        raise RuntimeError(f"log-{site} did not start")

    def kill_node(self, site: str) -> None:
        process = self.processes.pop(site)
        process.kill()
        process.wait()

    def read_metrics(self, site: str) -> dict[str, float]:
        metrics = read_metrics(f"127.0.0.1:{self.ports[site] + 2}")
        return {name.removeprefix("keelkv_log_"): value for name, value in metrics.items()}

    def read_cpu_seconds(self, site: str) -> dict[str, float]:
        """Returns the CPU time of the node's threads, by thread name."""
        seconds: dict[str, float] = {}
        for task in Path(f"/proc/{self.processes[site].pid}/task").iterdir():
            name = (task / "comm").read_text().strip().rstrip("-0123456789")
            nanoseconds = int((task / "schedstat").read_text().split()[0])
            seconds[name] = seconds.get(name, 0) + nanoseconds / 1e9
        return seconds

    def make_load_command(self, arguments: list[str]) -> list[str]:
        tool = str(BUILD_DIRECTORY / "log_load")
        return [tool, "--config", str(self.configuration_path), *arguments]


def measure_load(nodes: LogNodes, load_arguments: list[str]) -> dict[str, object]:
    cpu_before = nodes.read_cpu_seconds("a")
    result: dict[str, object] = json.loads(
        subprocess.check_output(nodes.make_load_command(load_arguments))
    )
    cpu = {name: s - cpu_before.get(name, 0) for name, s in nodes.read_cpu_seconds("a").items()}
    metrics = nodes.read_metrics("a")
    sync_count = metrics["sync_seconds_count"]
    return result | {
        "entries": int(metrics["appended_entries_total"]),
        "rejected": int(metrics["rejected_appends_total"]),
        "syncs": int(sync_count),
        "mean_sync_us": round(1e6 * metrics["sync_seconds_sum"] / sync_count),
        "cpu_seconds": {name: round(s, 2) for name, s in cpu.items() if s >= 0.01},
    }


def measure_disk_mib_per_s(path: Path, size_mib: int) -> float:
    """Writes and syncs a new file like `dd bs=1M oflag=direct conv=fdatasync`."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    with open(descriptor, "wb", buffering=0) as file, mmap.mmap(-1, 2**20) as aligned_buffer:
        aligned_buffer.write(os.urandom(2**20))
        start_time = time.monotonic()
        for _ in range(size_mib):
            file.write(aligned_buffer)
        os.fdatasync(descriptor)
        return size_mib / (time.monotonic() - start_time)


def measure_refill(nodes: LogNodes, shard_arguments: list[str]) -> dict[str, object]:
    """Wipes one node, and times its recovery under a light load."""
    load_arguments = [*shard_arguments, "--rate", "100", "--snapshot-mib", "0", "--duration", "600"]
    with subprocess.Popen(nodes.make_load_command(load_arguments)) as load:
        try:
            entry_count = nodes.read_metrics("a")["appended_entries_total"]
            while nodes.read_metrics("a")["appended_entries_total"] < entry_count + 300:
                time.sleep(0.1)
            peer_metrics = [nodes.read_metrics(site) for site in "ab"]
            while any(peer["trim_lsn"] < peer["snapshot_lsn"] for peer in peer_metrics):
                time.sleep(0.1)
                peer_metrics = [nodes.read_metrics(site) for site in "ab"]
            nodes.kill_node("c")
            shutil.rmtree(nodes.directories["c"])
            os.sync()
            nodes.start_node("c")
            start_time = time.monotonic()
            while nodes.read_metrics("c").get("voting") != nodes.read_metrics("a")["voting"]:
                time.sleep(0.02)
            seconds = time.monotonic() - start_time
        finally:
            load.kill()
    metrics = nodes.read_metrics("c")
    mib = (metrics["catch_up_bytes_total"] + metrics["snapshot_written_bytes_total"]) / 2**20
    disk_mib_per_s = measure_disk_mib_per_s(nodes.directories["c"].with_name("disk"), round(mib))
    return {
        "refill_mib": round(mib),
        "refill_mib_per_s": round(mib / seconds),
        "disk_mib_per_s": round(disk_mib_per_s),
        "refill_percent_of_disk": round(100 * mib / seconds / disk_mib_per_s),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", default=str(BUILD_DIRECTORY / "keelkv"))
    parser.add_argument("--base-port", type=int, default=11000)
    parser.add_argument("--set", action="append", default=[], help="a line of TOML")
    parser.add_argument("--refill", action="store_true", help="then wipe a node and time it")
    parser.add_argument(
        "--peer-directory", help="another file system for the two nodes that --refill does not wipe"
    )
    options, load_arguments = parser.parse_known_args()
    with (
        tempfile.TemporaryDirectory(prefix="keelkv-log-bench-") as directory,
        tempfile.TemporaryDirectory(dir=options.peer_directory or directory) as peer_directory,
    ):
        nodes = LogNodes(Path(directory), Path(peer_directory), options)
        try:
            for site in SITES:
                nodes.start_node(site)
            result = measure_load(nodes, load_arguments)
            if options.refill:
                result |= measure_refill(nodes, load_arguments)
        finally:
            for site in list(nodes.processes):
                nodes.kill_node(site)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
