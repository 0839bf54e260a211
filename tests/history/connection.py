"""Implements a pipelined asyncio connection that accepts a reply however late it arrives."""

import asyncio
import itertools
import select
from collections import deque
from collections.abc import Callable
from typing import Any

from harness.resp import ReplyError, ReplyParser, encode_command, split_address
from history.registers import Command

CONNECT_TIMEOUT_S = 0.5
CONNECTION_LOST = "CONNECTION_LOST"

Callback = Callable[[list[Any]], None]

connection_ids = itertools.count(1)


class PipelinedConnection(asyncio.Protocol):
    def __init__(self, address: str) -> None:
        self.address = address
        self.id = next(connection_ids)
        self._transport: Any = None
        self._received = b""
        self._parser = ReplyParser(self._take_received)
        # For each pending request, its command count and its callback.
        self._requests: deque[tuple[int, Callback]] = deque()
        self._replies: list[Any] = []

    def is_open(self) -> bool:
        return not self._transport.is_closing()

    def has_peer_closed(self) -> bool:
        """Asks the kernel, as the pool of redis-py does, because the event loop may be behind."""
        poller = select.poll()
        poller.register(self._transport.get_extra_info("socket"), select.POLLRDHUP)
        return bool(poller.poll(0))

    def get_pending_count(self) -> int:
        return len(self._requests)

    def send_commands(self, commands: list[Command], callback: Callback) -> None:
        """Calls `callback` with the commands' replies, or with one CONNECTION_LOST error."""
        if not self.is_open():
            callback([ReplyError(CONNECTION_LOST)])
            return
        self._requests.append((len(commands), callback))
        self._transport.write(b"".join(encode_command(*command) for command in commands))

    async def execute(self, *arguments: object, timeout_s: float) -> Any:
        """Returns the reply, or None after `timeout_s`."""
        reply = asyncio.get_running_loop().create_future()
        self.send_commands([arguments], reply.set_result)
        await asyncio.wait([reply], timeout=timeout_s)
        return reply.result()[0] if reply.done() else None

    def close(self) -> None:
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport

    def data_received(self, data: bytes) -> None:
        self._received += data
        while self._requests:
            try:
                self._replies.append(self._parser.parse_reply())
            except BlockingIOError:
                return
            if len(self._replies) == self._requests[0][0]:
                replies, self._replies = self._replies, []
                self._requests.popleft()[1](replies)

    def connection_lost(self, exc: Exception | None) -> None:
        while self._requests:
            self._requests.popleft()[1]([ReplyError(CONNECTION_LOST)])

    def _take_received(self) -> bytes:
        if not self._received:
            raise BlockingIOError
        data, self._received = self._received, b""
        return data


class ConnectionPool:
    """Holds at most one open connection per address. Each sends `setup_commands` first."""

    def __init__(self, setup_commands: list[Command]) -> None:
        self._setup_commands = setup_commands
        self._connections: dict[str, PipelinedConnection] = {}

    async def get_connection(self, address: str) -> PipelinedConnection | None:
        connection = self._connections.get(address)
        if connection is not None and connection.is_open() and not connection.has_peer_closed():
            return connection
        connecting = asyncio.get_running_loop().create_connection(
            lambda: PipelinedConnection(address), *split_address(address)
        )
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                _, connection = await connecting
        except OSError:
            return None
        for command in self._setup_commands:
            connection.send_commands([command], lambda _replies: None)
        self._connections[address] = connection
        return connection

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()
