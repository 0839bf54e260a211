"""Fills and lists the keyspace through endpoints."""

import itertools
from collections.abc import Sequence

from harness.resp import Connection


def add_keys(connection: Connection, count: int, prefix: str = "key:") -> list[str]:
    """Returns the sorted names of `count` new strings."""
    keys = sorted(f"{prefix}{index}" for index in range(count))
    for start in range(0, count, 1000):
        replies = connection.execute_pipeline(
            [("SET", key, 1) for key in keys[start : start + 1000]]
        )
        assert set(replies) == {"OK"}, replies
    return keys


def scan_keys(connections: Sequence[Connection], *options: object) -> list[str]:
    """Returns the sorted keys of one scan, which takes each page from the next connection.

    Each cursor passes through a double, as in JavaScript.
    """
    keys: list[str] = []
    cursor = 0
    for connection in itertools.cycle(connections):
        text, page = connection.execute("SCAN", cursor, *options)
        keys += page
        if (cursor := int(float(text))) == 0:
            break
    return sorted(keys)
