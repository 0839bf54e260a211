"""After a short outage, a running router serves another cluster, and never returns to its own.

1. A router's first --address is a forwarder, which stands for a host name. A client writes a key
   through the router.
2. That address is given to a second cluster with another name, as when a retired machine is reused.
3. The data nodes of the first cluster restart. The control leaves that out.
4. Once they serve again, a new client of the router must read the key, and never a null reply.
"""

import contextlib
import socket
import subprocess
import threading

from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Cluster,
    Connection,
    ErrorReply,
    poll_until,
    run_main,
    wait_until,
)

FORWARDER_PORT, ROUTER_ADDRESS = 6390, "127.0.0.1:6379"
OPTIONS = ("--workers", "1", "--set", "log.journal_size=16MiB")
DATA_NODES = ("data-a1", "data-b1", "data-c1")


class Forwarder:
    def __init__(self, target):
        self.target, self.sockets = target, []
        self.listener = socket.create_server(("127.0.0.1", FORWARDER_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            host, port = self.target.rsplit(":", 1)
            try:
                server = socket.create_connection((host, int(port)))
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for pair in ((client, server), (server, client)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    def change_target(self, target):
        self.target = target
        sockets, self.sockets = self.sockets, []
        shut_down_sockets(sockets)


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
    shut_down_sockets([source, destination])


def shut_down_sockets(sockets):
    for connection in sockets:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def get_endpoints(cluster):
    return [site["standalone_endpoints"][0] for site in cluster.get_status()["sites"]]


def call_once(address, *arguments):
    with contextlib.closing(Connection(address)) as connection:
        return connection.call(*arguments)


def main():
    with Cluster(1, *OPTIONS) as cluster, Cluster(1, *OPTIONS, base_port=9000) as other_cluster:
        endpoints = get_endpoints(cluster)
        forwarder = Forwarder(endpoints[0])
        router = subprocess.Popen(
            [
                EXECUTABLE,
                "router",
                "--listen",
                ROUTER_ADDRESS,
                # The router must have the forwarder's first answer before that changes.
                "--silence-timeout",
                "10s",
                "--address",
                ",".join([f"127.0.0.1:{FORWARDER_PORT}", *endpoints[1:]]),
            ]
        )
        try:
            wait_until(
                lambda: call_once(ROUTER_ADDRESS, "SET", "gold", "100") == "OK",
                60,
                "a routed write",
            )
            forwarder.change_target(get_endpoints(other_cluster)[0])
            wait_until(
                lambda: call_once(ROUTER_ADDRESS, "GET", "gold") == "100", 30, "a routed read"
            )
            if not IS_CONTROL:
                cluster.run_local("kill", *DATA_NODES)
                poll_until(lambda: call_once(ROUTER_ADDRESS, "GET", "gold") is None, 10)
                cluster.run_local("start", *DATA_NODES)
                cluster.wait_until_healthy()
                wait_until(
                    lambda: call_once(endpoints[1], "GET", "gold") == "100",
                    60,
                    "the first cluster's key",
                )
            replies = []

            def read_key():
                replies.append(call_once(ROUTER_ADDRESS, "GET", "gold"))
                return replies[-1] == "100"

            poll_until(read_key, 20)
            values = {reply for reply in replies if not isinstance(reply, ErrorReply)}
            write_reply = call_once(ROUTER_ADDRESS, "SET", "match", "won")
            stored_value = call_once(endpoints[1], "GET", "match")
        finally:
            router.kill()
            router.wait()
    return (
        values == {"100"} and stored_value == "won",
        (
            "expected GET to return '100', and a routed write to reach the first cluster; GET"
            f" returned {values}, SET returned {write_reply!r}, and the first cluster has"
            f" {stored_value!r}"
        ),
    )


run_main(main)
