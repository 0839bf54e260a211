"""Fills keys with many elements."""

from collections.abc import Callable, Iterable

from harness.resp import Connection, ReplyError

BATCH_SIZE = 1000
PIPELINE_LENGTH = 20


def format_member(index: int, member_bytes: int = 12) -> str:
    return f"p{index:0{member_bytes - 1}}"


def fill_key(
    connection: Connection,
    command: str,
    key: str,
    element_count: int,
    make_arguments: Callable[[int], Iterable[object]],
) -> None:
    """Sends `command` `key` with `make_arguments(index)` for each index below `element_count`."""
    indexes = range(element_count)
    batches = [indexes[first : first + BATCH_SIZE] for first in indexes[::BATCH_SIZE]]
    for first in range(0, len(batches), PIPELINE_LENGTH):
        commands = [
            [command, key, *(argument for index in batch for argument in make_arguments(index))]
            for batch in batches[first : first + PIPELINE_LENGTH]
        ]
        for reply in connection.execute_pipeline(commands):
            if isinstance(reply, ReplyError):
                raise reply


def fill_sorted_set(
    connection: Connection, key: str, member_count: int, member_bytes: int = 12
) -> None:
    """Gives the member `format_member(index, member_bytes)` the score `index`."""

    def make_pair(index: int) -> tuple[int, str]:
        return index, format_member(index, member_bytes)

    fill_key(connection, "ZADD", key, member_count, make_pair)
