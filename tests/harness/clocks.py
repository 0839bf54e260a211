"""Shifts and stops the clocks of a running node, through tests/clock_shim."""

import ctypes
import mmap
import time
from pathlib import Path

from harness.paths import CLOCK_SHIM

SETTING_BYTES = 8


class Clock:
    """Represents one clock of one node. Its setting survives a restart of the node."""

    def __init__(self, settings: mmap.mmap, index: int, clock_id: int) -> None:
        self._setting = ctypes.c_int64.from_buffer(settings, index * SETTING_BYTES)
        self._clock_id = clock_id

    def read_nanoseconds(self) -> int:
        value_ns, is_stopped = divmod(self._setting.value, 2)
        return value_ns if is_stopped else value_ns + time.clock_gettime_ns(self._clock_id)

    def shift_by(self, seconds: float) -> None:
        """Makes the clock jump, backward if `seconds` is negative."""
        self._setting.value += 2 * round(seconds * 1e9)

    def set_offset(self, seconds: float) -> None:
        """Makes the clock run `seconds` ahead of the real time."""
        self._setting.value = 2 * round(seconds * 1e9)

    def stop(self) -> None:
        self._setting.value = 2 * self.read_nanoseconds() + 1

    def resume(self) -> None:
        """Lets a stopped clock run on from its reading, so that it stays behind."""
        self._setting.value = 2 * (self.read_nanoseconds() - time.clock_gettime_ns(self._clock_id))

    def reset(self) -> None:
        """Makes the clock jump to the real time, and run."""
        self._setting.value = 0


class NodeClocks:
    """Represents the `wall` clock and the `elapsed` time clock of the node that maps the file
    `path`.
    """

    def __init__(self, path: Path) -> None:
        with path.open("r+b") as file:
            settings = mmap.mmap(file.fileno(), 2 * SETTING_BYTES)
        self.wall = Clock(settings, 0, time.CLOCK_REALTIME)
        self.elapsed = Clock(settings, 1, time.CLOCK_BOOTTIME)
        self._boot_id_path = path.with_suffix(".boot_id")

    def replace_boot_id(self, boot_id: str) -> None:
        """Hides the kernel's boot ID from the node's next process, as LXC does."""
        self._boot_id_path.write_text(boot_id + "\n")


def create_shim_environment(clock_directory: Path) -> dict[str, str]:
    """Returns the environment in which each node maps its file in `clock_directory`."""
    clock_directory.mkdir(parents=True, exist_ok=True)
    return {
        "LD_PRELOAD": str(CLOCK_SHIM.resolve(strict=True)),
        "KEELKV_CLOCK_DIRECTORY": str(clock_directory),
    }
