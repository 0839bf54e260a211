"""Implements a proxy for the primary of a one-shard cluster that can deliver requests a second
time.
"""

import socket
import socketserver
import threading
from contextlib import suppress

from harness.resp import Connection, split_address, wait_for_input


class RecordingProxy:
    """Records what each client sends, and replaces the primary's port in CLUSTER SLOTS."""

    def __init__(self, primary_address: str) -> None:
        self._primary_address = primary_address
        self._recordings: list[bytearray] = []
        forward_connection = self._forward_connection

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with suppress(ConnectionError):
                    forward_connection(self.request)

        host, _ = split_address(primary_address)
        self._server = socketserver.ThreadingTCPServer((host, 0), Handler)
        self._server.daemon_threads = True
        self._port = self._server.server_address[1]
        self.seed_addresses = [f"{host}:{self._port}"]

    def inspect_recording(self, recording: bytearray) -> None:
        """Precedes the forwarding of new bytes. A ConnectionError closes the connection."""

    def forward_request(self, primary: socket.socket, data: bytes) -> None:
        primary.sendall(data)

    def list_recordings(self) -> list[bytes]:
        return [bytes(recording) for recording in self._recordings]

    def replay_recordings(self, recordings: list[bytes]) -> None:
        """Returns once the primary has answered every request of `recordings`."""
        with Connection(self._primary_address) as primary:
            primary.socket.sendall(b"".join(recordings))
            primary.send_command("ECHO", "replayed")
            while primary.read_reply() != "replayed":
                pass

    def __enter__(self) -> "RecordingProxy":
        threading.Thread(target=self._server.serve_forever).start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._server.shutdown()
        self._server.server_close()

    def _forward_connection(self, client: socket.socket) -> None:
        recording = bytearray()
        self._recordings.append(recording)
        host, port = split_address(self._primary_address)
        old_endpoint = f"{host}\r\n:{port}\r\n".encode()
        new_endpoint = f"{host}\r\n:{self._port}\r\n".encode()
        with socket.create_connection((host, port)) as primary:
            while True:
                sender = wait_for_input([primary, client], None)[0]
                data = sender.recv(1 << 16)
                if not data:
                    return
                if sender is client:
                    recording += data
                    self.inspect_recording(recording)
                    self.forward_request(primary, data)
                else:
                    client.sendall(data.replace(old_endpoint, new_endpoint))
