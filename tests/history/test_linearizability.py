"""The checker accepts valid histories and rejects each kind of broken promise."""

import random

import pytest

from history.linearizability import check_history
from history.operations import (
    Action,
    Operation,
    Outcome,
    compute_next_state,
    load_history,
    save_history,
)
from history.random_histories import damage_history, generate_valid_history


def parse_history(text):
    """Parses `CONNECTION START END ACTION ARGUMENT RESULT; ...`. A dash stands for None."""
    operations = []
    for line in text.split(";"):
        connection_id, start_ns, end_ns, action, argument, result = line.split()
        outcome = Outcome(result) if result.isalpha() else Outcome.OK
        operations.append(
            Operation(
                key="key",
                action=Action(action),
                argument=int(argument) if argument.isdigit() else None,
                connection_id=int(connection_id),
                start_ns=int(start_ns),
                end_ns=int(end_ns),
                outcome=outcome,
                result=int(result) if result.isdigit() else None,
            )
        )
    return operations


VALID_HISTORIES = {
    "concurrent_read_sees_either_value": "1 0 9 write 1 -; 2 1 2 read - -; 3 3 4 read - 1",
    "unknown_write_applies_late": "1 0 1 write 1 unknown; 2 2 3 read - -; 2 4 5 read - 1",
    "unknown_write_never_applies": "1 0 1 write 1 unknown; 2 2 3 read - -",
    "replica_is_stale": "1 0 1 write 1 -; 1 2 3 write 2 -; 2 4 5 replica_read - 1",
    "new_replica_connection_is_older": (
        "1 0 1 write 1 -; 2 2 3 replica_read - 1; 3 4 5 replica_read - -"
    ),
    "unseen_write_replaces_value_and_expires": (
        "1 0 1 write 1 -; 2 2 3 swap 2 unknown; 2 2 3 expire 2 unknown; 1 4 5 read - -"
    ),
}

INVALID_HISTORIES = {
    "acknowledged_write_is_lost": "1 0 1 write 1 -; 2 2 3 read - -",
    "stale_primary_answers": "1 0 1 write 1 -; 1 2 3 write 2 -; 2 4 5 read - 1",
    "uncommitted_value_leaks": "1 0 1 write 1 unknown; 2 2 3 read - 1; 2 4 5 read - -",
    "uncommitted_deletion_leaks": (
        "1 0 1 write 1 -; 1 2 3 take - unknown; 2 4 5 read - -; 2 6 7 read - 1"
    ),
    "refused_write_applies": "1 0 1 write 1 refused; 2 2 3 read - 1",
    "unknown_increment_applies_twice": "1 0 1 increment - unknown; 2 2 3 read - 2",
    "unknown_write_applies_twice": (
        "1 0 1 write 1 unknown; 2 2 3 swap 2 1; 2 4 5 read - 2; 2 6 7 read - 1"
    ),
    "two_primaries_accept_writes": "1 0 5 put_if_absent 1 -; 2 0 5 put_if_absent 2 -",
    "expired_key_returns": "1 0 1 swap 1 -; 1 0 1 expire 1 unknown; 2 2 3 read - -; 2 4 5 read - 1",
    "key_expires_early": "1 0 1 swap 1 -; 1 5 6 expire 1 unknown; 2 2 3 read - -",
    "pipelined_read_misses_own_write": "1 0 5 write 1 -; 1 1 6 read - -",
    "replica_goes_backwards": "1 0 1 write 1 -; 2 2 3 replica_read - 1; 2 4 5 replica_read - -",
    "replica_is_older_than_own_write": "1 0 1 write 1 -; 1 2 3 replica_read - -",
    "replica_shows_uncommitted_value": (
        "1 0 1 write 1 unknown; 2 2 3 replica_read - 1; 3 4 5 read - -"
    ),
    "reply_is_malformed": "1 0 1 read - invalid",
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_accepts_valid_history(name):
    assert check_history(parse_history(VALID_HISTORIES[name])) == []


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_rejects_invalid_history(name):
    assert len(check_history(parse_history(INVALID_HISTORIES[name]))) == 1


@pytest.mark.parametrize("action, violation_count", [("read", 1), ("replica_read", 0)])
def test_only_a_replica_may_show_a_value_after_its_deadline(action, violation_count):
    operations = parse_history(f"1 0 1 swap 1 -; 1 2 2 expire 1 unknown; 2 4 5 {action} - 1")
    operations[1].deadline_ns = 3
    assert len(check_history(operations)) == violation_count


def must_precede(first, second):
    if first.outcome != Outcome.OK:
        return False
    if first.connection_id == second.connection_id and second.outcome == Outcome.OK:
        return first.start_ns < second.start_ns
    return second.action != Action.REPLICA_READ and first.end_ns < second.start_ns


def search_exhaustively(operations, state=None):
    """Tries every order, with none of the checker's pruning."""
    if all(operation.outcome != Outcome.OK for operation in operations):
        return True
    for operation in operations:
        others = [other for other in operations if other is not operation]
        if operation.outcome == Outcome.REFUSED:
            continue
        if operation.has_observed_state() and operation.result != state:
            continue
        if any(must_precede(other, operation) for other in others):
            continue
        if search_exhaustively(others, compute_next_state(operation, state)):
            return True
    return False


def test_agrees_with_exhaustive_search():
    verdicts = []
    for seed in range(3000):
        generator = random.Random(seed)
        operations = generate_valid_history(generator, 9)
        damage_history(generator, operations)
        verdicts.append(search_exhaustively(operations))
        assert (check_history(operations) == []) == verdicts[-1], f"seed {seed}"
    assert 500 < verdicts.count(False) < 2500


def test_accepts_long_valid_histories():
    for seed in range(100):
        assert check_history(generate_valid_history(random.Random(seed), 400)) == [], f"seed {seed}"


def test_saved_history_loads_unchanged(tmp_path):
    operations = generate_valid_history(random.Random(1), 50)
    save_history(operations, tmp_path / "history.jsonl")
    assert load_history(tmp_path / "history.jsonl") == operations
