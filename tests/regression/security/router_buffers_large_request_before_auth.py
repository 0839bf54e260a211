"""A router applies no input limit before AUTH, so such clients make it evict an authenticated one.

1. A cluster has a password, and a router has a --max-memory of 64 MiB.
2. An authenticated client has sent the first 8 MiB of a SET of 10 MiB.
3. 20 connections without a password each send the first 4 MiB of an argument. An endpoint refuses
   that at its header, because the limit before AUTH is 16 KiB. In the control they connect to the
   endpoint instead.
4. Each of them must be refused or closed, and the SET must succeed.
"""

import contextlib

from regression.support.guard_helpers import (
    MIB,
    connect_as_user,
    get_endpoint,
    open_socket,
    start_protected_cluster,
    start_router,
)
from regression.scenario import IS_CONTROL, run_main

ROUTER_ADDRESS = "127.0.0.1:6379"
CONNECTION_COUNT = 20


def encode_set_header(value_bytes):
    return b"*3\r\n$3\r\nSET\r\n$3\r\nkey\r\n$%d\r\n" % value_bytes


def send_incomplete_request(address):
    connection = open_socket(address, 2)
    with contextlib.suppress(OSError):
        connection.sendall(encode_set_header(400 * MIB) + bytes(4 * MIB))
    return connection


def has_protocol_error(connection):
    """Returns whether `connection` gets a protocol error or is closed, within its timeout."""
    try:
        return connection.recv(4096)[:4] in (b"", b"-ERR")
    except TimeoutError:
        return False
    except OSError:
        return True


def main():
    with start_protected_cluster(1) as cluster:
        endpoint = get_endpoint(cluster, "a")
        with start_router([endpoint], "--max-memory", "64MiB", "--silence-timeout", "5s"):
            writer = connect_as_user(ROUTER_ADDRESS)
            writer.socket.sendall(encode_set_header(10 * MIB) + bytes(8 * MIB))
            address = endpoint if IS_CONTROL else ROUTER_ADDRESS
            connections = [send_incomplete_request(address) for _ in range(CONNECTION_COUNT)]
            refusal_count = sum(map(has_protocol_error, connections))
            with contextlib.suppress(OSError):
                writer.socket.sendall(bytes(2 * MIB) + b"\r\n")
            reply = writer.receive()
    return (
        refusal_count == CONNECTION_COUNT and reply == "OK",
        (
            f"expected {CONNECTION_COUNT} protocol errors and OK for the authenticated SET; "
            f"got {refusal_count} and {reply[:120]!r}"
        ),
    )


run_main(main)
