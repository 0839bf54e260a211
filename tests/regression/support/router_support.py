"""Helpers for the scripts that run `keelkv router`."""

import contextlib
import subprocess
from pathlib import Path

from regression.scenario import EXECUTABLE, Connection, SetupError, wait_until

STANDALONE_ENDPOINTS = ["127.0.0.1:7988", "127.0.0.1:7986", "127.0.0.1:7984"]
CLUSTER_ENDPOINTS = ["127.0.0.1:7989", "127.0.0.1:7987", "127.0.0.1:7985"]
ROUTER_ADDRESS = "127.0.0.1:6379"


def make_router_command(*arguments, endpoints=STANDALONE_ENDPOINTS):
    return [
        str(EXECUTABLE),
        "router",
        "--address",
        ",".join(endpoints),
        "--listen",
        ROUTER_ADDRESS,
        *map(str, arguments),
    ]


def call_once(address, *arguments):
    with contextlib.closing(Connection(address)) as connection:
        return connection.call(*arguments)


def wait_for_address(address):
    wait_until(lambda: call_once(address, "EXISTS", "probe") == 0, 30, f"a reply from {address}")


@contextlib.contextmanager
def run_process(command, **options):
    process = subprocess.Popen(command, **options)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def read_line(process, expected_prefix):
    line = process.stdout.readline().strip()
    if not line.startswith(expected_prefix):
        raise SetupError(f"expected a line that starts with {expected_prefix!r}, got {line!r}")
    return line


def wait_for_close(connection):
    """Returns once the peer has ended its side of the idle `connection`."""
    if data := connection.socket.recv(1):
        raise SetupError(f"expected the end of the stream, got {data!r}")


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False
