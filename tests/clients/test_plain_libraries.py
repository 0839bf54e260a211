"""Libraries and tools that assume one Redis work on the standalone endpoint and its router."""

import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from harness import Connection, encode_command, find_tool
from harness.keyspace import add_keys
from harness.resp import split_address
from harness.stock_clients import CLIENTS_DIRECTORY

TIMEOUT_S = 180
EXPECTED_RESULTS = {
    "socket.io": {"scores": list(range(20)), "socketCount": 2},
    "rate-limiter": {"allowed": 60, "limited": 140},
    "bullmq": {"results": [[1, 2, 3, 4]] * 3, "errors": []},
    "connect-redis": {"gold": 4950, "remainingCount": 0},
    "redlock": {"gold": ["12"] * 3},
    "colyseus": {"roomCount": 3, "common": ["ann"]},
    "django": {"isEqual": True, "deletedCount": 150, "remainingCount": 50, "patternCount": 50},
}
# The requests of these span shards.
CROSS_SHARD_LIBRARIES = [
    ("connect-redis", "node-redis"),
    ("redlock", "ioredis"),
    ("colyseus", "ioredis"),
    ("django", "redis-py"),
]


@pytest.fixture(scope="module", params=["standalone", "router"])
def addresses(request, routed_cluster):
    return routed_cluster.get_entry_addresses(request.param)[:2]


def run_program(*command, standard_input=b""):
    result = subprocess.run(command, input=standard_input, capture_output=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout.decode()


def check_library(library, client, addresses):
    command = ["node", CLIENTS_DIRECTORY / "plain_libraries.mjs", library, client, *addresses]
    if library == "django":
        command = [sys.executable, CLIENTS_DIRECTORY / "django_cache.py", addresses[0]]
    assert json.loads(run_program(*command)) == EXPECTED_RESULTS[library]


def run_cli(address, *arguments, standard_input=b""):
    host, port = split_address(address)
    command = [find_tool("redis-cli"), "-h", host, "-p", str(port), *arguments]
    return run_program(*command, standard_input=standard_input)


@pytest.mark.parametrize(
    "library, client",
    [
        ("socket.io", "ioredis"),
        ("socket.io", "node-redis"),
        ("rate-limiter", "ioredis"),
        ("rate-limiter", "node-redis"),
        ("bullmq", "ioredis"),
        *CROSS_SHARD_LIBRARIES,
    ],
)
def test_library_works_with_a_plain_client(addresses, library, client):
    check_library(library, client, addresses)


@pytest.mark.prefers_memory
def test_libraries_work_through_failovers(start_cluster):
    cluster = start_cluster(shard_count=6, settings={"server.write_timeout": "20s"})
    addresses = [cluster.get_endpoints("standalone", site)[0] for site in "ac"]
    stop_event = Event()

    def repeat_check(library, client):
        check_library(library, client, addresses)
        while not stop_event.is_set():
            check_library(library, client, addresses)

    with ThreadPoolExecutor(len(CROSS_SHARD_LIBRARIES)) as pool:
        futures = [pool.submit(repeat_check, *library) for library in CROSS_SHARD_LIBRARIES]
        try:
            for _ in range(2):
                cluster.run_cluster("rebalance")
                cluster.kill_nodes("data-b1")
                cluster.start_nodes("data-b1")
                cluster.wait_until_healthy()
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def test_redis_cli_covers_the_cluster(addresses):
    address = addresses[0]
    with Connection(address) as connection:
        connection.execute("FLUSHALL")
        keys = add_keys(connection, 50)
    commands = [("RPUSH", f"list:{index % 5}", index) for index in range(100)]
    commands.append(("SET", "large", "x" * 5000))
    standard_input = b"".join(encode_command(*command) for command in commands)
    assert "errors: 0, replies: 101" in run_cli(address, "--pipe", standard_input=standard_input)
    assert sorted(run_cli(address, "--scan", "--pattern", "key:*").split()) == keys
    for option in ("--bigkeys", "--memkeys"):
        output = run_cli(address, option)
        assert "Sampled 56 keys" in output
        assert re.search(r"Biggest string found \S*large\S* has", output)
