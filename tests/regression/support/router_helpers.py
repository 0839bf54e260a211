"""Helpers for the scripts on `keelkv router`."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
import urllib.request

from regression.scenario import EXECUTABLE, Connection, ErrorReply, SetupError, wait_until

MIB = 1 << 20


def call_checked(connection, *arguments):
    reply = connection.call(*arguments)
    if isinstance(reply, ErrorReply):
        raise SetupError(f"{arguments[0]} failed: {reply[:200]}")
    return reply


def encode_request(*arguments):
    parts = [
        argument if isinstance(argument, bytes) else str(argument).encode()
        for argument in arguments
    ]
    return b"*%d\r\n" % len(parts) + b"".join(
        b"$%d\r\n%s\r\n" % (len(part), part) for part in parts
    )


def get_endpoint(cluster, node_name, kind="cluster"):
    """Returns the endpoint of the data node `node_name`, such as data-a1. `kind` is cluster or
    standalone.
    """
    site = next(site for site in cluster.get_status()["sites"] if site["name"] == node_name[5])
    return site[f"{kind}_endpoints"][int(node_name[6:]) - 1]


def get_pid(cluster, node_name):
    return cluster.get_nodes(name=node_name)[0]["pid"]


def count_blocked_clients(address):
    with contextlib.closing(Connection(address)) as connection:
        lines = call_checked(connection, "CLIENT", "LIST").splitlines()
    return sum(
        "b" in line.partition(" flags=")[2].split()[0] for line in lines if " flags=" in line
    )


def try_watched_transaction(connection):
    """Returns whether a transaction commits 2 s after its WATCH of an unchanged key."""
    connection.call("WATCH", "other")
    time.sleep(2)
    connection.call("MULTI")
    connection.call("SET", "other", "value")
    return connection.call("EXEC") == ["OK"]


@contextlib.contextmanager
def suspend_process(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


class RouterProcess:
    """Runs `keelkv router` for `endpoints`, and waits until it uses one of them."""

    def __init__(
        self, endpoints, *options, port=6379, metrics_port=9379, log_file=subprocess.DEVNULL
    ):
        self.address, self.metrics_address = f"127.0.0.1:{port}", f"127.0.0.1:{metrics_port}"
        self.process = subprocess.Popen(
            [
                EXECUTABLE,
                "router",
                "--address",
                *endpoints,
                "--listen",
                self.address,
                "--metrics-address",
                self.metrics_address,
                *map(str, options),
            ],
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
        )

    def __enter__(self):
        try:
            wait_until(self.find_active_node, 30, "the router's first endpoint")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def read_metrics(self):
        """Returns the value of each sample by its name and labels."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.metrics_address}/metrics", timeout=5) as response:
            samples = [
                line.rpartition(" ")
                for line in response.read().decode().splitlines()
                if line[:1] not in "#"
            ]
        return {name: float(value) for name, _, value in samples}

    def sum_metric(self, name):
        return sum(
            value for key, value in self.read_metrics().items() if key.partition("{")[0] == name
        )

    def find_active_node(self):
        """Returns the name of the node whose endpoint carries the router's clients."""
        for name, value in self.read_metrics().items():
            if name.startswith("keelkv_router_endpoint_active{") and value == 1:
                return name.partition('node="')[2].partition('"')[0]
        return None

    def wait_for_node(self, node_name):
        wait_until(
            lambda: self.find_active_node() == node_name, 90, f"the router's use of {node_name}"
        )


class Proxy:
    """Forwards connections from `port` to `target`. `bytes_per_second` limits each direction of
    each connection.
    """

    def __init__(self, port, target, bytes_per_second=None):
        self.address, self.target, self.bytes_per_second = (
            f"127.0.0.1:{port}",
            target,
            bytes_per_second,
        )
        self.passes_replies = threading.Event()
        self.passes_replies.set()
        self.sockets = []
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        host, port = self.target.rsplit(":", 1)
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection((host, int(port)))
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.forward_bytes,
                    args=(source, destination, source is server),
                    daemon=True,
                ).start()

    def forward_bytes(self, source, destination, has_replies):
        next_time = 0
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if has_replies:
                    self.passes_replies.wait()
                destination.sendall(data)
                if self.bytes_per_second:
                    next_time = (
                        max(next_time, time.monotonic() - 0.005) + len(data) / self.bytes_per_second
                    )
                    time.sleep(max(0, next_time - time.monotonic()))
        shut_down_sockets([source, destination])

    def close_connections(self):
        sockets, self.sockets = self.sockets, []
        shut_down_sockets(sockets)


def shut_down_sockets(sockets):
    for connection in sockets:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
