"""Implements a minimal Redis Cluster client that applies each command at most once."""

import binascii
import itertools
import time
from collections.abc import Container
from typing import Any

from harness.resp import DEFAULT_TIMEOUT_S, Connection, ReplyError

SLOT_COUNT = 16384
# The server promises that a command answered with one of these codes was not executed.
NOT_EXECUTED_CODES = frozenset(
    "MOVED ASK TRYAGAIN CLUSTERDOWN LOADING READONLY MASTERDOWN NOREPLICAS UNAVAILABLE".split()
)


def compute_slot(key: str | bytes) -> int:
    data = key.encode() if isinstance(key, str) else key
    start = data.find(b"{")
    end = data.find(b"}", start + 1)
    if start >= 0 and end > start + 1:
        data = data[start + 1 : end]
    return binascii.crc_hqx(data, 0) % SLOT_COUNT


def find_key_in_slots(slots: Container[int], prefix: str = "key") -> str:
    """Returns the first of `prefix`0, `prefix`1, ... that hashes to one of `slots`."""
    keys = (f"{prefix}{index}" for index in itertools.count())
    return next(key for key in keys if compute_slot(key) in slots)


class ClusterClient:
    """Routes by MOVED. Retries only what was certainly not executed, for up to `timeout_s`.

    A lost reply raises OSError, and any other error reply, UNCERTAIN included, raises ReplyError.
    """

    def __init__(self, seed_addresses: list[str], timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        self._seed_addresses = itertools.cycle(seed_addresses)
        self._timeout_s = timeout_s
        self._address_by_slot: dict[int, str] = {}
        self._connections: dict[str, Connection] = {}

    def execute(self, *arguments: object, key: str | bytes | None = None) -> Any:
        """Routes by `key`, which defaults to the first argument after the command name."""
        if key is None:
            key = arguments[1] if isinstance(arguments[1], bytes) else str(arguments[1])
        slot = compute_slot(key)
        deadline = time.monotonic() + self._timeout_s
        for attempt in itertools.count():
            address = self._address_by_slot.pop(slot, None) or next(self._seed_addresses)
            reply = self._try_execute(address, arguments)
            if not isinstance(reply, ReplyError):
                self._address_by_slot[slot] = address
                break
            if reply.code not in NOT_EXECUTED_CODES or time.monotonic() > deadline:
                raise reply
            if reply.code == "MOVED":
                self._address_by_slot[slot] = reply.message.split()[2]
            if attempt > 0:
                time.sleep(0.01)
        return reply

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()
        self._connections.clear()

    def __enter__(self) -> "ClusterClient":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _get_connection(self, address: str) -> Connection:
        connection = self._connections.get(address)
        # An idle connection is readable only if the server has closed it.
        if connection is not None and connection.has_input():
            self._connections.pop(address).close()
        if address not in self._connections:
            self._connections[address] = Connection(address, self._timeout_s)
        return self._connections[address]

    def _try_execute(self, address: str, arguments: tuple[object, ...]) -> Any:
        try:
            connection = self._get_connection(address)
        except OSError as error:
            return ReplyError(f"CLUSTERDOWN cannot connect to {address}: {error}")
        try:
            connection.send_command(*arguments)
            return connection.read_reply()
        except OSError:
            self._connections.pop(address).close()
            raise
