"""Implements a blocking RESP2/RESP3 connection that never retries or follows a redirect."""

import selectors
import socket
import ssl
from collections.abc import Callable
from typing import Any

DEFAULT_TIMEOUT_S = 30.0


class ReplyError(Exception):
    """Represents an error reply. `code` is its first word, such as MOVED or WRONGTYPE."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.message = message
        self.code = message.partition(" ")[0]


def encode_command(*arguments: object) -> bytes:
    parts = [b"*%d\r\n" % len(arguments)]
    for argument in arguments:
        data = argument if isinstance(argument, bytes) else str(argument).encode()
        parts.append(b"$%d\r\n%b\r\n" % (len(data), data))
    return b"".join(parts)


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


class ReplyParser:
    """Parses replies from the bytes that `receive` returns.

    If `receive` raises, no input is consumed and `parse_reply` can be called again.
    """

    def __init__(self, receive: Callable[[], bytes], decode: bool = True) -> None:
        self._receive = receive
        self._decode = decode
        self._input = bytearray()
        self._offset = 0

    def parse_reply(self) -> Any:
        self._offset = 0
        reply = self._read_value()
        del self._input[: self._offset]
        return reply

    def _read_line(self) -> bytes:
        while (end := self._input.find(b"\r\n", self._offset)) < 0:
            self._input += self._receive()
        line = bytes(self._input[self._offset : end])
        self._offset = end + 2
        return line

    def _read_bulk(self, length: int) -> bytes:
        while len(self._input) < self._offset + length + 2:
            self._input += self._receive()
        data = bytes(self._input[self._offset : self._offset + length])
        self._offset += length + 2
        return data

    def _convert_string(self, data: bytes) -> str | bytes:
        return data.decode(errors="surrogateescape") if self._decode else data

    def _read_value(self) -> Any:
        line = self._read_line()
        marker, text = line[:1], line[1:]
        if marker == b"_" or line in (b"$-1", b"*-1"):
            return None
        match marker:
            case b"+":
                return self._convert_string(text)
            case b"-":
                return ReplyError(text.decode(errors="replace"))
            case b":" | b"(":
                return int(text)
            case b",":
                return float(text)
            case b"#":
                return text == b"t"
            case b"$":
                return self._convert_string(self._read_bulk(int(text)))
            case b"=":
                return self._convert_string(self._read_bulk(int(text))[len("txt:") :])
            case b"*" | b"~" | b">":
                return [self._read_value() for _ in range(int(text))]
            case b"%":
                return dict((self._read_value(), self._read_value()) for _ in range(int(text)))
        raise ValueError(f"invalid RESP line: {line[:80]!r}")


def wait_for_input(sockets: list[socket.socket], timeout_s: float | None) -> list[socket.socket]:
    """Returns the readable `sockets`. Unlike select(), it accepts descriptors above 1023."""
    with selectors.PollSelector() as selector:
        for candidate in sockets:
            selector.register(candidate, selectors.EVENT_READ, candidate)
        return [key.data for key, _ in selector.select(timeout_s)]


class Connection:
    """Represents one TCP connection to `address` (HOST:PORT).

    Strings are returned as str, or as bytes with decode=False. A timeout raises TimeoutError and
    consumes no input, so the reply can still be read later.
    """

    def __init__(
        self,
        address: str,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        decode: bool = True,
        tls_context: ssl.SSLContext | None = None,
    ) -> None:
        self.address = address
        host, port = split_address(address)
        self.socket = socket.create_connection((host, port), timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context is not None:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=host)
        self._parser = ReplyParser(self._receive_bytes, decode)

    def execute(self, *arguments: object) -> Any:
        """Sends one command and returns its reply. Raises an error reply as ReplyError."""
        self.send_command(*arguments)
        reply = self.read_reply()
        if isinstance(reply, ReplyError):
            raise reply
        return reply

    def execute_pipeline(self, commands: list[Any]) -> list[Any]:
        """Sends `commands` at once. Error replies are returned in the list, not raised."""
        self.socket.sendall(b"".join(encode_command(*command) for command in commands))
        return [self.read_reply() for _ in commands]

    def send_command(self, *arguments: object) -> None:
        self.socket.sendall(encode_command(*arguments))

    def read_reply(self) -> Any:
        """Returns the next reply or push message. An error reply is returned, not raised."""
        return self._parser.parse_reply()

    def has_input(self, timeout_s: float = 0) -> bool:
        """Returns whether the socket has unread bytes, or is closed, within `timeout_s`."""
        return bool(wait_for_input([self.socket], timeout_s))

    def set_timeout(self, timeout_s: float) -> None:
        self.socket.settimeout(timeout_s)

    def close(self) -> None:
        self.socket.close()

    def __enter__(self) -> "Connection":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _receive_bytes(self) -> bytes:
        data = self.socket.recv(1 << 16)
        if not data:
            raise ConnectionError(f"{self.address} closed the connection")
        return data


def is_listening(address: str) -> bool:
    try:
        Connection(address).close()
    except ConnectionError:
        return False
    return True
