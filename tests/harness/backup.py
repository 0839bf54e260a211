"""Runs `keelkv backup` and `keelkv restore`. An `archive` is the list of options that select it."""

import os
import subprocess
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.metrics import read_metrics
from harness.paths import KEELKV
from harness.ports import PortRange
from harness.processes import run_keelkv
from harness.resp import is_listening
from harness.s3_server import S3_CREDENTIALS
from harness.waiting import wait_until

Archive = Sequence[object]


@dataclass
class RunningBackup:
    process: "subprocess.Popen[bytes]"
    metrics_address: str

    def read_metric(self, name: str) -> float:
        return read_metrics(self.metrics_address)[f"keelkv_backup_{name}"]


def format_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, timezone.utc).isoformat(timespec="milliseconds")


def run_tool(*arguments: object, check: bool = True) -> "subprocess.CompletedProcess[str]":
    return run_keelkv(*arguments, environment=S3_CREDENTIALS, check=check)


def make_backup_arguments(cluster: LocalCluster, archive: Archive) -> list[object]:
    return ["backup", "run", "--config", cluster.directory / "keelkv.toml", *archive]


def run_backup_once(cluster: LocalCluster, archive: Archive) -> None:
    run_tool(*make_backup_arguments(cluster, archive), "--once")


@contextmanager
def run_backup(
    cluster: LocalCluster,
    archive: Archive,
    *options: str,
    environment: Mapping[str, str] = S3_CREDENTIALS,
    executable: Path = KEELKV,
) -> Iterator[RunningBackup]:
    """Runs a continuous backup."""
    with PortRange() as ports:
        address = f"127.0.0.1:{ports.base_port}"
        arguments = [*make_backup_arguments(cluster, archive), "--metrics-address", address]
        command = [str(part) for part in (executable, *arguments, "--interval", "100ms", *options)]
        with subprocess.Popen(command, env={**os.environ, **environment}) as process:
            try:
                wait_until(lambda: is_listening(address), "the backup listens")
                yield RunningBackup(process, address)
            finally:
                process.terminate()
        assert process.returncode == 0


def read_restorable_range(archive: Archive) -> dict[str, float]:
    """Returns the times that `backup status` prints, in Unix seconds, by their names."""
    lines = run_tool("backup", "status", *archive, check=False).stdout.splitlines()[1:]
    return {name: datetime.fromisoformat(text).timestamp() for name, text in map(str.split, lines)}


def wait_until_archived(archive: Archive) -> None:
    now = time.time()
    wait_until(lambda: read_restorable_range(archive).get("latest", 0) > now, "now is archived")


def restore_archive(
    archive: Archive,
    target: LocalCluster,
    unix_seconds: float | None = None,
    *options: object,
    check: bool = True,
) -> "subprocess.CompletedProcess[str]":
    time_option = ["--time", format_time(unix_seconds)] if unix_seconds else []
    arguments = [*archive, "--address", target.address, *time_option, *options]
    return run_tool("restore", *arguments, check=check)


def count_archived_keys(archive: Archive, unix_seconds: float | None = None, *options: str) -> int:
    time_option = ["--time", format_time(unix_seconds)] if unix_seconds else []
    output = run_tool("restore", *archive, "--check", *time_option, *options).stdout
    return int(output.removeprefix("The archive has ").split()[0])


def write_keys(cluster: LocalCluster, prefix: str, count: int = 20) -> None:
    with cluster.create_client() as client:
        for index in range(count):
            client.execute("SET", f"{prefix}:{index}", index)


def count_keys(cluster: LocalCluster) -> int:
    count = 0
    for shard in cluster.get_status()["shards"]:
        with cluster.connect_to_primary(shard["id"]) as connection:
            count += connection.execute("DBSIZE")
    return count


def delete_parity(directory: Path) -> None:
    """Leaves each object of a directory archive without a second copy."""
    for path in directory.glob("shard-*/parity-*/*"):
        path.unlink(missing_ok=True)
