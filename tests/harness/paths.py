"""Locations of the executables under test."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("KEELKV_BUILD_DIRECTORY", REPOSITORY_ROOT / "build"))
KEELKV = BUILD_DIRECTORY / "keelkv"
# Honors the environment variables KEELKV_CRASH_AT and KEELKV_ENABLE.
KEELKV_INSTRUMENTED = BUILD_DIRECTORY / "keelkv_instrumented"
CLOCK_SHIM = REPOSITORY_ROOT / "build" / "libclock_shim.so"
RELEASED_KEELKV = {
    version: REPOSITORY_ROOT / "build" / "previous-release" / version / "keelkv"
    for version in ("0.4.0", "0.5.0")
}
TOOLS_DIRECTORY = REPOSITORY_ROOT / "build" / "tools"


def find_tool(name: str) -> Path:
    """Returns the executable `name` from scripts/install-test-packages, or else from PATH."""
    directories = [TOOLS_DIRECTORY / "bin", REPOSITORY_ROOT / "build" / "exporter" / "usr" / "bin"]
    search_path = os.pathsep.join([*map(str, directories), os.environ.get("PATH", "")])
    path = shutil.which(name, path=search_path)
    if path is None:
        raise FileNotFoundError(f"{name} is not installed; run scripts/install-test-packages")
    return Path(path)


def find_memory_directory() -> str | None:
    """Returns a tmpfs with O_DIRECT and space for a cluster. No disk I/O delays its syncs."""
    with contextlib.suppress(OSError), tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        os.close(os.open(file.name, os.O_RDWR | os.O_DIRECT))
        if shutil.disk_usage("/dev/shm").free > 4 << 30:
            return "/dev/shm"
    return None
