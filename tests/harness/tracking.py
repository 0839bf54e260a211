"""Implements a client that uses CLIENT TRACKING."""

from typing import Any

from harness.resp import Connection
from harness.waiting import wait_until

ALL_KEYS = None


class TrackingClient(Connection):
    """Separates the invalidations from the replies, and caches the values that it reads."""

    def __init__(self, address: str, *options: object) -> None:
        super().__init__(address)
        self.invalidations: list[str | None] = []
        self.cache: dict[str, Any] = {}
        self.execute("HELLO", 3)
        self.execute("CLIENT", "TRACKING", "ON", *options)

    def read_reply(self) -> Any:
        while isinstance(reply := super().read_reply(), list) and reply[:1] == ["invalidate"]:
            self.invalidations += reply[1] or [ALL_KEYS]
            for key in reply[1] or list(self.cache):
                self.cache.pop(key, None)
        return reply

    def read_key(self, command: str, key: str, *arguments: object) -> None:
        reply = self.execute(command, key, *arguments)
        self.cache[key] = reply

    def take_invalidations_until(self, key: str | None) -> set[str | None]:
        wait_until(lambda: self.execute("PING") and key in self.invalidations, f"{key} is invalid")
        invalidations, self.invalidations = self.invalidations, []
        return set(invalidations) - {key}
