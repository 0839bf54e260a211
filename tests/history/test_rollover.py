"""The checker of rollover histories rejects each kind of violation."""

from dataclasses import replace

import pytest

from history.rollover import MEMBER_COUNT, Observation, check_history

SIZE = MEMBER_COUNT + 2
HISTORY = [
    Observation("rollover", 0, 1, 10, 1, (10, 10), 0, SIZE),
    Observation("visitor", 2, 3, 12, 1, (10, 10), 1, SIZE + 1),
    Observation("reader", 4, 5, 20, 1, (10, 10), 1, SIZE + 1),
    Observation("rollover", 2, 7, 20, 2, (20, 20), 0, SIZE),
    Observation("replica:0", 8, 9, 15, 1, (10, 10), 1, SIZE + 1),
]


def test_valid_history_passes():
    check_history(HISTORY)


@pytest.mark.parametrize(
    "index, changes, message",
    [
        (3, {"copied_counters": (20, 19)}, "not frozen"),
        (2, {"member_count": 1000}, "incomplete"),
        (4, {"counter": 21}, "never existed"),
        (2, {"visit_count": 0, "member_count": SIZE}, "stale"),
        (2, {"counter": 11}, "stale"),
        (3, {"version": 3}, "lost or repeated"),
    ],
)
def test_violation_is_found(index, changes, message):
    history = list(HISTORY)
    history[index] = replace(history[index], **changes)
    with pytest.raises(AssertionError, match=message):
        check_history(history)
