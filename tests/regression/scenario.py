"""Adapts the package `harness` for the regression scripts, and gives them their exit status.

The clients return errors and timeouts as values, and `Cluster` uses fixed ports, because each
script has its own network namespace.
"""

import contextlib
import json
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import harness
from harness import KEELKV, ReplyError, encode_command
from harness.paths import find_memory_directory
from harness.resp import ReplyParser, split_address

EXECUTABLE = KEELKV
# Python itself exits with 1 after an exception, and with 2 after a usage error.
BROKEN_PROMISE_STATUS = 3
IS_CONTROL = "--control" in sys.argv
OUTPUT_TAIL_LINE_COUNT = 30
# The last lines of each process of the stopped clusters, for the report of a failure.
output_tails = []


class SetupError(Exception):
    pass


class ErrorReply(str):
    pass


NO_REPLY = ErrorReply("no reply")


def run_main(main):
    """Runs `main`, which returns (promise_holds, description). An exception is a failed setup."""
    # All three sites share one disk, so no quorum avoids its stalls. Only the scripts about the
    # log's storage need it.
    if Path(sys.argv[0]).parent.name != "log":
        tempfile.tempdir = find_memory_directory()
    promise_holds = False
    try:
        promise_holds, description = main()
    finally:
        if not promise_holds:
            print(*output_tails, sep="\n", flush=True)
    print(description)
    sys.exit(0 if promise_holds else BROKEN_PROMISE_STATUS)


def poll_until(predicate, timeout_s):
    """Returns the first true result of `predicate`, or None after `timeout_s`."""

    def evaluate_predicate():
        with contextlib.suppress(OSError):
            return predicate()

    with contextlib.suppress(TimeoutError):
        return harness.wait_until(evaluate_predicate, "the predicate holds", timeout_s, 0.05)


def wait_until(predicate, timeout_s, description):
    if result := poll_until(predicate, timeout_s):
        return result
    raise SetupError(f"timed out after {timeout_s} s waiting for {description}")


def run_keelkv(*arguments, check=True, timeout_s=120, **options):
    result = subprocess.run(
        [EXECUTABLE, *map(str, arguments)],
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout_s,
        **options,
    )
    if check and result.returncode:
        raise SetupError(
            f"keelkv {' '.join(map(str, arguments[:2]))} failed: {result.stderr.strip()[-300:]}"
        )
    return result


def wait_until_nodes_are_reachable(address):
    """Waits until the data node at `address` reaches every node of its configuration."""

    def are_nodes_reachable():
        output = run_keelkv("cluster", "status", "--address", address, "--json", check=False).stdout
        return output and all(node["is_reachable"] for node in json.loads(output)["nodes"])

    wait_until(are_nodes_reachable, 60, f"{address} to reach the other nodes")


def convert_reply(reply):
    """Returns `reply` with its errors as ErrorReply, and its maps as flat lists."""
    if isinstance(reply, dict):
        reply = [element for pair in reply.items() for element in pair]
    if isinstance(reply, list):
        return [convert_reply(element) for element in reply]
    return ErrorReply(reply.message) if isinstance(reply, ReplyError) else reply


class Connection:
    """A RESP2 and RESP3 client. It reads no further than a reply's end, so a script can also use
    `stream` directly.
    """

    def __init__(self, address, timeout_s=5):
        self.socket = socket.create_connection(split_address(address), timeout_s)
        self.stream = self.socket.makefile("rb")

    def close(self):
        self.stream.close()
        self.socket.close()

    def send(self, *arguments):
        self.socket.sendall(encode_command(*arguments))

    def receive(self):
        """Returns the next reply, or NO_REPLY after a timeout or disconnect, which ends this
        connection's use.
        """
        try:
            return convert_reply(ReplyParser(self._read_line).parse_reply())
        except OSError:
            return NO_REPLY

    def _read_line(self):
        if line := self.stream.readline():
            return line
        raise ConnectionError("the server closed the connection")

    def call(self, *arguments):
        self.send(*arguments)
        return self.receive()


class Router:
    """Follows MOVED and retries "not executed" replies. It never resends a request that got no
    reply.
    """

    def __init__(self, addresses, timeout_s=5):
        self.addresses, self.timeout_s, self.connection = addresses, timeout_s, None

    def call(self, *arguments, deadline_s=20):
        deadline, address, reply = time.monotonic() + deadline_s, None, NO_REPLY
        while time.monotonic() < deadline:
            try:
                self.connection = self.connection or Connection(
                    address or random.choice(self.addresses), self.timeout_s
                )
                reply = self.connection.call(*arguments)
            except OSError:
                self.connection, address, reply = None, None, NO_REPLY
                time.sleep(0.02)
                continue
            if not isinstance(reply, ErrorReply):
                break
            if reply is NO_REPLY:
                self.connection = None
            if not reply.startswith(("MOVED", "CLUSTERDOWN", "LOADING", "TRYAGAIN")):
                break
            self.connection, address = None, reply.split()[2] if reply.startswith("MOVED") else None
            time.sleep(0.005)
        return reply


class Cluster:
    """`keelkv local up` in a temporary directory."""

    def __init__(self, shard_count, *options, base_port=7000):
        self.directory = tempfile.mkdtemp(prefix="cluster-")
        self.address = f"127.0.0.1:{base_port}"
        self.options = ["--shards", shard_count, "--base-port", base_port, "--detach", *options]

    def __enter__(self):
        try:
            self.run_local("up", *self.options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for path in sorted(Path(self.directory).glob("output/*.log")):
            lines = path.read_text(errors="replace").splitlines()[-OUTPUT_TAIL_LINE_COUNT:]
            output_tails.append("\n".join([f"==> {path}", *lines]))
        self.run_local("down", check=False)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_local(self, verb, *arguments, **options):
        return run_keelkv(
            "local", verb, "--directory", self.directory, *arguments, **options
        ).stdout

    def get_status(self):
        return json.loads(self.run_local("status", "--json"))

    def get_nodes(self, **attributes):
        return [node for node in self.get_status()["nodes"] if attributes.items() <= node.items()]

    def get_shard(self, shard_index=0):
        shards = self.get_status()["shards"]
        return shards[shard_index] if shard_index < len(shards) else {}

    def get_primary(self, shard_index=0):
        """Waits for the end of an election or handover."""
        return wait_until(lambda: self.get_shard(shard_index).get("primary"), 60, "a primary")

    def get_addresses(self, shard_index=0):
        shard = self.get_status()["shards"][shard_index]
        return [copy["address"] for copy in [shard["primary"], *shard["replicas"]] if copy]

    def wait_until_healthy(self, timeout_s=60):
        wait_until(lambda: not self.get_status()["problems"], timeout_s, "a healthy cluster")


class HealthyCluster(Cluster):
    """A cluster whose start waits until its status lists no problem."""

    def __enter__(self):
        super().__enter__()
        try:
            self.wait_until_healthy()
        except BaseException:
            self.__exit__()
            raise
        return self
