"""Checks the models of local reads exhaustively, and that each deliberate bug violates one."""

import re

import pytest

from model.test_model import MODEL_PATH, assert_search_found_no_error, run_spin

LOCAL_READ_MODEL_PATH = MODEL_PATH.with_name("local_reads.pml")
ANNOUNCEMENT_MODEL_PATH = MODEL_PATH.with_name("announcements.pml")
ELECTION = "TICKS=1 RECORDS=1 REQUESTS=1 DEADLINE_TICKS=0 OFFERS ELECTIONS"
RENEWAL = "TICKS=1 RECORDS=1 REQUESTS=2 DEADLINE_TICKS=0"
OTHER_RECORDS = "TICKS=1 RECORDS=2 REQUESTS=1 DEADLINE_TICKS=0 OTHER_RECORDS"
DEADLINE = "TICKS=1 RECORDS=1 REQUESTS=1 DEADLINE_TICKS=2"
LARGE_SEARCHES = [
    "TICKS=2 RECORDS=1 REQUESTS=1 DEADLINE_TICKS=0 OFFERS ELECTIONS",
    f"{OTHER_RECORDS} OFFERS",
    f"{RENEWAL} OFFERS",
]


def list_bugs(model_path):
    return sorted(set(re.findall(r"BUG_\w+", model_path.read_text())))


@pytest.mark.parametrize(
    "definitions",
    [
        ELECTION,
        RENEWAL,
        OTHER_RECORDS,
        DEADLINE,
        *(pytest.param(definitions, marks=pytest.mark.soak) for definitions in LARGE_SEARCHES),
    ],
)
def test_local_read_is_not_stale(definitions, tmp_path):
    assert_search_found_no_error(run_spin(definitions, tmp_path, LOCAL_READ_MODEL_PATH))


@pytest.mark.parametrize("bug", list_bugs(LOCAL_READ_MODEL_PATH))
def test_deliberate_bug_violates_an_assertion(bug, tmp_path):
    definitions = OTHER_RECORDS if re.search("OMIT_MARK|LOCKED|FROZEN", bug) else ELECTION
    if "DEADLINE" in bug:
        definitions = DEADLINE
    report = run_spin(f"{definitions} {bug}", tmp_path, LOCAL_READ_MODEL_PATH)
    assert "pan:1: assertion violated" in report, report


def test_announced_write_is_not_missed(tmp_path):
    assert_search_found_no_error(run_spin("RECORDS=4", tmp_path, ANNOUNCEMENT_MODEL_PATH))


@pytest.mark.parametrize("bug", list_bugs(ANNOUNCEMENT_MODEL_PATH))
def test_deliberate_bug_of_announcements_violates_an_assertion(bug, tmp_path):
    report = run_spin(f"RECORDS=2 {bug}", tmp_path, ANNOUNCEMENT_MODEL_PATH)
    assert "pan:1: assertion violated" in report, report
