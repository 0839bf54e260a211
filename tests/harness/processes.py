"""Runs executables and reads process statistics."""

import os
import subprocess
from collections.abc import Mapping
from pathlib import Path

from harness.paths import KEELKV

COMMAND_TIMEOUT_S = 180


def run_keelkv(
    *arguments: object,
    executable: Path = KEELKV,
    environment: Mapping[str, str] | None = None,
    check: bool = True,
    timeout_s: float = COMMAND_TIMEOUT_S,
) -> "subprocess.CompletedProcess[str]":
    """Runs `keelkv ARGUMENTS`. With `check`, a failure raises RuntimeError with the output."""
    command = [str(executable), *map(str, arguments)]
    result = subprocess.run(
        command,
        env={**os.environ, **(environment or {})},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout_s,
        check=False,
    )
    if check and result.returncode != 0:
        raise RuntimeError(
            f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
        )
    return result


def read_stat_fields(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat, starting with field 3, the state."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def is_process_running(pid: int) -> bool:
    try:
        fields = read_stat_fields(pid)
        # The main thread becomes a zombie while other threads still hold the files and sockets.
        state, thread_count = fields[0], int(fields[17])
        return state != "Z" or thread_count > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def read_cpu_seconds(pid: int) -> float:
    """Returns the user and system time of all threads of `pid`."""
    user_ticks, system_ticks = read_stat_fields(pid)[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def read_resident_bytes(pid: int) -> int:
    return int(read_stat_fields(pid)[21]) * os.sysconf("SC_PAGE_SIZE")
