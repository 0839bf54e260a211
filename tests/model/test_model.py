"""Checks spec/log.pml exhaustively with Spin, and that each deliberate bug violates it."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_PATH = Path(__file__).resolve().parents[2] / "spec" / "log.pml"


def run_spin(definitions, directory):
    """Returns the verifier's report."""
    options = [f"-D{definition}" for definition in definitions.split()]
    for command in (
        ["spin", "-a", *options, MODEL_PATH],
        ["cc", "-O2", "-w", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "-o", "pan", "pan.c"],
    ):
        subprocess.run(command, cwd=directory, check=True)
    return subprocess.run(
        ["./pan", "-n", "-w26"], cwd=directory, capture_output=True, text=True
    ).stdout


@pytest.mark.parametrize(
    "definitions",
    [
        "LEASES DISK_LOSS",
        "LEASES POWER_LOSS",
        "PROPOSER_COUNT=3",
        pytest.param("PROPOSER_COUNT=3 DISK_LOSS", marks=pytest.mark.soak),
        pytest.param("PROPOSER_COUNT=3 POWER_LOSS MAX_LOG_SIZE=3", marks=pytest.mark.soak),
    ],
)
def test_protocol_violates_no_assertion(definitions, tmp_path):
    report = run_spin(definitions, tmp_path)
    assert "errors: 0" in report, report
    assert not re.search("Search not completed|depth too small|out of memory", report), report


@pytest.mark.parametrize(
    "definitions",
    [
        "BUG_COMMIT_ON_ONE_SITE",
        "BUG_ACKNOWLEDGE_BEFORE_SYNC POWER_LOSS",
        "BUG_SKIP_LEASE_CHECK LEASES",
        "BUG_SERVE_BEFORE_EPOCH_COMMIT LEASES",
        "BUG_TRUST_RESTARTED_DISK DISK_LOSS",
        "BUG_COUNT_SUPERSEDED_INCARNATION DISK_LOSS",
    ],
)
def test_deliberate_bug_violates_an_assertion(definitions, tmp_path):
    assert "assertion violated" in run_spin(definitions, tmp_path)
