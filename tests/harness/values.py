"""Reads whole values in a form that is equal on every server."""

from typing import Any

from harness.resp import Connection


def convert_pairs(items: list[Any]) -> dict[bytes, Any]:
    return dict(zip(items[::2], items[1::2]))


def read_elements(server: Connection, key: bytes, type_name: bytes) -> object:
    """Returns the contents of a list, a set or a sorted set. `type_name` is the reply to TYPE."""
    if type_name == b"list":
        return server.execute("LRANGE", key, 0, -1)
    if type_name == b"set":
        return set(server.execute("SMEMBERS", key))
    items = server.execute("ZRANGE", key, 0, -1, "WITHSCORES")
    return items[::2], [float(score) for score in items[1::2]]
