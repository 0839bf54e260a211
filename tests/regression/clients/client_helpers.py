"""Helpers for the scripts about site addresses, blocking commands, Pub/Sub and client tracking."""

import os
import queue
import socket
import threading

from regression.scenario import NO_REPLY, Connection, SetupError, run_keelkv, wait_until


class PushConnection(Connection):
    """A RESP3 connection whose thread separates pushes from replies, so that a timeout does not end
    its use.
    """

    def __init__(self, address):
        super().__init__(address)
        self.socket.settimeout(None)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.replies, self.pushes, self.is_closed = queue.Queue(), queue.Queue(), False
        threading.Thread(target=self.read_input, daemon=True).start()
        self.call("HELLO", 3)

    def read_input(self):
        try:
            while first_byte := self.stream.peek(1)[:1]:
                (self.pushes if first_byte == b">" else self.replies).put(self.receive())
        except (OSError, ValueError):
            pass
        self.is_closed = True
        self.replies.put(NO_REPLY)

    def close(self):
        self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()

    def get_reply(self, timeout_s=5):
        try:
            return self.replies.get(timeout=timeout_s)
        except queue.Empty:
            return NO_REPLY

    def get_push(self, timeout_s=5):
        try:
            return self.pushes.get(timeout=timeout_s)
        except queue.Empty:
            return None

    def call(self, *arguments):
        self.send(*arguments)
        return self.get_reply()

    def wait_for_invalidation(self, key, timeout_s):
        """Returns whether an invalidation of `key` or of all keys arrives, or the connection
        closes.
        """
        while push := self.get_push(timeout_s):
            if push[0] == "invalidate" and (push[1] is None or key in push[1]):
                return True
        return self.is_closed


def encode_commands(*commands):
    output = bytearray()
    for command in commands:
        parts = [part if isinstance(part, bytes) else str(part).encode() for part in command]
        output += b"*%d\r\n" % len(parts) + b"".join(
            b"$%d\r\n%s\r\n" % (len(part), part) for part in parts
        )
    return bytes(output)


def send_pipeline(connection, *commands):
    connection.socket.sendall(encode_commands(*commands))


def check_reply(actual, expected):
    if actual != expected:
        raise SetupError(f"expected the reply {expected!r}, got {actual!r}")


def get_site_addresses(cluster, site):
    return next(
        entry["client_addresses"]
        for entry in cluster.get_status()["sites"]
        if entry["name"] == site
    )


def get_site_address(cluster, site):
    return get_site_addresses(cluster, site)[0]


def send_signal(cluster, node_name, signal_number):
    os.kill(cluster.get_nodes(name=node_name)[0]["pid"], signal_number)


def hand_over_shard(cluster, node_name, shard_index=0):
    """Makes `node_name` the shard's primary with `cluster failover`, unless it is that already."""
    cluster.wait_until_healthy()
    if cluster.get_primary(shard_index)["node"] != node_name:
        run_keelkv(
            "cluster",
            "failover",
            "--address",
            cluster.address,
            "--shard",
            shard_index,
            "--to",
            node_name,
        )
        wait_until(
            lambda: (cluster.get_shard(shard_index).get("primary") or {}).get("node") == node_name,
            20,
            "the handover",
        )
