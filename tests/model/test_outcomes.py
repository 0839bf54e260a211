"""Checks spec/outcomes.pml exhaustively, and that each of its deliberate bugs violates it."""

import re

import pytest

from model.test_model import MODEL_PATH, assert_search_found_no_error, run_spin

OUTCOME_MODEL_PATH = MODEL_PATH.with_name("outcomes.pml")
DEFAULT_COUNTS = dict(
    requests=2, clients=1, generations=2, attempts=1, moves=0, failovers=0, expiries=0, timeouts=0
)


def format_definitions(*switches, **counts):
    pairs = [f"{name.upper()}={count}" for name, count in (DEFAULT_COUNTS | counts).items()]
    return " ".join([*pairs, *switches])


TWO_CLIENTS = format_definitions(clients=2, failovers=1)
PIPELINED_MOVE = format_definitions(generations=1, attempts=2, moves=1, failovers=1)
PIPELINED_EXPIRY = format_definitions(generations=1, attempts=2, moves=1, expiries=1)
TWO_MOVES = format_definitions(requests=1, generations=1, attempts=3, moves=2, timeouts=1)
EXPIRY = format_definitions(requests=1, moves=1, expiries=1)
REFUSALS = format_definitions("TOTAL_ORDER", "DENIALS", "LARGE_REPLIES", timeouts=1)
TOTAL_ORDER_MOVES = format_definitions("TOTAL_ORDER", moves=2)
TOTAL_ORDER_THREE_MOVES = format_definitions("TOTAL_ORDER", requests=1, moves=3)
FOUR_PATHS = format_definitions(requests=1, attempts=2, timeouts=1)
WIDE_REQUESTS = format_definitions("WIDE_REQUESTS", failovers=1)
FULL_TABLE = format_definitions("FULL_TABLE", failovers=1)
DEFINITIONS_BY_BUG = {
    "BUG_ACKNOWLEDGE_ALL_WHEN_LINK_ENDS": FULL_TABLE,
    "BUG_EXPIRE_ORIGIN_OF_FULL_TABLE": FULL_TABLE,
    "BUG_OMIT_RECEIPT_IN_FULL_TABLE": FULL_TABLE,
    "BUG_ACCEPT_OLDER_PATH": TWO_CLIENTS,
    "BUG_ACKNOWLEDGE_PENDING_REQUEST": TWO_CLIENTS,
    "BUG_CARRY_NO_REPLY": TWO_CLIENTS,
    "BUG_KEEP_STREAM_ACROSS_TERMS": TWO_CLIENTS,
    "BUG_ORDER_ACROSS_CLIENTS": TWO_CLIENTS,
    "BUG_SKIP_FENCE_COMMIT": TWO_CLIENTS,
    "BUG_CONTINUE_AFTER_REDIRECT": PIPELINED_MOVE,
    "BUG_RESEND_ABOVE_HIGHEST_STAMP": PIPELINED_EXPIRY,
    "BUG_MOVE_WITHOUT_FENCE": TWO_MOVES,
    "BUG_MOVE_WITHOUT_RECEIPTS": TWO_MOVES,
    "BUG_SEND_ON_LOWER_PATH": TWO_MOVES,
    "BUG_TIME_OUT_WITHOUT_ABANDONING": TWO_MOVES,
    "BUG_EXPIRE_WITHOUT_HORIZON": EXPIRY,
    "BUG_FORGET_FLOOR": EXPIRY,
    "BUG_MOVE_WITHOUT_HORIZON": EXPIRY,
    "BUG_REFUSE_EXPIRED_RESEND": EXPIRY,
    "BUG_EXECUTE_BEFORE_LOGGED_REQUEST": REFUSALS,
    "BUG_REFUSE_RESEND_IN_ENDPOINT": REFUSALS,
    "BUG_SEND_BEHIND_UNSTORED_REPLY": REFUSALS,
    "BUG_CARRY_REPLY_OF_MOVED_SLOT": TOTAL_ORDER_MOVES,
    "BUG_KEEP_RECEIPT_WITHOUT_REPLY": TOTAL_ORDER_THREE_MOVES,
    "BUG_ACKNOWLEDGE_WITHOUT_FENCE": FOUR_PATHS,
    "BUG_TIME_OUT_IN_SAME_GENERATION": FOUR_PATHS,
    "BUG_CARRY_ONLY_OWN_SLOT": WIDE_REQUESTS,
    "BUG_MARK_ONLY_WIDE_REQUEST": WIDE_REQUESTS,
}
LARGE_SEARCHES = [
    format_definitions(moves=1, timeouts=1),
    format_definitions("TOTAL_ORDER", "DENIALS", moves=1, expiries=1),
    format_definitions("TOTAL_ORDER", "DENIALS", "LARGE_REPLIES", requests=3, failovers=1),
    format_definitions(requests=3, clients=2, failovers=1),
    format_definitions("WIDE_REQUESTS", requests=3, failovers=1),
    format_definitions(requests=1, attempts=2, moves=1, expiries=1, timeouts=1),
    format_definitions(requests=1, generations=1, attempts=3, moves=2, expiries=1, timeouts=1),
    format_definitions(generations=1, attempts=3, moves=1, timeouts=1),
]


@pytest.mark.parametrize(
    "definitions",
    [
        *sorted(set(DEFINITIONS_BY_BUG.values())),
        *(pytest.param(definitions, marks=pytest.mark.soak) for definitions in LARGE_SEARCHES),
    ],
)
def test_requests_apply_at_most_once_and_in_order(definitions, tmp_path):
    assert_search_found_no_error(run_spin(definitions, tmp_path, OUTCOME_MODEL_PATH))


@pytest.mark.parametrize("bug", sorted(set(re.findall(r"BUG_\w+", OUTCOME_MODEL_PATH.read_text()))))
def test_deliberate_bug_violates_an_assertion(bug, tmp_path):
    report = run_spin(f"{DEFINITIONS_BY_BUG[bug]} {bug}", tmp_path, OUTCOME_MODEL_PATH)
    assert "pan:1: assertion violated" in report, report
