"""Defines what only releases from 0.5.0 on store: the replies that a router has yet to acknowledge.

The frames are those that a router of release 0.5.0 sends (src/router/protocol.h).
"""

import struct

from harness import LocalCluster
from harness.resp import encode_command

RELEASES_WITHOUT_OUTCOMES = ("0.1.0", "0.1.1", "0.2.0", "0.3.0", "0.4.0")
ATTACH, OPEN_SESSION, REQUESTS = 0, 3, 4
SESSION_ID = 1
STAMP = 1_800_000_000_000_000


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_string(data: bytes) -> bytes:
    return encode_varint(len(data)) + data


def encode_frame(frame_type: int, body: bytes) -> bytes:
    return struct.pack("<IB", 1 + len(body), frame_type) + body


def pop_without_acknowledgement(cluster: LocalCluster, stage: str, is_resend: bool) -> None:
    """Asserts that the pop of the stage's router returns the first element of its queue."""
    secret = stage.encode().ljust(32, b".")
    attach = b"\x0a" + encode_string(secret) + bytes([0x10, 2 if is_resend else 1])
    header = bytes([SESSION_ID, 0]) + encode_varint(STAMP) + bytes([1, is_resend])
    with cluster.connect_to_endpoint("standalone") as link:
        assert link.execute("KEELKV", "ROUTE", 1) == "OK"
        link.socket.sendall(
            encode_frame(ATTACH, encode_string(attach))
            + encode_frame(OPEN_SESSION, encode_string(bytes([0x08, SESSION_ID])))
            + encode_frame(
                REQUESTS, header + encode_string(encode_command("LPOP", f"{stage}:queue"))
            )
        )
        output = b""
        while b"-element\r\n" not in output:
            data = link.socket.recv(65_536)
            assert data, output
            output += data
    assert b"first-element" in output


def write_outcome(cluster: LocalCluster, stage: str) -> None:
    with cluster.create_client() as client:
        client.execute("RPUSH", f"{stage}:queue", "first-element", "second-element")
    pop_without_acknowledgement(cluster, stage, is_resend=False)


def check_outcome(cluster: LocalCluster, stage: str) -> None:
    pop_without_acknowledgement(cluster, stage, is_resend=True)
    with cluster.create_client() as client:
        assert client.execute("LRANGE", f"{stage}:queue", 0, -1) == ["second-element"]
