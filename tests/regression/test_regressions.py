"""Runs each regression script in its own network and PID namespace.

A script ends with `run_main(main)`. If it assigns KNOWN_ISSUE, its bug is open, and it is an
expected failure, which is strict unless it also assigns IS_RACE_DEPENDENT. A failed setup is never
expected. A script that assigns IS_SOAK runs only in `make soak`. With KEELKV_CONTROL_RUN=1, the
scripts leave their triggers out.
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
# These scripts take 35 to 150 s, and would end a run late in alphabetical order.
SLOW_SCRIPTS = [
    "topology/dbsize_counts_moved_keys_twice.py",
    "log/frozen_snapshot_upload_blocks_trimming.py",
    "log/slow_log_disk_stalls_snapshots_until_oom.py",
    "topology/added_node_brings_earlier_clusters_data.py",
    "topology/stuck_removal_is_not_reported.py",
    "topology/stale_map_refuses_moved_slots.py",
]
# pytest-xdist sends consecutive tests to one worker, so the slow scripts are this far apart.
SLOW_SCRIPT_STRIDE = 12


class BrokenPromiseError(AssertionError):
    pass


def list_paths_in_start_order():
    paths = sorted(
        path for path in DIRECTORY.glob("*/*.py") if "run_main(main)" in path.read_text()
    )
    for index, name in enumerate(SLOW_SCRIPTS):
        paths.remove(DIRECTORY / name)
        paths.insert(index * SLOW_SCRIPT_STRIDE, DIRECTORY / name)
    return paths


def list_scripts():
    for path in list_paths_in_start_order():
        source = path.read_text()
        marks = [pytest.mark.soak] if "\nIS_SOAK = True" in source else []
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
