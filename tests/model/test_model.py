"""Checks the models in spec/ exhaustively with Spin, and that each deliberate bug violates one."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_PATH = Path(__file__).resolve().parents[2] / "spec" / "log_protocol.pml"
LEASE_MODEL_PATH = MODEL_PATH.with_name("leases.pml")
TWO_EPOCHS = "EPOCHS=2 MAX_LENGTH=3 WRITING_EPOCHS=2 LEASES RAISES"


def run_spin(definitions, directory, model_path=MODEL_PATH):
    """Returns the verifier's report."""
    options = [f"-D{definition}" for definition in definitions.split()]
    for command in (
        ["spin", "-a", *options, model_path],
        ["cc", "-O2", "-w", "-DSAFETY", "-DNOREDUCE", "-DCOLLAPSE", "-o", "pan", "pan.c"],
    ):
        subprocess.run(command, cwd=directory, check=True)
    return subprocess.run(
        ["./pan", "-n", "-w24"], cwd=directory, capture_output=True, text=True
    ).stdout


def assert_search_found_no_error(report):
    assert "errors: 0" in report, report
    assert not re.search("Search not completed|depth too small|out of memory", report), report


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
    assert_search_found_no_error(run_spin(definitions, tmp_path))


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


@pytest.mark.parametrize(
    "definitions",
    [
        "LEASE_TICKS=1 RENEWALS=2 RESETS=1 RESTARTS=0",
        "LEASE_TICKS=2 RENEWALS=1 RESETS=1 RESTARTS=1",
        pytest.param("LEASE_TICKS=1 RENEWALS=2 RESETS=1 RESTARTS=1", marks=pytest.mark.soak),
    ],
)
def test_no_read_is_stale_with_one_faulty_clock(definitions, tmp_path):
    assert_search_found_no_error(run_spin(definitions, tmp_path, LEASE_MODEL_PATH))


@pytest.mark.parametrize("bug", sorted(set(re.findall(r"BUG_\w+", LEASE_MODEL_PATH.read_text()))))
def test_deliberate_lease_bug_causes_stale_read(bug, tmp_path):
    needs_two_renewals = bug == "BUG_ACCEPT_OLDER_CONFIRMER"
    counts = "RENEWALS=2 RESTARTS=0" if needs_two_renewals else "RENEWALS=1 RESTARTS=1"
    definitions = f"LEASE_TICKS=1 RESETS=1 {counts} {bug}"
    assert "pan:1: assertion violated" in run_spin(definitions, tmp_path, LEASE_MODEL_PATH)
