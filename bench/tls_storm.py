#!/usr/bin/python3
"""Measures how long TLS clients with a connect timeout take to connect to one node at once, and
the latency of that node's other clients meanwhile. The certificate has an ECDSA key.

usage: PYTHONPATH=tests:bench python3 bench/tls_storm.py [--clients N] [--timeout SECONDS]
"""

import argparse
import os
import resource
import selectors
import socket
import ssl
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from typing import Any

from comparison.measuring import load_data, start_bench
from comparison.servers import GENERATOR_CORES, start_keelkv
from comparison.timeline import list_samples, summarize_p99
from harness.resp import split_address

QUIET_S = 5
MAX_STORM_S = 45
RETRY_DELAY_S = 0.5
# A process that began all its connections before it read any answer would time out by itself.
MAX_CONNECTS_PER_POLL = 50
LOAD_CORE_COUNT = 2


class StormClient:
    """Connects without resuming a session, and retries until a PING has its reply."""

    def __init__(self, context: ssl.SSLContext, selector: selectors.BaseSelector) -> None:
        self._context, self._selector = context, selector
        self._has_sent_ping = False
        self.socket: ssl.SSLSocket | None = None
        self.deadline = 0.0
        self.is_connected = False

    def connect(self, address: str, timeout_s: float) -> None:
        self.deadline = time.monotonic() + timeout_s
        try:
            plain_socket = socket.create_connection(split_address(address), timeout_s)
            plain_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain_socket.setblocking(False)
            self.socket = self._context.wrap_socket(plain_socket, do_handshake_on_connect=False)
        except OSError:
            return
        self._has_sent_ping = False
        self._selector.register(self.socket, selectors.EVENT_READ, self)
        self.handle_input()

    def close(self) -> None:
        assert self.socket is not None
        self._selector.unregister(self.socket)
        self.socket.close()
        self.socket, self.deadline = None, time.monotonic() + RETRY_DELAY_S

    def handle_input(self) -> None:
        assert self.socket is not None
        try:
            if not self._has_sent_ping:
                self.socket.do_handshake()
                self.socket.sendall(b"PING\r\n")
                self._has_sent_ping = True
            self.is_connected = self.socket.recv(100) == b"+PONG\r\n"
        except ssl.SSLWantReadError:
            return
        except OSError:
            pass
        if self.is_connected:
            self._selector.unregister(self.socket)
        else:
            self.close()


# The connections stay open until their process ends.
_clients: list[StormClient] = []


def connect_clients(address: str, client_count: int, timeout_s: float) -> tuple[int, int]:
    """Returns the numbers of connected clients and of attempts."""
    os.sched_setaffinity(0, GENERATOR_CORES[LOAD_CORE_COUNT:] or GENERATOR_CORES)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    selector = selectors.DefaultSelector()
    waiting_clients = [StormClient(context, selector) for _ in range(client_count)]
    _clients.extend(waiting_clients)
    attempt_count, end_time = 0, time.monotonic() + MAX_STORM_S
    while waiting_clients and time.monotonic() < end_time:
        for key, _ in selector.select(0.005):
            key.data.handle_input()
        now = time.monotonic()
        waiting_clients = [client for client in waiting_clients if not client.is_connected]
        due_clients = [client for client in waiting_clients if client.deadline < now]
        for client in due_clients[:MAX_CONNECTS_PER_POLL]:
            if client.socket:
                client.close()
            else:
                client.connect(address, timeout_s)
                attempt_count += 1
    return client_count - len(waiting_clients), attempt_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=12_000)
    parser.add_argument("--timeout", type=float, default=2)
    arguments = parser.parse_args()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    process_count = max(len(GENERATOR_CORES) - LOAD_CORE_COUNT, 1)
    counts = [len(range(index, arguments.clients, process_count)) for index in range(process_count)]
    with start_keelkv(uses_tls=True) as server:
        address = server.cluster.wait_for_primary()["address"]
        options: dict[str, Any] = {"workload": "strings", "connections": 64, "threads": 1}
        # Without pipelining, the generator would queue once a request takes over 6 ms.
        options = load_data(server, pipeline=16, **options)
        with (
            start_bench(server, rate=10_000, duration=300, report_interval=0.5, **options) as bench,
            ProcessPoolExecutor(process_count, get_context("spawn")) as executor,
        ):
            list(executor.map(time.sleep, [1] * process_count))
            bench.wait_until_measuring()
            time.sleep(QUIET_S)
            start_unix_s = time.time()
            futures = [
                executor.submit(connect_clients, address, count, arguments.timeout)
                for count in counts
            ]
            results = [future.result() for future in futures]
            end_unix_s = time.time()
            run = bench.finish()["measurements"][0]
    quiet_ms, _ = summarize_p99(list_samples(run, start_unix_s - QUIET_S, start_unix_s))
    storm_ms, worst_ms = summarize_p99(list_samples(run, start_unix_s, end_unix_s + 0.5))
    print(
        f"other clients' write p99: {quiet_ms:.2f} ms before, {storm_ms:.2f} ms in the storm "
        f"({storm_ms / quiet_ms:.2f}x), {worst_ms:.2f} ms in its worst 0.5 s; "
        f"{run['errors']} errors"
    )
    print(
        f"connected {sum(count for count, _ in results)} of {arguments.clients} clients with "
        f"{sum(count for _, count in results)} attempts in {end_unix_s - start_unix_s:.1f} s"
    )


if __name__ == "__main__":
    main()
