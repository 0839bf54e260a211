"""Runs the backup commands on a directory archive."""

import contextlib
import subprocess
from datetime import datetime
from pathlib import Path

from regression.scenario import EXECUTABLE, run_keelkv


def make_backup_arguments(cluster, archive):
    return [
        "backup",
        "run",
        "--config",
        str(Path(cluster.directory) / "keelkv.toml"),
        "--archive",
        str(archive),
    ]


@contextlib.contextmanager
def run_backup(cluster, archive, environment=None):
    process = subprocess.Popen(
        [EXECUTABLE, *make_backup_arguments(cluster, archive), "--interval", "500ms"],
        env=environment,
    )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def get_latest_time(archive, environment=None):
    """Returns the latest restorable time that `backup status` prints, in Unix seconds, or 0."""
    lines = run_keelkv(
        "backup", "status", "--archive", archive, check=False, env=environment
    ).stdout.splitlines()
    times = [line.split()[1] for line in lines if line.startswith("latest")]
    return datetime.fromisoformat(times[0].replace("Z", "+00:00")).timestamp() if times else 0
