"""Helpers for the scripts on passwords, users and input limits."""

import contextlib
import re
import socket
import subprocess
import tempfile
import threading
from pathlib import Path

from harness.resp import split_address
from regression.scenario import EXECUTABLE, Cluster, Connection, ErrorReply, SetupError, wait_until

MIB = 1 << 20
PASSWORD = "default-password"
ROUTE_REQUEST = b"*3\r\n$6\r\nKEELKV\r\n$5\r\nROUTE\r\n$1\r\n1\r\n"


@contextlib.contextmanager
def start_protected_cluster(shard_count, *options):
    """Starts a cluster whose user `default` needs PASSWORD."""
    with tempfile.NamedTemporaryFile("w") as password_file:
        password_file.write(PASSWORD + "\n")
        password_file.flush()
        with Cluster(
            shard_count, "--set", f"security.password_file={password_file.name}", *options
        ) as cluster:
            yield cluster


def call_checked(connection, *arguments):
    reply = connection.call(*arguments)
    if isinstance(reply, ErrorReply):
        raise SetupError(f"{arguments[0]} failed: {reply[:200]}")
    return reply


def connect_as_user(address, user_name="default", password=PASSWORD):
    connection = Connection(address, 30)
    wait_until(
        lambda: connection.call("AUTH", user_name, password) == "OK",
        30,
        f"AUTH of {user_name} on {address}",
    )
    return connection


def get_endpoint(cluster, site_name, kind="cluster"):
    """Returns the first endpoint of the site `site_name`. `kind` is cluster or standalone."""
    return next(site for site in cluster.get_status()["sites"] if site["name"] == site_name)[
        f"{kind}_endpoints"
    ][0]


def open_socket(address, timeout_s=5):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout_s)


def read_peak_memory_mib(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


def read_highest_peak_mib(cluster):
    """Returns the highest peak resident size of the data nodes."""
    return max(read_peak_memory_mib(node["pid"]) for node in cluster.get_nodes(role="data"))


@contextlib.contextmanager
def start_router(endpoints, *options, address="127.0.0.1:6379"):
    """Yields the process of a router on `address`, once an endpoint has answered through it."""
    process = subprocess.Popen(
        [EXECUTABLE, "router", "--address", *endpoints, "--listen", address, *options],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )

    def has_endpoint():
        with contextlib.closing(Connection(address)) as connection:
            return connection.call("PING").startswith(("PONG", "NOAUTH"))

    try:
        wait_until(has_endpoint, 30, "the router's first endpoint")
        yield process
    finally:
        process.kill()
        process.wait()


class Proxy:
    """Forwards connections from `port` to `target`. While `drops_replies` is true, it discards the
    target's bytes. The target sees the connections come from `source_host`.
    """

    def __init__(self, port, target, source_host="127.0.0.1"):
        self.source_host = source_host
        self.address, self.target = f"127.0.0.1:{port}", target
        self.drops_replies = False
        self.sockets = []
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            server = socket.create_connection(
                split_address(self.target), None, (self.source_host, 0)
            )
            self.sockets += [client, server]
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.forward_bytes,
                    args=(source, destination, source is server),
                    daemon=True,
                ).start()

    def forward_bytes(self, source, destination, has_replies):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if not (has_replies and self.drops_replies):
                    destination.sendall(data)
        shut_down_sockets([source, destination])

    def close_connections(self):
        sockets, self.sockets = self.sockets, []
        shut_down_sockets(sockets)


def shut_down_sockets(sockets):
    for connection in sockets:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def run_timed_out_permission_checks(connection, prefix, has_local_function):
    """Runs a script that calls redis.acl_check_cmd for keys with `prefix` until its time limit
    stops it.
    """
    declarations = (
        "local prefix = ARGV[1] local function make_name(index) return prefix .."
        " tostring(index) end"
        if has_local_function
        else "local prefix = ARGV[1] local count = 0"
    )
    name = "make_name(index)" if has_local_function else "prefix .. index"
    script = f"{declarations} for index = 1, 1e12 do redis.acl_check_cmd('GET', {name}) end"
    reply = connection.call("EVAL", script, 1, "game:key", prefix)
    if not isinstance(reply, ErrorReply):
        raise SetupError(f"the script got {reply!r} instead of an error")
