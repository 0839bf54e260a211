"""Runs `keelkv bench` and returns its JSON report."""

import json
import signal
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.paths import KEELKV
from harness.waiting import wait_until

BENCH_TIMEOUT_S = 600


class BenchProcess:
    """Runs `keelkv bench` in the background. An option `write_fraction=1` is --write-fraction 1.

    `command_prefix` wraps the command, for example in taskset.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        command_prefix: Sequence[str] = (),
        executable: Path = KEELKV,
        **options: object,
    ) -> None:
        command = [*command_prefix, str(executable), "bench", "--json", "--address", *addresses]
        for name, value in options.items():
            flag = "--" + name.replace("_", "-")
            values = value if isinstance(value, list) else [value]
            command += [flag] if value is True else [flag, *map(str, values)]
        self._progress = tempfile.NamedTemporaryFile("a")
        self._process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=self._progress
        )

    def read_progress(self) -> str:
        with open(self._progress.name) as progress:
            return progress.read()

    def wait_until_measuring(self, timeout_s: float = BENCH_TIMEOUT_S) -> None:
        """Returns once the data is loaded and the first report interval has passed."""

        def is_measuring() -> bool:
            has_exited = self._process.poll() is not None
            progress = self.read_progress()
            has_measured = any(line.startswith("run ") for line in progress.splitlines())
            if has_exited and not has_measured:
                raise RuntimeError(f"keelkv bench exited before measuring:\n{progress[-2000:]}")
            return has_measured

        wait_until(is_measuring, "keelkv bench measures", timeout_s)

    def wait_for_report(self, check: bool = True, timeout_s: float = BENCH_TIMEOUT_S) -> Any:
        """With `check`, a wrong answer or a failed audit raises RuntimeError."""
        output, _ = self._process.communicate(timeout=timeout_s)
        if not output or (check and self._process.returncode != 0):
            raise RuntimeError(
                f"keelkv bench exited with {self._process.returncode}:\n"
                + self.read_progress()[-3000:]
            )
        return json.loads(output)

    def end_measurement(self) -> None:
        """Makes the generator stop at the end of its report interval, and await its replies."""
        self._process.send_signal(signal.SIGINT)

    def finish(self, check: bool = True) -> Any:
        """Ends the measurement, and returns the report after the audit."""
        self.end_measurement()
        return self.wait_for_report(check)

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        self._progress.close()

    def __enter__(self) -> "BenchProcess":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


def run_bench(addresses: Sequence[str], check: bool = True, **options: Any) -> Any:
    with BenchProcess(addresses, **options) as process:
        return process.wait_for_report(check)
