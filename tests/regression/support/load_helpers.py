"""Helpers for the scripts that load a cluster with many connections from one thread."""

import collections
import resource
import select
import socket
import time
from pathlib import Path

from regression.scenario import ErrorReply, SetupError

MIB = 1 << 20
CLOSED = "closed"
SUCCESS = "success"


def raise_file_limit():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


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


def get_cluster_endpoints(cluster):
    """Returns the cluster endpoints of the sites a, b and c, in that order."""
    return [
        address for site in cluster.get_status()["sites"] for address in site["cluster_endpoints"]
    ]


def get_data_node_pids(cluster):
    return {node["name"]: node["pid"] for node in cluster.get_nodes(role="data")}


def read_memory_mib(pid, field="VmRSS"):
    """Returns a field of /proc/PID/status. VmHWM is the peak of the resident size."""
    line = next(
        line
        for line in Path(f"/proc/{pid}/status").read_text().splitlines()
        if line.startswith(field)
    )
    return int(line.split()[1]) // 1024


def count_blocked_clients(connection):
    return int(
        call_checked(connection, "INFO", "clients").partition("blocked_clients:")[2].split()[0]
    )


def find_reply_end(buffer, offset):
    """Returns the offset behind the RESP2 reply at `offset`, or -1 if that reply is incomplete."""
    line_end = buffer.find(b"\r\n", offset)
    if line_end < 0:
        return -1
    kind, end = buffer[offset : offset + 1], line_end + 2
    length = int(buffer[offset + 1 : line_end]) if kind in (b"$", b"*") else -1
    if kind == b"$" and length >= 0:
        return end + length + 2 if len(buffer) >= end + length + 2 else -1
    for _ in range(length):
        if (end := find_reply_end(buffer, end)) < 0:
            break
    return end


class PooledClient:
    def __init__(self, address, label, make_request, depth):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), 30)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.setblocking(False)
        self.label, self.make_request, self.depth = label, make_request, depth
        self.input, self.output, self.pending_count = bytearray(), bytearray(), 0


class ClientPool:
    """Reads every reply at once. `outcomes[label]` counts SUCCESS, CLOSED and the code of each
    error.
    """

    def __init__(self, error_delay_s=0.1):
        self.epoll, self.clients, self.error_delay_s = select.epoll(), {}, error_delay_s
        self.outcomes = collections.defaultdict(collections.Counter)
        self.delayed_clients = collections.deque()

    def add_clients(self, address, label, count, make_request=None, depth=1):
        """With `make_request`, each client keeps `depth` requests in flight once start_clients()
        was called.
        """
        clients = [PooledClient(address, label, make_request, depth) for _ in range(count)]
        for client in clients:
            self.clients[client.socket.fileno()] = client
            self.epoll.register(client.socket, select.EPOLLIN)
        return clients

    def start_clients(self, clients):
        for client in clients:
            while client.make_request and client.pending_count < client.depth:
                client.output += client.make_request()
                client.pending_count += 1
            self.flush_output(client)

    def send_request(self, client, request):
        client.output += request
        client.pending_count += 1
        self.flush_output(client)

    def close_clients(self, clients):
        for client in clients:
            if self.clients.pop(client.socket.fileno(), None):
                client.socket.close()

    def flush_output(self, client):
        if client.output and client.socket.fileno() >= 0:
            try:
                del client.output[: client.socket.send(client.output)]
            except BlockingIOError:
                pass
            except OSError:
                client.output.clear()
            self.epoll.modify(
                client.socket, select.EPOLLIN | (select.EPOLLOUT if client.output else 0)
            )

    def read_replies(self, client):
        try:
            data = client.socket.recv(MIB)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        if not data:
            self.outcomes[client.label][CLOSED] += client.pending_count
            return self.close_clients([client])
        client.input += data
        offset, has_error = 0, False
        while offset < len(client.input) and (end := find_reply_end(client.input, offset)) >= 0:
            is_error = client.input[offset : offset + 1] == b"-"
            outcome = client.input[offset + 1 : end].split()[0].decode() if is_error else SUCCESS
            self.outcomes[client.label][outcome] += 1
            client.pending_count -= 1
            offset, has_error = end, has_error or is_error
        del client.input[:offset]
        if has_error:
            self.delayed_clients.append((time.monotonic() + self.error_delay_s, client))
        else:
            self.start_clients([client])

    def run_clients(self, timeout_s, is_done=lambda: False):
        """Returns whether `is_done` became true within `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while not is_done():
            if time.monotonic() >= deadline:
                return False
            while self.delayed_clients and self.delayed_clients[0][0] <= time.monotonic():
                self.start_clients([self.delayed_clients.popleft()[1]])
            for descriptor, _ in self.epoll.poll(0.005):
                if client := self.clients.get(descriptor):
                    self.flush_output(client)
                    self.read_replies(client)
        return True
