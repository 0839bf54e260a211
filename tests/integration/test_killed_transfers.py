"""Delivers a request of `keelkv import` or `restore` after another client's write."""

import socket
import subprocess
import threading
import time

import pytest

from harness import KEELKV, Connection, wait_until
from harness.backup import run_backup_once, run_tool
from harness.client_sites import get_site_addresses
from harness.recording_proxy import RecordingProxy
from harness.resp import wait_for_input
from test_import_export import LIBRARY, encode_file, encode_string_key
from test_key_repair import execute_all, record_time, repair_keys

LARGE_SIZE = 2_000_000
KEYS = ("{p}:small", "{p}:large", "{p}:created")
NEW_WRITES = [
    *[("SET", key, "new") for key in KEYS],
    ("FUNCTION", "LOAD", "REPLACE", LIBRARY.replace("42", "43")),
]


class HoldingProxy(RecordingProxy):
    """Holds the first request with `command_name` on its connection, until deliver_request()."""

    def __init__(self, primary_address: str, command_name: bytes) -> None:
        super().__init__(primary_address)
        self._command_name = command_name
        self._is_holding = threading.Event()
        self._may_deliver = threading.Event()
        self._is_answered = threading.Event()

    def forward_request(self, primary: socket.socket, data: bytes) -> None:
        if self._is_holding.is_set() or self._command_name not in data:
            return super().forward_request(primary, data)
        self._is_holding.set()
        self._may_deliver.wait()
        primary.sendall(data)
        wait_for_input([primary], None)
        self._is_answered.set()

    def start_tool(self, *arguments: object) -> "subprocess.Popen[bytes]":
        """Returns once the request is held."""
        command = [KEELKV, *map(str, arguments), "--address", self.seed_addresses[0]]
        process = subprocess.Popen(command)
        self.wait_for_request()
        return process

    def wait_for_request(self) -> None:
        wait_until(self._is_holding.is_set, "the tool sends the request")

    def deliver_request(self) -> None:
        self._may_deliver.set()
        wait_until(self._is_answered.is_set, "the primary answers the request")


@pytest.fixture
def input_path(tmp_path):
    library = b"\xf5\x40" + bytes([len(LIBRARY)]) + LIBRARY.encode()
    large_string = b"\0\x09{p}:large\x80" + LARGE_SIZE.to_bytes(4, "big") + b"x" * LARGE_SIZE
    path = tmp_path / "input.rdb"
    path.write_bytes(encode_file(library + encode_string_key(b"{p}:small") + large_string))
    return path


def assert_killed_tool_undoes_no_write(cluster, command_name, *arguments):
    is_library = command_name == b"LOAD"
    with HoldingProxy(cluster.wait_for_primary()["address"], command_name) as proxy:
        with proxy.start_tool(*arguments) as process:
            process.kill()
        if arguments[0] == "restore" and "--hash-tag" not in arguments:
            run_tool("restore", "--abort", "--address", cluster.address)
        with cluster.connect_to_primary() as primary:
            primary.execute_pipeline(NEW_WRITES[-1:] if is_library else NEW_WRITES[:-1])
            proxy.deliver_request()
            if is_library:
                assert primary.execute("FCALL", "answer", 0) == 43
            else:
                assert [value and value[:9] for value in primary.execute("MGET", *KEYS)] == [
                    "new"
                ] * 3


@pytest.mark.parametrize("command_name", [b"RESTORE", b"RENAME", b"LOAD"])
def test_killed_import_undoes_no_later_write(cluster, input_path, command_name):
    assert_killed_tool_undoes_no_write(cluster, command_name, "import", input_path)


@pytest.mark.parametrize(
    "command_name, selection",
    [
        (b"ABSTTL", ()),
        *[(name, ("--hash-tag", "p")) for name in (b"RESTORE", b"RENAME", b"UNLINK")],
    ],
)
def test_killed_restore_undoes_no_later_write(cluster, tmp_path, command_name, selection):
    archive = ["--archive", tmp_path / "archive"]
    execute_all(cluster, ("MSET", "{p}:small", "old", "{p}:large", "x" * LARGE_SIZE))
    restore_time = record_time()
    # The later writes repeat these values, which a comparison of values would miss.
    execute_all(cluster, *NEW_WRITES[:-1])
    run_backup_once(cluster, archive)
    arguments = ["restore", *archive, "--time", restore_time, "--replace", *selection]
    assert_killed_tool_undoes_no_write(cluster, command_name, *arguments)


@pytest.mark.parametrize("later_event", ["resend", "repair_without_token", "repair_with_token"])
def test_killed_repair_changes_no_later_token(cluster, tmp_path, later_event):
    archive = ["--archive", tmp_path / "archive"]
    payment = ("IDEMPOTENT", "{p}:payment", "DECRBY", "{p}:gold", 10)
    execute_all(cluster, ("SET", "{p}:gold", 100))
    unpaid_time = record_time()
    execute_all(cluster, payment)
    paid_time = record_time()
    run_backup_once(cluster, archive)
    if later_event == "repair_with_token":
        held_bytes, killed_time, later_time = b"TOKENDEL", unpaid_time, paid_time
    else:
        # Only the TOKENSET of the payment contains its reply.
        held_bytes, killed_time, later_time = b":90\r\n", paid_time, unpaid_time
        repair_keys(archive, cluster, unpaid_time, "--hash-tag", "p")
    arguments = ["restore", *archive, "--time", killed_time, "--replace", "--hash-tag", "p"]
    with HoldingProxy(cluster.wait_for_primary()["address"], held_bytes) as proxy:
        with proxy.start_tool(*arguments) as process:
            process.kill()
        if later_event == "resend":
            execute_all(cluster, ("SET", "{p}:gold", 50), payment)
        else:
            repair_keys(archive, cluster, later_time, "--hash-tag", "p")
        proxy.deliver_request()
    expected_gold = 40 if later_event == "resend" else 90
    with cluster.create_client() as client:
        assert client.execute(*payment) == int(client.execute("GET", "{p}:gold")) == expected_gold


@pytest.mark.parametrize("command_name", [b"RESTORE", b"RENAME", b"LOAD"])
def test_running_import_repeats_a_refused_write(cluster, input_path, command_name):
    conflicting_write = NEW_WRITES[{b"RESTORE": 0, b"RENAME": 1, b"LOAD": -1}[command_name]]
    with HoldingProxy(cluster.wait_for_primary()["address"], command_name) as proxy:
        with proxy.start_tool("import", input_path) as process:
            with cluster.connect_to_primary() as primary:
                primary.execute(*conflicting_write)
            proxy.deliver_request()
    assert process.returncode == 0
    checks = [("STRLEN", "{p}:small"), ("STRLEN", "{p}:large"), ("FCALL", "answer", 0), ("DBSIZE",)]
    with cluster.connect_to_primary() as primary:
        assert primary.execute_pipeline(checks) == [1, LARGE_SIZE, 42, 2]


def test_ifwatched_depends_only_on_its_key(cluster):
    def write_key(connection, key):
        command = ("IDEMPOTENT", "{p}", "NOSTORE", "IFWATCHED", key, "SET", key, "tool")
        return str(connection.execute_pipeline([command])[0]).split()[0]

    site_addresses = [get_site_addresses(cluster, site)[0] for site in "abc"]
    for address in [cluster.wait_for_primary()["address"], *site_addresses]:
        with Connection(address) as connection, cluster.connect_to_primary() as primary:
            assert write_key(connection, "{p}a") == "CHANGED"
            connection.execute("WATCH", "{p}a", "{p}b", "{p}missing")
            primary.execute("SET", "{p}a", "client")
            assert [write_key(connection, key) for key in ("{p}a", "{p}b")] == ["CHANGED", "OK"]
            primary.execute("FLUSHALL")
            assert write_key(connection, "{p}missing") == "CHANGED"


def test_write_pause_ends_without_its_client(cluster):
    command = ("IDEMPOTENT", "{p}", "NOSTORE", "IFWATCHED", "{p}a", "PAUSE")
    with cluster.connect_to_primary() as connection:
        replies = connection.execute_pipeline(
            [(*command, pause_ms, "SET", "{p}a", "tool") for pause_ms in (501, 500)]
        )
    assert [str(reply).split()[0] for reply in replies] == ["ERR", "CHANGED"]
    with cluster.create_client() as client:
        assert client.execute("SET", "{p}a", "client", "GET") is None


@pytest.mark.soak
@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="PAUSE has a limit")
def test_distant_import_replaces_a_key_that_a_client_keeps_writing(cluster, input_path):
    """The import fails only after 60 s, so this is not part of `make test`."""

    class WritingProxy(RecordingProxy):
        def forward_request(self, primary, data):
            if b"RESTORE" in data:
                time.sleep(0.6)
                execute_all(cluster, NEW_WRITES[0])
            primary.sendall(data)

    with WritingProxy(cluster.wait_for_primary()["address"]) as proxy:
        subprocess.run(
            [KEELKV, "import", input_path, "--address", proxy.seed_addresses[0]], check=True
        )


@pytest.mark.parametrize(
    "arguments, held_bytes",
    [(["abort"], b"DISCARD"), (["detach", "--allow-incomplete"], b"KEEP")],
    ids=["abort", "detach"],
)
def test_incomplete_slots_serve_reads_before_any_is_unlocked(
    cluster, standalone, start_migration, arguments, held_bytes
):
    """redis-py resends a whole pipeline after LOADING, including the writes that have succeeded."""

    def list_error_codes():
        with cluster.connect_to_primary() as primary:
            replies = primary.execute_pipeline([("GET", "absent"), ("SET", "key", 1)])
        return [getattr(reply, "code", None) for reply in replies]

    standalone.execute("SET", "key", "source")
    address = cluster.wait_for_primary()["address"]
    with HoldingProxy(address, b"ABSTTL") as proxy:
        migration = start_migration(proxy, [standalone.address])
        proxy.wait_for_request()
        migration.process.kill()
    assert list_error_codes() == ["LOADING", "MIGRATING"]
    with HoldingProxy(address, held_bytes) as proxy:
        with proxy.start_tool("migration", *arguments) as process:
            process.kill()
    assert list_error_codes() == [None, "MIGRATING"]
