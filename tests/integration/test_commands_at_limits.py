"""Every command of the table runs on large values, close to the memory limit or the disk limit.

Each request must get a reply, keep resident memory within 110% of max_memory, change nothing if it
is refused, and make no other client's write fail. So a new command that allocates without
announce_allocation() or reserve_result_memory() fails here.
"""

import queue
import threading
import time
from contextlib import suppress

import pytest

from harness import SITES, Connection, wait_until
from harness.command_requests import generate_requests, read_syntax_lines
from harness.limits import (
    MIB,
    execute_concurrently,
    is_out_of_memory,
    list_data_node_pids,
    read_peak_resident_bytes,
    record_write_failures,
)
from harness.metrics import get_metrics_address, read_metrics
from harness.paths import KEELKV_INSTRUMENTED
from harness.resp import DEFAULT_TIMEOUT_S

MAX_MEMORY_BYTES = 224 * MIB
SETTINGS = {
    "memory": {"data_nodes.max_memory": "224MiB", "log.journal_size": "16MiB"},
    "disk": {"log_nodes.max_disk_size": "54MiB", "log.journal_size": "8MiB"},
}
# A large value has about 25 MiB, which is more than the free memory and the margin together.
SIZE = 200_000
STRING_BYTES = 25 * MIB
FREE_MEMORY_BYTES = 10 * MIB
BATCH_SIZE = 5000
# An element has 80 bytes, and compresses to half of that.
ELEMENT = "redis.sha1hex(i) .. redis.sha1hex(-i)"
STRING_CALL = f"'SETRANGE', KEYS[1], (i - 1) * {STRING_BYTES // SIZE}, {ELEMENT}"
SORTED_SET_CALL = f"'ZADD', KEYS[1], 0, {ELEMENT}"

# For each section of the command reference: the call that adds element i to its large value, and
# the placeholders whose values differ from DEFAULT_VALUES.
FAMILIES = {
    "Strings": (STRING_CALL, {"key1 key2": ["{t}text"], "offset": ["0", str(2 * STRING_BYTES)]}),
    "Keys": (SORTED_SET_CALL, {}),
    "Hashes": (f"'HSET', KEYS[1], i, {ELEMENT}", {}),
    "Lists": (f"'RPUSH', KEYS[1], {ELEMENT}, 1, 1", {"pattern": ["nosort"]}),
    "Sets": (f"'SADD', KEYS[1], {ELEMENT}", {}),
    "Sorted sets": (SORTED_SET_CALL, {"min": ["0", "-"], "max": ["+inf", "+"]}),
    "Streams": (
        f"'XADD', KEYS[1], i, 'f', {ELEMENT}",
        {"start": ["-"], "end": ["+"], "id": ["1", ">"], "threshold": [str(SIZE * 2 // 3)]},
    ),
    "Geospatial indexes": (
        f"'GEOADD', KEYS[1], i / 1e5, 1, {ELEMENT}",
        {"unit": ["km"], "radius width height": ["1000"]},
    ),
    "Bitmaps": (STRING_CALL, {"type": ["u8"], "offset": ["0", str(16 * STRING_BYTES)]}),
}
DEFAULT_VALUES = {
    "key source": ["{t}a"],
    "destination newkey": ["{t}new"],
    "count": [str(SIZE * 2 // 5), str(SIZE), str(-4 * SIZE)],
    "start cursor db ttl index offset": ["0"],
    "end stop": ["-1", str(SIZE * 2 // 5)],
    "pattern": ["*"],
}
# These drop a whole value in constant time, and recreating it would take most of the test's time.
DISCARDING_COMMANDS = {
    *("SET", "SETEX", "PSETEX", "MSET", "MSETEX", "DEL", "UNLINK", "FLUSHALL", "FLUSHDB"),
    *("EXPIRE", "EXPIREAT", "PEXPIRE", "PEXPIREAT"),
}
# The commands of these sections use no large value.
OTHER_SECTIONS = {
    *("HyperLogLog", "Scripts and functions", "Transactions", "Pub/Sub", "Connections"),
    "Server and cluster",
}


class EagerConnection(Connection):
    """Receives on its own thread, because a node at its limit disconnects a client that leaves a
    large reply unread while it awaits or parses another.
    """

    def __init__(self, address):
        super().__init__(address, decode=False)
        self._chunks = queue.SimpleQueue()
        threading.Thread(target=self._receive_until_closed, daemon=True).start()

    def _receive_until_closed(self):
        with suppress(OSError):
            while True:
                with suppress(TimeoutError):
                    if not (chunk := self.socket.recv(4 * MIB)):
                        break
                    self._chunks.put(chunk)
        self._chunks.put(b"")

    def _receive_bytes(self):
        if chunk := self._chunks.get(timeout=DEFAULT_TIMEOUT_S):
            return chunk
        raise ConnectionError(f"{self.address} closed the connection")


def execute_until_accepted(connection, *request):
    def try_request():
        if is_out_of_memory(connection.execute_pipeline([request])[0]):
            connection.execute("LTRIM", "filler", 0, -1000)
            return False
        return True

    wait_until(try_request, f"there is room for {request[0]}")


def create_large_value(connection, family):
    connection.execute("DEL", "{t}a")
    script = f"for i = ARGV[1], ARGV[1] + {BATCH_SIZE - 1} do redis.call({FAMILIES[family][0]}) end"
    if FAMILIES[family][0] == STRING_CALL:
        execute_until_accepted(connection, "SETRANGE", "{t}a", STRING_BYTES, "x")
    for first_index in range(1, SIZE, BATCH_SIZE):
        execute_until_accepted(connection, "EVAL", script, 1, "{t}a", first_index)
    if family == "Streams":
        execute_until_accepted(connection, "XGROUP", "CREATE", "{t}a", 1, 0)


def fill_memory(addresses, connection):
    while True:
        used_bytes = max(read_metrics(node)["keelkv_used_memory_bytes"] for node in addresses)
        if used_bytes > MAX_MEMORY_BYTES - FREE_MEMORY_BYTES / 2:
            connection.execute("LTRIM", "filler", 0, -1000)
            time.sleep(0.02)
        elif used_bytes < MAX_MEMORY_BYTES - FREE_MEMORY_BYTES:
            connection.execute_pipeline([("RPUSH", "filler", *["x" * 400] * 100)] * 25)
        else:
            return


def find_violations(cluster, limit, family, max_choice_count):
    """Yields a description of each request that breaks a promise."""
    primaries = [EagerConnection(cluster.wait_for_primary()["address"]) for _ in range(2)]
    connection = primaries[0]
    addresses = [get_metrics_address(cluster, f"data-{site}1") for site in SITES]
    pids = list_data_node_pids(cluster)
    connection.execute("SETRANGE", "{t}text", 3000, "x")
    create_large_value(connection, family)
    requests = [
        request
        for syntax in read_syntax_lines()[family]
        if syntax.split()[0] not in DISCARDING_COMMANDS
        for request in generate_requests(
            syntax, [DEFAULT_VALUES, FAMILIES[family][1]], max_choice_count
        )
    ]
    refusal_count = 0
    has_long_log = True
    for request in requests:
        if limit == "memory":
            fill_memory(addresses, connection)
        elif has_long_log:
            cluster.run_cluster("snapshot")
            cluster.wait_until_healthy()
        execute_until_accepted(connection, "SET", "probe", 1)
        old_bytes = connection.execute("MEMORY", "USAGE", "{t}a")
        with record_write_failures(Connection(connection.address), "probe") as failures:
            replies = execute_concurrently([(primary, request) for primary in primaries])
        new_bytes, destination_bytes = (
            connection.execute("MEMORY", "USAGE", key) or 0 for key in ("{t}a", "{t}new")
        )
        peak_bytes = max(map(read_peak_resident_bytes, pids))
        if limit == "memory" and peak_bytes > 1.1 * MAX_MEMORY_BYTES:
            yield f"{request} took resident memory to {peak_bytes // MIB} MiB"
            return
        # A write that was accepted may have used up the memory, but must leave room on the disks.
        if failures and (limit == "disk" or new_bytes + destination_bytes < old_bytes + MIB):
            yield f"{request} made another write fail: {failures[0]}"
        if all(map(is_out_of_memory, replies)):
            refusal_count += 1
            if destination_bytes or abs(new_bytes - old_bytes) > MIB:
                yield f"{request} was refused, but has changed data"
        if connection.execute("EXISTS", "{t}a") == 0 and request[0].startswith("RENAME"):
            connection.execute("RENAME", "{t}new", "{t}a")
            continue
        connection.execute("DEL", "{t}new")
        is_changed = abs(new_bytes - old_bytes) > MIB or connection.execute("TTL", "{t}a") != -1
        has_long_log = is_changed or destination_bytes > MIB
        if is_changed:
            create_large_value(connection, family)
    if refusal_count == 0 and (limit == "memory" or family in ("Sets", "Sorted sets", "Bitmaps")):
        yield "no request has met the limit"


def test_every_command_family_is_covered():
    assert set(read_syntax_lines()) == set(FAMILIES) | OTHER_SECTIONS


@pytest.mark.parametrize(
    "family",
    [pytest.param(name, marks=[] if name == "Sets" else pytest.mark.soak) for name in FAMILIES],
)
@pytest.mark.parametrize("limit", SETTINGS)
def test_no_command_breaks_a_limit(start_cluster, limit, family):
    cluster = start_cluster(settings=SETTINGS[limit])
    epoch = cluster.get_shard()["epoch"]
    assert not (violations := list(find_violations(cluster, limit, family, 1))), "\n".join(
        violations
    )
    assert cluster.get_shard()["epoch"] == epoch


@pytest.mark.parametrize(
    ("limit", "bug", "symptom"),
    [
        ("memory", "bug_skip_memory_reservation", "took resident memory"),
        ("disk", "bug_skip_log_reservation", "made another write fail"),
    ],
)
def test_missing_reservation_is_found(start_cluster, limit, bug, symptom):
    cluster = start_cluster(
        settings=SETTINGS[limit], executable=KEELKV_INSTRUMENTED, environment={"KEELKV_ENABLE": bug}
    )
    assert any(symptom in violation for violation in find_violations(cluster, limit, "Sets", 0))
