"""Generates other activity on a cluster or its machine, which runs while the load is measured."""

import os
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext

from comparison.servers import Server
from harness import ClusterClient, encode_command
from harness.resp import split_address

HANDSHAKE = [("HELLO", 3), ("CLIENT", "SETINFO", "lib-name", "x"), ("INFO",), ("CLUSTER", "SLOTS")]
RECEIVE_BYTES = 1 << 20
RECONNECTIONS_PER_SECOND = 600
# Each slot's keys are created by one script.
EXPIRING_SLOT_COUNT = 600
EXPIRY_SCRIPT = """
for index = 1, 500 do
    redis.call('SET', KEYS[1] .. index, string.rep('x', 100), 'PXAT', ARGV[1])
end"""
EXPIRY_PREPARATION_S = 3
FOREIGN_FILE_MIB = 400
FOREIGN_MIB_PER_SECOND = 200


def receive_until_pong(connection: socket.socket, buffer: bytearray) -> None:
    tail = b""
    while not tail.endswith(b"+PONG\r\n"):
        size = connection.recv_into(buffer)
        if size == 0:
            raise ConnectionError("the server closed the connection")
        tail = tail[-8:] + buffer[max(0, size - 8) : size]


def send_commands(address: str, connection_count: int, *commands: tuple[object, ...]) -> None:
    """Sends `commands` on each of `connection_count` new connections, then reads the replies."""
    request = b"".join(encode_command(*command) for command in [*commands, ("PING",)])
    connections = []
    for _ in range(connection_count):
        connections.append(socket.create_connection(split_address(address)))
        connections[-1].sendall(request)
    buffer = bytearray(RECEIVE_BYTES)
    for connection in connections:
        receive_until_pong(connection, buffer)
        connection.close()


@contextmanager
def repeat_in_background(action: Callable[[], object], period_s: float = 0) -> Iterator[None]:
    """Starts `action` at most once in each period, and raises its exception at the end."""
    is_stopped = threading.Event()

    def repeat_action() -> None:
        start_time = 0.0
        while not is_stopped.wait(start_time + period_s - time.monotonic()):
            start_time = time.monotonic()
            action()

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(repeat_action)
        try:
            yield
        finally:
            is_stopped.set()
        result.result()


def start_reconnects(server: Server, _seconds: int) -> AbstractContextManager[None]:
    """Once a second, many clients connect together, send a stock client's handshake and leave."""

    def reconnect_clients() -> None:
        for address in server.addresses:
            send_commands(address, RECONNECTIONS_PER_SECOND // len(server.addresses), *HANDSHAKE)

    return repeat_in_background(reconnect_clients, period_s=1)


def schedule_expiry(server: Server, seconds: int) -> AbstractContextManager[None]:
    """Creates 300,000 keys that expire together, `seconds` / 2 after a warm-up of one second."""
    return_time = time.time() + EXPIRY_PREPARATION_S
    deadline_ms = round((return_time + 1 + seconds / 2) * 1000)

    def create_keys(indexes: range) -> None:
        with ClusterClient(server.addresses) as client:
            for key in (f"{{expiring-{index}}}" for index in indexes):
                client.execute("EVAL", EXPIRY_SCRIPT, 1, key, deadline_ms, key=key)

    thread_count = 6
    with ThreadPoolExecutor(thread_count) as executor:
        ranges = (range(first, EXPIRING_SLOT_COUNT, thread_count) for first in range(thread_count))
        list(executor.map(create_keys, ranges))
    if time.time() > return_time:
        raise RuntimeError(f"creating the expiring keys took over {EXPIRY_PREPARATION_S} s")
    time.sleep(max(return_time - time.time(), 0))
    return nullcontext()


def start_snapshots(server: Server, _seconds: int) -> AbstractContextManager[None]:
    """Takes a snapshot of every shard and trims its log, again and again."""
    address = server.cluster.wait_for_primary()["address"]
    return repeat_in_background(lambda: server.cluster.run_cluster("snapshot", address=address))


def start_foreign_writes(server: Server, _seconds: int) -> AbstractContextManager[None]:
    """Writes files on the log's disk through the page cache, as a copy or a build does."""
    block = os.urandom(1 << 20)

    def write_file() -> None:
        with open(server.directory / "foreign", "wb") as file:
            for _ in range(FOREIGN_FILE_MIB):
                file.write(block)
                time.sleep(1 / FOREIGN_MIB_PER_SECOND)
            os.fsync(file.fileno())

    return repeat_in_background(write_file)


# Each function takes the server and the duration of the measurement in seconds.
DISTURBANCES: dict[str, Callable[[Server, int], AbstractContextManager[None]]] = {
    "expiry": schedule_expiry,
    "reconnects": start_reconnects,
    "snapshots": start_snapshots,
    "disk": start_foreign_writes,
}
