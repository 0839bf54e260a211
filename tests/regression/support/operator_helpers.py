"""Helpers for the scripts about the operator's tools: archives, a holding proxy and Valkey sources.
"""

import binascii
import contextlib
import itertools
import socket
import subprocess
import threading
from pathlib import Path

from harness.paths import find_tool
from regression.scenario import (
    EXECUTABLE,
    Connection,
    ErrorReply,
    SetupError,
    run_keelkv,
    wait_until,
)

SLOT_COUNT = 16384
CLUSTER_ENDPOINT = "127.0.0.1:7989"
STANDALONE_ENDPOINT = "127.0.0.1:7988"
VALKEY = find_tool("valkey-server")


def get_key_slot(key):
    """`key` must have no hash tag."""
    return binascii.crc_hqx(key.encode(), 0) % SLOT_COUNT


def make_keys(slots, key_count, prefix="key"):
    keys = (f"{prefix}:{index}" for index in itertools.count())
    return list(itertools.islice((key for key in keys if get_key_slot(key) in slots), key_count))


def call_once(address, *arguments):
    with contextlib.closing(Connection(address, 30)) as connection:
        return connection.call(*arguments)


def call_checked(address, *arguments):
    reply = call_once(address, *arguments)
    if isinstance(reply, ErrorReply):
        raise SetupError(f"{arguments[:2]} got {reply}")
    return reply


def write_keys(address, keys, value="value"):
    with contextlib.closing(Connection(address, 30)) as connection:
        for first_index in range(0, len(keys), 500):
            batch = keys[first_index : first_index + 500]
            for key in batch:
                connection.send("SET", key, value)
            if errors := [
                reply for reply in [connection.receive() for _ in batch] if reply != "OK"
            ]:
                raise SetupError(f"SET got {errors[0]}")


def get_archive_options(cluster):
    return ["--archive", Path(cluster.directory) / "archive"]


def get_backup_arguments(cluster):
    return [
        "backup",
        "run",
        "--config",
        Path(cluster.directory) / "keelkv.toml",
        *get_archive_options(cluster),
    ]


def run_backup_once(cluster):
    run_keelkv(*get_backup_arguments(cluster), "--once")


@contextlib.contextmanager
def start_process(*command, **options):
    process = subprocess.Popen([str(part) for part in command], **options)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


class HoldingProxy:
    """Stands between a tool and the direct addresses of a one-shard cluster, and delays requests.

    For each number N in `held_numbers`, the stream stops before the Nth request that has the
    argument `held_argument`, until `release()`.
    """

    PORTS = {7000: 6000, 7300: 6300, 7600: 6600}
    address = "127.0.0.1:6000"

    def __init__(self, held_argument, held_numbers):
        self.marker = b"\r\n%s\r\n" % held_argument.encode()
        self.held_numbers, self.marker_count = held_numbers, 0
        self.is_holding, self.release_event = False, threading.Event()
        for node_port, proxy_port in self.PORTS.items():
            listener = socket.create_server(("127.0.0.1", proxy_port))
            threading.Thread(
                target=self.accept_clients, args=(listener, node_port), daemon=True
            ).start()

    def release(self):
        self.is_holding = False
        self.release_event.set()

    def accept_clients(self, listener, node_port):
        while True:
            client, _ = listener.accept()
            node = socket.create_connection(("127.0.0.1", node_port))
            threading.Thread(target=self.forward_requests, args=(client, node), daemon=True).start()
            threading.Thread(target=self.forward_replies, args=(node, client), daemon=True).start()

    def forward_requests(self, client, node):
        with contextlib.suppress(OSError):
            while chunk := client.recv(1 << 16):
                first_part, *later_parts = chunk.split(self.marker)
                output = first_part
                for part in later_parts:
                    self.marker_count += 1
                    if self.marker_count in self.held_numbers:
                        node.sendall(output)
                        output = b""
                        self.release_event.clear()
                        self.is_holding = True
                        self.release_event.wait()
                    output += self.marker + part
                node.sendall(output)
            node.shutdown(socket.SHUT_RDWR)

    def forward_replies(self, node, client):
        with contextlib.suppress(OSError):
            while chunk := node.recv(1 << 16):
                for node_port, proxy_port in self.PORTS.items():
                    chunk = chunk.replace(b"\r\n:%d\r\n" % node_port, b"\r\n:%d\r\n" % proxy_port)
                client.sendall(chunk)
            client.shutdown(socket.SHUT_RDWR)


class SourceCluster:
    """A Valkey cluster of two primaries. Each has half of the slots, and `key_count` keys."""

    ADDRESSES = ["127.0.0.1:6001", "127.0.0.1:6002"]
    SLOT_RANGES = [range(0, SLOT_COUNT // 2), range(SLOT_COUNT // 2, SLOT_COUNT)]
    VALUE = "v" * 1000

    def __init__(self, directory, key_count=1000):
        self.directory, self.stack = Path(directory), contextlib.ExitStack()
        self.keys = [make_keys(slots, key_count) for slots in self.SLOT_RANGES]

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            for address, slots in zip(self.ADDRESSES, self.SLOT_RANGES):
                port = address.rsplit(":", 1)[1]
                directory = self.directory / f"valkey-{port}"
                directory.mkdir()
                stack.enter_context(
                    start_process(
                        VALKEY,
                        "--port",
                        port,
                        "--save",
                        "",
                        "--cluster-enabled",
                        "yes",
                        "--rdbcompression",
                        "no",
                        "--repl-diskless-sync-delay",
                        0,
                        "--logfile",
                        "server.log",
                        cwd=directory,
                    )
                )
                wait_until(lambda: call_once(address, "PING") == "PONG", 30, f"Valkey at {address}")
                call_checked(address, "CLUSTER", "ADDSLOTSRANGE", slots[0], slots[-1])
            call_checked(self.ADDRESSES[1], "CLUSTER", "MEET", *self.ADDRESSES[0].split(":"))
            for address, keys in zip(self.ADDRESSES, self.keys):
                wait_until(
                    lambda: "cluster_state:ok" in call_once(address, "CLUSTER", "INFO"),
                    60,
                    "the source",
                )
                write_keys(address, keys, self.VALUE)
            self.stack = stack.pop_all()
        return self

    def __exit__(self, *_):
        self.stack.close()

    def start_import(self):
        self.stack.enter_context(
            start_process(
                EXECUTABLE,
                "import",
                "--follow",
                "--address",
                CLUSTER_ENDPOINT,
                "--source",
                self.ADDRESSES[0],
                "--spool-directory",
                self.directory,
            )
        )

    def wait_until_loaded(self, shard_index):
        key = self.keys[shard_index][0]
        wait_until(
            lambda: call_once(CLUSTER_ENDPOINT, "GET", key) == self.VALUE,
            60,
            f"the load of source shard {shard_index}",
        )
        # All slots of a source shard become complete with one pipeline.
        last_key = max(self.keys[shard_index], key=get_key_slot)
        wait_until(
            lambda: call_once(CLUSTER_ENDPOINT, "GET", last_key) == self.VALUE, 60, "the last slot"
        )

    def start_import_with_slow_second_shard(self):
        """Returns once the first source shard is loaded, and the second is in a load that takes
        minutes.
        """
        call_checked(self.ADDRESSES[1], "CONFIG", "SET", "rdb-key-save-delay", 200_000)
        self.start_import()
        self.wait_until_loaded(0)
        last_key = max(self.keys[1], key=get_key_slot)
        wait_until(
            lambda: str(call_once(CLUSTER_ENDPOINT, "GET", last_key)).startswith("LOADING"),
            90,
            "the load of the second source shard",
        )


def call_pipelined(connection, commands):
    for command in commands:
        connection.send(*command)
    return [connection.receive() for _ in commands]


def fill_sorted_set(connection, key, member_count, prefix="player"):
    batches = (range(first, first + 1000) for first in range(0, member_count, 1000))
    commands = [
        ("ZADD", key, *(part for index in batch for part in (index, f"{prefix}:{index}")))
        for batch in batches
    ]
    if errors := [
        reply for reply in call_pipelined(connection, commands) if isinstance(reply, ErrorReply)
    ]:
        raise SetupError(f"ZADD got {errors[0]}")
