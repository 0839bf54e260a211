"""Starts the Valkey server of the test tools from an RDB file."""

import contextlib
import subprocess

from harness.paths import find_tool
from regression.scenario import Connection, SetupError, poll_until

ADDRESS = "127.0.0.1:6400"


@contextlib.contextmanager
def load_into_valkey(directory):
    """Yields a connection to a server that has loaded `directory`/dump.rdb, or None if the server
    has exited.
    """
    server = subprocess.Popen(
        [
            find_tool("valkey-server"),
            "--bind",
            "127.0.0.1",
            "--port",
            "6400",
            "--dir",
            directory,
            "--save",
            "",
        ],
        stdout=subprocess.DEVNULL,
    )
    try:
        if not poll_until(
            lambda: server.poll() is not None or Connection(ADDRESS).call("PING") == "PONG", 20
        ):
            raise SetupError("Valkey has neither answered nor exited within 20 s")
        yield Connection(ADDRESS) if server.poll() is None else None
    finally:
        server.kill()
        server.wait()
