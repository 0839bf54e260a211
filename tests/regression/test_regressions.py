"""Runs each regression script in its own network and PID namespace.

A script ends with `run_main(main)`. If it assigns KNOWN_ISSUE, its bug is open, and it is an
expected failure, which is strict unless it also assigns IS_RACE_DEPENDENT. A failed setup is never
expected. With KEELKV_CONTROL_RUN=1, the scripts leave their triggers out.
"""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from regression.scenario import BROKEN_PROMISE_STATUS

DIRECTORY = Path(__file__).parent
TIMEOUT_S = 400
# No process or shared memory object of a script outlives its namespaces.
ISOLATION_COMMAND = [
    *("unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"),
    *(() if os.geteuid() == 0 else ("--map-root-user",)),
    *("sh", "-c", 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"', "sh"),
    *("timeout", "--signal=INT", "--kill-after=30", str(TIMEOUT_S)),
]


class BrokenPromiseError(AssertionError):
    pass


def list_scripts():
    for path in sorted(DIRECTORY.glob("*/*.py")):
        source = path.read_text()
        if "run_main(main)" not in source:
            continue
        marks = []
        if known_issue := re.search(r'^KNOWN_ISSUE = "(.*)"', source, re.MULTILINE):
            is_strict = "\nIS_RACE_DEPENDENT = True" not in source
            marks.append(
                pytest.mark.xfail(
                    reason=known_issue[1], raises=BrokenPromiseError, strict=is_strict
                )
            )
        yield pytest.param(f"{path.parent.name}.{path.stem}", marks=marks)


@pytest.mark.parametrize("module_name", list(list_scripts()))
def test_promise_holds(module_name):
    options = ["--control"] if os.environ.get("KEELKV_CONTROL_RUN") else []
    with tempfile.TemporaryDirectory(prefix="keelkv-") as temporary_directory:
        result = subprocess.run(
            [*ISOLATION_COMMAND, sys.executable, "-m", f"regression.{module_name}", *options],
            env=os.environ | {"PYTHONPATH": str(DIRECTORY.parent), "TMPDIR": temporary_directory},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            check=False,
        )
    print(result.stdout)
    if result.returncode == BROKEN_PROMISE_STATUS:
        raise BrokenPromiseError(result.stdout.strip().splitlines()[-1])
    assert result.returncode == 0, "the setup of the script failed"
