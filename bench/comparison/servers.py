"""Starts the servers under comparison, on other cores than the load generator's."""

import math
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness import Connection, LocalCluster, PortRange, ValkeyCluster, find_tool, wait_until
from harness.certificates import CertificateAuthority
from harness.paths import REPOSITORY_ROOT
from harness.resp import is_listening


def list_usable_cores() -> list[int]:
    """Leaves out a core that takes nearly all disk interrupts, because a thread there lags."""
    cores = sorted(os.sched_getaffinity(0))
    header, *lines = Path("/proc/interrupts").read_text().splitlines()
    rows = [line.split()[1:] for line in lines if re.search(r"-req\.|nvme|ahci", line)]
    counts = {
        int(name.removeprefix("CPU")): sum(int(row[index]) for row in rows)
        for index, name in enumerate(header.split())
    }
    limit = 0.9 * sum(counts.values())
    return [core for core in cores if counts[core] <= limit or len(cores) < 8]


ALL_CORES = list_usable_cores()
GENERATOR_CORES = ALL_CORES[-math.ceil(len(ALL_CORES) / 4) :]
SERVER_CORES = ALL_CORES[: -len(GENERATOR_CORES)] or ALL_CORES
# KEELKV_BUILD_DIRECTORY may name an older build, which lacks the measuring tools.
TOOL_DIRECTORY = REPOSITORY_ROOT / "build"
NO_AUTOMATIC_SNAPSHOTS = {"snapshots.min_log_size": "1024GiB"}


def make_taskset_prefix(cores: Sequence[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


@dataclass
class Server:
    addresses: list[str]
    # Every process that stores or replicates data, the primary of shard 0 first. The relays are
    # left out, because they stand in for the network.
    pids: list[int]
    directory: Path
    # A LocalCluster or a ValkeyCluster.
    cluster: Any = None
    bench_options: dict[str, object] = field(default_factory=dict)


@contextmanager
def create_server_directory() -> Iterator[Path]:
    """Also restricts the processes that are started meanwhile to SERVER_CORES."""
    directory = Path(tempfile.mkdtemp(prefix="keelkv-compare-"))
    os.sched_setaffinity(0, SERVER_CORES)
    try:
        yield directory
    finally:
        shutil.rmtree(directory)


@contextmanager
def run_process(*command: object) -> Iterator[int]:
    """Yields the pid, and kills the process afterwards."""
    with subprocess.Popen([str(part) for part in command], stdout=subprocess.DEVNULL) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def wait_for_port(port: int) -> str:
    address = f"127.0.0.1:{port}"
    wait_until(lambda: is_listening(address), f"{address} listens")
    return address


def make_tls_settings(authority: CertificateAuthority) -> dict[str, Path]:
    """Returns the settings that enable TLS for clients and between nodes."""
    certificate_file, key_file = authority.issue_certificate("node")
    settings = {"security.peer_tls.ca_file": authority.certificate_file}
    for section in ("security.client_tls", "security.peer_tls"):
        settings[f"{section}.certificate_file"] = certificate_file
        settings[f"{section}.key_file"] = key_file
    return settings


@contextmanager
def start_keelkv(
    shard_count: int = 1, worker_count: int | None = 1, uses_tls: bool = False, **options: Any
) -> Iterator[Server]:
    """Runs three sites, 1 ms apart in each direction, with real fsync."""
    with create_server_directory() as directory:
        bench_options: dict[str, object] = {}
        if uses_tls:
            authority = CertificateAuthority(directory / "certificates")
            options["settings"] = options.get("settings", {}) | make_tls_settings(authority)
            bench_options = {"tls_ca_file": authority.certificate_file}
        with LocalCluster(directory / "cluster", shard_count, worker_count, **options) as cluster:
            primary = cluster.wait_for_primary()["node"]
            nodes = [node for node in cluster.get_status()["nodes"] if node["role"] != "relay"]
            pids = [
                node["pid"]
                for node in sorted(nodes, key=lambda node: bool(node["name"] != primary))
            ]
            yield Server(cluster.seed_addresses, pids, directory, cluster, bench_options)


@contextmanager
def start_valkey(
    shard_count: int = 1, replica_count: int = 0, server_arguments: Sequence[object] = ()
) -> Iterator[Server]:
    """Runs Valkey in cluster mode, with durability off."""
    with create_server_directory() as directory:
        with ValkeyCluster(directory, shard_count, replica_count, server_arguments) as cluster:
            pids = [process.pid for process in cluster.processes]
            yield Server(cluster.addresses, pids, directory, cluster)


def make_valkey_command(directory: Path, port: int, *arguments: object) -> list[object]:
    return [
        *(find_tool("valkey-server"), "--bind", "127.0.0.1", "--port", port, "--dir", directory),
        *("--save", "", "--dbfilename", f"{port}.rdb", "--appenddirname", f"{port}.aof"),
        *arguments,
    ]


@contextmanager
def start_durable_valkey(io_thread_count: int) -> Iterator[Server]:
    """Runs Valkey with `appendfsync always`, two replicas 1 ms away, and WAITAOF 1 1 0 after each
    write.
    """
    durability = ("--appendonly", "yes", "--appendfsync", "always", "--repl-diskless-sync-delay", 0)
    with create_server_directory() as directory, PortRange() as ports, ExitStack() as processes:
        port, proxy_port = ports.base_port, ports.base_port + 3
        proxy = [TOOL_DIRECTORY / "delay_proxy", "--port", proxy_port, "--destination-port", port]
        processes.enter_context(run_process(*proxy))
        pids = []
        for index in range(3):
            role = ("--replicaof", "127.0.0.1", proxy_port) if index > 0 else ()
            threads = ("--io-threads", io_thread_count if index == 0 else 1)
            command = make_valkey_command(directory, port + index, *durability, *role, *threads)
            pids.append(processes.enter_context(run_process(*command)))
            wait_for_port(port + index)
        with Connection(wait_for_port(port)) as connection:
            connection.execute("SET", "ready", 1)
            wait_until(lambda: connection.execute("WAITAOF", 1, 2, 100) == [1, 2], "replicas sync")
        yield Server([connection.address], pids, directory, bench_options={"wait_aof": True})


@contextmanager
def start_echo_server() -> Iterator[Server]:
    with create_server_directory() as directory, PortRange() as ports:
        with run_process(TOOL_DIRECTORY / "echo_server", "--port", ports.base_port) as pid:
            yield Server([wait_for_port(ports.base_port)], [pid], directory)
