"""Libraries and tools that assume one Redis work on the standalone endpoint and its router."""

import json
import re
import subprocess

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
}


@pytest.fixture(scope="module", params=["standalone", "router"])
def addresses(request, routed_cluster):
    return routed_cluster.get_entry_addresses(request.param)[:2]


def run_program(*command, standard_input=b""):
    result = subprocess.run(command, input=standard_input, capture_output=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout.decode()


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
    ],
)
def test_library_works_with_a_plain_client(addresses, library, client):
    program = CLIENTS_DIRECTORY / "plain_libraries.mjs"
    output = run_program("node", program, library, client, *addresses)
    assert json.loads(output) == EXPECTED_RESULTS[library]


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
