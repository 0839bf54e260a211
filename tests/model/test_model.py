"""Checks spec/log_protocol.pml exhaustively with Spin, and that each deliberate bug violates it."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_PATH = Path(__file__).resolve().parents[2] / "spec" / "log_protocol.pml"
TWO_EPOCHS = "EPOCHS=2 MAX_LENGTH=3 WRITING_EPOCHS=2 LEASES RAISES"


def run_spin(definitions, directory):
    """Returns the verifier's report."""
    options = [f"-D{definition}" for definition in definitions.split()]
    for command in (
        ["spin", "-a", *options, MODEL_PATH],
        ["cc", "-O2", "-w", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "-o", "pan", "pan.c"],
    ):
        subprocess.run(command, cwd=directory, check=True)
    return subprocess.run(
        ["./pan", "-n", "-w24"], cwd=directory, capture_output=True, text=True
    ).stdout


@pytest.mark.parametrize(
    "definitions",
    [
        f"{TWO_EPOCHS} REBOOTS=0 DATA_LOSSES=1",
        "EPOCHS=2 MAX_LENGTH=3 WRITING_EPOCHS=1 REBOOTS=3 DATA_LOSSES=0",
        "EPOCHS=3 MAX_LENGTH=3 WRITING_EPOCHS=1 LEASES RAISES REBOOTS=0 DATA_LOSSES=0",
        "EPOCHS=3 MAX_LENGTH=3 WRITING_EPOCHS=0 REBOOTS=0 DATA_LOSSES=1",
        *(
            pytest.param(definitions, marks=pytest.mark.soak)
            for definitions in (
                f"{TWO_EPOCHS} REBOOTS=1 DATA_LOSSES=1",
                "EPOCHS=2 MAX_LENGTH=3 WRITING_EPOCHS=1 REBOOTS=3 DATA_LOSSES=2",
                "EPOCHS=3 MAX_LENGTH=3 WRITING_EPOCHS=0 REBOOTS=1 DATA_LOSSES=2",
                "EPOCHS=4 MAX_LENGTH=4 WRITING_EPOCHS=0 REBOOTS=0 DATA_LOSSES=0",
            )
        ),
    ],
)
def test_protocol_violates_no_assertion(definitions, tmp_path):
    report = run_spin(definitions, tmp_path)
    assert "errors: 0" in report, report
    assert not re.search("Search not completed|depth too small|out of memory", report), report


@pytest.mark.parametrize(
    "bug",
    [
        "BUG_COMMIT_ON_ONE_SITE",
        "BUG_ACKNOWLEDGE_BEFORE_SYNC",
        "BUG_SKIP_DIRTY_CHECK",
        "BUG_SKIP_LEASE_CHECK",
        "BUG_SERVE_BEFORE_EPOCH_COMMIT",
        "BUG_TRUST_REBOOTED_MEMBER",
        "BUG_COUNT_SUPERSEDED_INCARNATION",
    ],
)
def test_deliberate_bug_violates_an_assertion(bug, tmp_path):
    report = run_spin(f"{TWO_EPOCHS} REBOOTS=0 DATA_LOSSES=1 {bug}", tmp_path)
    assert "pan:1: assertion violated" in report, report
