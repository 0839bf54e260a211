"""Holds the first request with a given command, as a slow network does."""

import contextlib
import socket
import threading

PROXY_PORT = 8999


class DelayingProxy:
    """Stands for the network between the tool and the primary, so it puts its own port into the
    topology.
    """

    def __init__(self, target_port, delayed_command):
        self.target_port, self.delayed_command = target_port, delayed_command
        self.has_delayed, self.may_deliver = threading.Event(), threading.Event()
        self.listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], socket.create_connection(
                ("127.0.0.1", self.target_port)
            )
            threading.Thread(
                target=self.forward_requests, args=(client, server), daemon=True
            ).start()
            threading.Thread(
                target=self.forward_replies, args=(server, client), daemon=True
            ).start()

    def forward_requests(self, client, server):
        with contextlib.suppress(OSError):
            while data := client.recv(65536):
                if self.delayed_command in data and not self.has_delayed.is_set():
                    self.has_delayed.set()
                    self.may_deliver.wait()
                server.sendall(data)
            server.shutdown(socket.SHUT_WR)

    def forward_replies(self, server, client):
        with contextlib.suppress(OSError):
            while data := server.recv(65536):
                for port in (self.target_port, self.target_port + 300, self.target_port + 600):
                    data = data.replace(b":%d\r\n" % port, b":%d\r\n" % PROXY_PORT)
                client.sendall(data)
