"""Checks the models in spec/ exhaustively with Spin, and that each deliberate bug violates one."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL_PATH = Path(__file__).resolve().parents[2] / "spec" / "log_protocol.pml"
LEASE_MODEL_PATH = MODEL_PATH.with_name("leases.pml")
MOVE_MODEL_PATH = MODEL_PATH.with_name("member_moves.pml")
REVERT_MODEL_PATH = MODEL_PATH.with_name("reverted_members.pml")
TWO_EPOCHS = "EPOCHS=2 MAX_LENGTH=3 WRITING_EPOCHS=2 LEASES RECONFIGURATIONS"
ONE_LOSS = "REBOOTS=0 DATA_LOSSES=1 FAULTY_MEMBER=1"
EARLY_VOTE = (
    f"EPOCHS=3 ORDERED_EPOCHS=1 MAX_LENGTH=3 WRITING_EPOCHS=1 {ONE_LOSS} SEPARATE_LEADS"
    " RECONFIGURATIONS RECONFIGURED_EPOCH=1 RECONFIGURING_EPOCH=2"
)
EXCLUSION = f"MAX_LENGTH=2 {ONE_LOSS} EXCLUDABLE_MEMBERS=1"
EXCLUSION_WITH_LEASES = f"{EXCLUSION} EPOCHS=2 ORDERED_EPOCHS=1 WRITING_EPOCHS=1 LEASES"
EXCLUSION_WITH_BYPASS = f"{EXCLUSION} EPOCHS=3 ORDERED_EPOCHS=2 WRITING_EPOCHS=0"
STALE_EXCLUSION = f"{EXCLUSION} EPOCHS=4 ORDERED_EPOCHS=3 WRITING_EPOCHS=0 STALE_EXCLUSIONS"
OFFER_WITH_REBOOT = f"{EARLY_VOTE} OFFERING_EPOCH=1"
OFFER_WITH_READS = f"{TWO_EPOCHS} REBOOTS=0 DATA_LOSSES=0 OFFERING_EPOCH=1"
OFFER_WITH_EXCLUSION = (
    f"EPOCHS=2 ORDERED_EPOCHS=1 MAX_LENGTH=3 WRITING_EPOCHS=1 {ONE_LOSS} EXCLUDABLE_MEMBERS=2"
    " LEASES OFFERING_EPOCH=1"
)
FOUR_EPOCHS = "EPOCHS=4 ORDERED_EPOCHS=3 MAX_LENGTH=3 WRITING_EPOCHS=1 REBOOTS=0 DATA_LOSSES=0"
OVERLAPPING_ELECTIONS = "EPOCHS=3 ORDERED_EPOCHS=1 MAX_LENGTH=3 WRITING_EPOCHS=0"
ONE_REVERT = "RECORDS=1 TICKS=1 FAULTS=3"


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
        "EPOCHS=3 MAX_LENGTH=3 WRITING_EPOCHS=1 LEASES RECONFIGURATIONS REBOOTS=0 DATA_LOSSES=0",
        "EPOCHS=3 MAX_LENGTH=3 WRITING_EPOCHS=0 REBOOTS=0 DATA_LOSSES=1",
        OFFER_WITH_REBOOT,
        EXCLUSION_WITH_LEASES,
        EXCLUSION_WITH_BYPASS,
        OFFER_WITH_READS,
        *(
            pytest.param(definitions, marks=pytest.mark.soak)
            for definitions in (
                f"{TWO_EPOCHS} REBOOTS=1 DATA_LOSSES=1",
                "EPOCHS=2 MAX_LENGTH=3 WRITING_EPOCHS=1 REBOOTS=3 DATA_LOSSES=2",
                "EPOCHS=3 MAX_LENGTH=3 WRITING_EPOCHS=0 REBOOTS=1 DATA_LOSSES=2",
                "EPOCHS=4 MAX_LENGTH=4 WRITING_EPOCHS=0 REBOOTS=0 DATA_LOSSES=0",
                STALE_EXCLUSION,
                OFFER_WITH_EXCLUSION,
                f"{FOUR_EPOCHS} OFFERING_EPOCH=1",
                f"{FOUR_EPOCHS} OFFERING_EPOCH=3",
                f"{OVERLAPPING_ELECTIONS} {ONE_LOSS} EXCLUDABLE_MEMBERS=1 TIE_BREAKER_RESTARTS",
                f"{OVERLAPPING_ELECTIONS} {ONE_LOSS} EXCLUDABLE_MEMBERS=2 SECOND_TIE_BREAKER=0",
                f"{OVERLAPPING_ELECTIONS} REBOOTS=0 DATA_LOSSES=1 EXCLUDABLE_MEMBERS=1"
                " SECOND_TIE_BREAKER=2",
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
        f"BUG_VOTE_WITHOUT_ACKNOWLEDGED_RECORDS {EARLY_VOTE}",
        f"BUG_COUNT_EXCLUDED_ACKNOWLEDGEMENT {EXCLUSION_WITH_LEASES}",
        f"BUG_COUNT_EXCLUDED_GRANT {EXCLUSION_WITH_LEASES}",
        f"BUG_TRUST_UNCOMMITTED_EXCLUSION {EXCLUSION_WITH_BYPASS}",
        f"BUG_KEEP_EXCLUSION_AFTER_PROMISE {EXCLUSION_WITH_BYPASS}",
        f"BUG_BYPASS_WITHOUT_TIE_BREAKER {EXCLUSION_WITH_BYPASS}",
        f"BUG_FORGET_BYPASS {EXCLUSION_WITH_BYPASS}",
        f"BUG_OFFER_UNSYNCED_RECORD {OFFER_WITH_READS}",
        f"BUG_TREAT_OFFER_AS_COMMIT {OFFER_WITH_READS}",
        f"BUG_READ_BEFORE_OFFERED_RECORD {OFFER_WITH_READS}",
        f"BUG_RELEASE_ON_STORED_POSITION {FOUR_EPOCHS} OFFERING_EPOCH=1",
        f"BUG_OFFER_BEFORE_EPOCH_COMMIT {FOUR_EPOCHS} OFFERING_EPOCH=3",
        pytest.param(
            f"BUG_VOTE_WITHOUT_OFFERED_RECORDS {OFFER_WITH_REBOOT}", marks=pytest.mark.soak
        ),
        pytest.param(
            f"BUG_OFFER_WITH_EXCLUDED_MEMBER {OFFER_WITH_EXCLUSION}", marks=pytest.mark.soak
        ),
        pytest.param(
            f"BUG_TRUST_RESTARTED_TIE_BREAKER {EXCLUSION_WITH_BYPASS} TIE_BREAKER_RESTARTS",
            marks=pytest.mark.soak,
        ),
        pytest.param(f"BUG_KEEP_EXCLUSION_AFTER_REBOOT {STALE_EXCLUSION}", marks=pytest.mark.soak),
    ],
)
def test_deliberate_recovery_bug_violates_an_assertion(definitions, tmp_path):
    report = run_spin(definitions, tmp_path)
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


@pytest.mark.parametrize(
    "definitions",
    [
        "EPOCHS=3 MOVES=1 ROLLBACKS=0",
        "EPOCHS=2 MOVES=2 ROLLBACKS=1",
        pytest.param("EPOCHS=3 MOVES=2 ROLLBACKS=1", marks=pytest.mark.soak),
    ],
)
def test_member_move_keeps_commits_and_quorums(definitions, tmp_path):
    assert_search_found_no_error(run_spin(definitions, tmp_path, MOVE_MODEL_PATH))


@pytest.mark.parametrize("bug", sorted(set(re.findall(r"BUG_\w+", MOVE_MODEL_PATH.read_text()))))
def test_deliberate_move_bug_violates_an_assertion(bug, tmp_path):
    move_count = 1 if bug == "BUG_MOVE_WITHOUT_PREDECESSOR" else 2
    definitions = f"EPOCHS=2 MOVES={move_count} ROLLBACKS=0 {bug}"
    assert "pan:1: assertion violated" in run_spin(definitions, tmp_path, MOVE_MODEL_PATH)


@pytest.mark.parametrize(
    "definitions",
    [
        f"{ONE_REVERT} COPIES=2",
        f"{ONE_REVERT} COPIES=2 SHARED_MACHINE",
        pytest.param("COPIES=1 RECORDS=2 TICKS=2 FAULTS=4", marks=pytest.mark.soak),
    ],
)
def test_covered_revert_loses_no_commit(definitions, tmp_path):
    assert_search_found_no_error(run_spin(definitions, tmp_path, REVERT_MODEL_PATH))


@pytest.mark.parametrize(
    "bug",
    [*sorted(set(re.findall(r"BUG_\w+", REVERT_MODEL_PATH.read_text()))), "COVER_EVERY_REVERT"],
)
def test_deliberate_revert_bug_loses_a_commit(bug, tmp_path):
    layout = "COPIES=2" if bug == "BUG_IGNORE_COMMIT_EVIDENCE" else "COPIES=1"
    report = run_spin(f"{ONE_REVERT} {layout} {bug}", tmp_path, REVERT_MODEL_PATH)
    assert "pan:1: assertion violated" in report, report
