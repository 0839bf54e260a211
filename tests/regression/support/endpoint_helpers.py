"""Helpers for the scripts that use the data nodes' endpoints."""

import binascii
import itertools

from regression.scenario import ErrorReply, SetupError, run_keelkv

CLUSTER_OPTIONS = ("--workers", 2, "--set", "cluster.pin_threads=false")
SLOT_COUNT = 16384


def get_endpoint(cluster, site, kind="cluster"):
    site_status = next(entry for entry in cluster.get_status()["sites"] if entry["name"] == site)
    return site_status[f"{kind}_endpoints"][0]


def get_slot(tag):
    return binascii.crc_hqx(tag.strip("{}").encode(), 0) % SLOT_COUNT


def find_tag(first_slot, last_slot):
    """Returns a hash tag whose slot is in the inclusive range."""
    tags = (f"{{tag{number}}}" for number in itertools.count())
    return next(tag for tag in tags if first_slot <= get_slot(tag) <= last_slot)


def run_cluster_command(cluster, *arguments, **options):
    return run_keelkv("cluster", *arguments, "--address", cluster.address, **options)


def send_pipeline(connection, commands):
    """Sends all `commands` in one write."""
    request = b""
    for command in commands:
        parts = [str(argument).encode() for argument in command]
        request += b"*%d\r\n" % len(parts) + b"".join(
            b"$%d\r\n%s\r\n" % (len(part), part) for part in parts
        )
    connection.socket.sendall(request)


def call_pipeline(connection, commands):
    send_pipeline(connection, commands)
    return [connection.receive() for _ in commands]


def call_checked(connection, *arguments):
    reply = connection.call(*arguments)
    if isinstance(reply, ErrorReply):
        raise SetupError(f"{arguments[0]} failed: {reply}")
    return reply
