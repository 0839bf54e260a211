"""Implements the register of `operations.py` on each data type and atomicity mechanism."""

import random
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from history.operations import Action

Command = tuple[object, ...]
EXPIRY_MS = 20
BLOCKING_TIMEOUT_S = 0.02
# A log node writes the larger ones to a segment instead of its journal.
LARGE_STRING_SIZES = (40_000, 49_100, 65_536, 100_000, 131_072, 200_000, 262_144)
PADDING_SOURCE = random.Random(0).randbytes(max(LARGE_STRING_SIZES)).hex()


def decode_integer(reply: Any) -> int | None:
    return None if reply is None else int(reply)


def decode_first(replies: list[Any]) -> int | None:
    return decode_integer(replies[0])


def decode_last(replies: list[Any] | None) -> int | None:
    return int(replies[-1]) if replies else None


def decode_equal_pair(replies: list[Any]) -> int | None:
    """Both keys of a pair change in one transaction, so a difference breaks atomicity."""
    if replies[0] != replies[1]:
        raise ValueError(f"the keys of a pair differ: {replies[0]} and {replies[1]}")
    return decode_integer(replies[0])


def decode_incremented(reply: int) -> int | None:
    return reply - 1 or None


def decode_last_incremented(replies: list[Any]) -> int | None:
    return decode_incremented(replies[-1])


def decode_nothing(_reply: Any) -> None:
    return None


@dataclass(frozen=True)
class Request:
    """`decode` turns the reply to `commands[result_index]` into the operation's result."""

    action: Action
    commands: list[Command]
    decode: Callable[[Any], int | None] = decode_integer
    result_index: int = -1
    expires: bool = False
    # Sending the request again must return the first reply and change nothing.
    has_token: bool = False


def make_transaction(*commands: Command) -> list[Command]:
    return [("MULTI",), *commands, ("EXEC",)]


def make_watched_swap(key: str, read: Command, write: Command) -> Request:
    commands = [("WATCH", key), read, *make_transaction(write)]
    return Request(Action.SWAP, commands, result_index=1)


def make_element_name(key: str) -> str:
    """Half of the keys get a name that is too long for a packed encoding."""
    return "element" * (1 if zlib.crc32(key.encode()) % 2 else 50)


def make_string_requests(key: str, value: int) -> list[Request]:
    # Leading zeros vary the size and the encoding.
    text = str(value).zfill((0, 30, 2000)[value % 3])
    return [
        Request(Action.READ, [("GET", key)]),
        Request(Action.WRITE, [("SET", key, text)], decode_nothing),
        Request(Action.SWAP, [("SET", key, text, "GET")]),
        Request(Action.SWAP, [("SET", key, text, "GET", "PX", EXPIRY_MS)], expires=True),
        Request(Action.PUT_IF_ABSENT, [("SET", key, text, "NX", "GET")]),
        Request(Action.TAKE, [("GETDEL", key)]),
        make_watched_swap(key, ("GET", key), ("SET", key, text)),
    ]


def make_large_string(value: int) -> str:
    offset = value % max(LARGE_STRING_SIZES)
    size = LARGE_STRING_SIZES[value % len(LARGE_STRING_SIZES)]
    return f"{value} {PADDING_SOURCE[offset : offset + size]}"


def decode_large_string(reply: str | None) -> int | None:
    if reply is None:
        return None
    value = int(reply.partition(" ")[0])
    if reply != make_large_string(value):
        raise ValueError(f"the padding of value {value} is wrong")
    return value


def make_large_string_requests(key: str, value: int) -> list[Request]:
    text = make_large_string(value)
    return [
        Request(Action.READ, [("GET", key)], decode_large_string),
        Request(Action.WRITE, [("SET", key, text)], decode_nothing),
        Request(Action.SWAP, [("SET", key, text, "GET")], decode_large_string),
    ]


def make_counter_requests(key: str, _value: int) -> list[Request]:
    return [
        Request(Action.READ, [("GET", key)]),
        Request(Action.INCREMENT, [("INCR", key)], decode_incremented),
    ]


INCREMENT_SCRIPT = "return redis.call('INCR', KEYS[1])"


def make_token_counter_requests(key: str, value: int) -> list[Request]:
    token = ("IDEMPOTENT", f"{{{key}}}:{value}")
    script = (*token, "EVAL", INCREMENT_SCRIPT, 1, key)
    transaction = make_transaction(token, ("INCR", key))
    return [
        Request(Action.READ, [("GET", key)]),
        Request(Action.INCREMENT, [(*token, "INCR", key)], decode_incremented, has_token=True),
        Request(Action.INCREMENT, [script], decode_incremented, has_token=True),
        Request(Action.INCREMENT, transaction, decode_last_incremented, has_token=True),
    ]


def make_hash_requests(key: str, value: int) -> list[Request]:
    field = make_element_name(key)
    expiring_write = ("HSETEX", key, "PX", EXPIRY_MS, "FIELDS", 1, field, value)
    read = ("HGET", key, field)
    write = ("HSET", key, field, value)
    return [
        Request(Action.READ, [read]),
        Request(Action.READ, [("HGETALL", key)], decode_last),
        Request(Action.WRITE, [write], decode_nothing),
        Request(Action.SWAP, make_transaction(read, write), decode_first),
        Request(Action.TAKE, make_transaction(read, ("HDEL", key, field)), decode_first),
        Request(Action.SWAP, make_transaction(read, expiring_write), decode_first, expires=True),
        make_watched_swap(key, read, write),
    ]


def make_sorted_set_requests(key: str, value: int) -> list[Request]:
    member = make_element_name(key)
    read = ("ZSCORE", key, member)
    write = ("ZADD", key, value, member)
    return [
        Request(Action.READ, [read]),
        Request(Action.READ, [("ZREVRANGE", key, 0, 9, "WITHSCORES")], decode_last),
        Request(Action.WRITE, [write], decode_nothing),
        Request(Action.SWAP, make_transaction(read, write), decode_first),
        Request(Action.TAKE, [("ZPOPMAX", key)], decode_last),
        Request(Action.TAKE, [("BZPOPMAX", key, BLOCKING_TIMEOUT_S)], decode_last),
        make_watched_swap(key, read, write),
    ]


PUSH_IF_EMPTY_SCRIPT = """
local previous = redis.call('LINDEX', KEYS[1], 0)
if not previous then redis.call('RPUSH', KEYS[1], ARGV[1]) end
return previous
"""


def make_list_requests(key: str, value: int) -> list[Request]:
    return [
        Request(Action.READ, [("LINDEX", key, 0)]),
        Request(Action.PUT_IF_ABSENT, [("EVAL", PUSH_IF_EMPTY_SCRIPT, 1, key, value)]),
        Request(Action.TAKE, [("LPOP", key)]),
        Request(Action.TAKE, [("BLPOP", key, BLOCKING_TIMEOUT_S)], decode_last),
    ]


def make_set_requests(key: str, value: int) -> list[Request]:
    swap = make_transaction(("SPOP", key), ("SADD", key, value))
    return [
        Request(Action.READ, [("SMEMBERS", key)], decode_last),
        Request(Action.SWAP, swap, decode_first),
        Request(Action.TAKE, [("SPOP", key)]),
    ]


def decode_stream_entry(entries: list[Any]) -> int | None:
    return decode_last(entries[0][1]) if entries else None


def make_stream_requests(key: str, value: int) -> list[Request]:
    return [
        Request(Action.READ, [("XREVRANGE", key, "+", "-", "COUNT", 1)], decode_stream_entry),
        Request(Action.WRITE, [("XADD", key, "MAXLEN", 3, "*", "value", value)], decode_nothing),
    ]


SWAP_PAIR_SCRIPT = """
local previous = {redis.call('GET', KEYS[1]), redis.call('GET', KEYS[2])}
redis.call('SET', KEYS[1], ARGV[1])
redis.call('SET', KEYS[2], ARGV[1])
return previous
"""
READ_PAIR_SCRIPT = "return {redis.call('GET', KEYS[1]), redis.call('GET', KEYS[2])}"


def make_pair_requests(key: str, value: int) -> list[Request]:
    keys = (f"{{{key}}}:first", f"{{{key}}}:second")
    swaps = make_transaction(*(("SET", name, value, "GET") for name in keys))
    takes = make_transaction(*(("GETDEL", name) for name in keys))
    return [
        # Reads of either key alone check that one connection's view is monotonic across keys.
        *(Request(Action.READ, [("GET", name)]) for name in keys),
        Request(Action.READ, [("MGET", *keys)], decode_equal_pair),
        Request(Action.READ, [("EVAL_RO", READ_PAIR_SCRIPT, 2, *keys)], decode_equal_pair),
        Request(
            Action.READ, make_transaction(*(("GET", name) for name in keys)), decode_equal_pair
        ),
        Request(Action.WRITE, [("MSET", keys[0], value, keys[1], value)], decode_nothing),
        Request(Action.SWAP, swaps, decode_equal_pair),
        Request(Action.SWAP, [("EVAL", SWAP_PAIR_SCRIPT, 2, *keys, value)], decode_equal_pair),
        Request(Action.TAKE, takes, decode_equal_pair),
    ]


# Each function returns the requests that can be sent for (key, value never written before).
REGISTER_TYPES: dict[str, Callable[[str, int], list[Request]]] = {
    "string": make_string_requests,
    "counter": make_counter_requests,
    "token_counter": make_token_counter_requests,
    "hash": make_hash_requests,
    "sorted_set": make_sorted_set_requests,
    "list": make_list_requests,
    "set": make_set_requests,
    "stream": make_stream_requests,
    "pair": make_pair_requests,
    "large_string": make_large_string_requests,
}
# Large strings would fill the small disks of some tests.
DEFAULT_TYPE_NAMES = tuple(name for name in REGISTER_TYPES if name != "large_string")
