"""Runs a live migration, and a standalone Redis or Valkey as its source."""

import os
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Protocol

from harness.paths import KEELKV, KEELKV_INSTRUMENTED
from harness.peers import HAS_CURRENT_PEERS, REFERENCE_SERVER
from harness.ports import PortRange
from harness.processes import run_keelkv
from harness.resp import Connection, is_listening
from harness.waiting import DEFAULT_TIMEOUT_S, wait_until

# A load commits four records for each slot. Under TSan, the primary spends 40 s of CPU time on it.
IS_SANITIZED = "ASAN_OPTIONS" in os.environ or "TSAN_OPTIONS" in os.environ
LOAD_TIMEOUT_S = 300 if IS_SANITIZED else DEFAULT_TIMEOUT_S


class Target(Protocol):
    seed_addresses: list[str]


class StandaloneServer(Connection):
    """Represents a server with a configuration file in `directory`, and a connection that returns
    bytes.
    """

    def __init__(self, directory: Path, executable: Path = REFERENCE_SERVER) -> None:
        directory.mkdir()
        self._directory = directory
        self._executable = executable
        self._ports = PortRange()
        (directory / "server.conf").write_text(
            f'bind 127.0.0.1\nport {self._ports.base_port}\nsave ""\nrepl-diskless-sync-delay 0\n'
            # This is the default of Valkey, and ten times that of Redis.
            "repl-backlog-size 10mb\n"
            "enable-debug-command local\n"
        )
        self.start_process()

    def start_process(self) -> None:
        self._process = subprocess.Popen([self._executable, "./server.conf"], cwd=self._directory)
        address = f"127.0.0.1:{self._ports.base_port}"
        wait_until(lambda: is_listening(address), f"{self._executable} listens")
        super().__init__(address, decode=False)
        wait_until(lambda: b"\nloading:0" in self.execute("INFO"), "the server has loaded its data")

    def kill_process(self) -> None:
        self._process.kill()
        self._process.wait()
        super().close()

    def close(self) -> None:
        self.kill_process()
        self._ports.release()

    def follow_primary(self, primary: Connection) -> None:
        self.execute("REPLICAOF", *primary.address.split(":"))
        wait_until(lambda: b"master_link_status:up" in self.execute("INFO"), "the replica follows")


def start_keelkv(
    arguments: Sequence[object], log_path: Path, crash_point: str, enabled_point: str = ""
) -> "subprocess.Popen[bytes]":
    with open(log_path, "w") as log:
        return subprocess.Popen(
            [KEELKV_INSTRUMENTED if crash_point or enabled_point else KEELKV, *map(str, arguments)],
            stdout=log,
            stderr=log,
            env=os.environ | {"KEELKV_CRASH_AT": crash_point, "KEELKV_ENABLE": enabled_point},
        )


class Migration:
    """Runs the import in the background, and the other commands with the same addresses."""

    def __init__(
        self,
        directory: Path,
        cluster: Target,
        source_addresses: Sequence[str],
        *options: object,
        import_options: Sequence[str] = (),
    ) -> None:
        directory.mkdir()
        self._directory = directory
        self._import_options = ["--follow", "--spool-directory", directory, *import_options]
        self._target_arguments = ["--address", ",".join(cluster.seed_addresses)]
        self.arguments = [*self._target_arguments, "--source", ",".join(source_addresses), *options]
        self.start_import()

    def start_import(self, *options: object, crash_point: str = "") -> None:
        self.process = start_keelkv(
            ["import", *self._import_options, *self.arguments, *options],
            self._directory / "import.log",
            crash_point,
        )

    def start_cutover(
        self,
        *options: object,
        log_name: str = "cutover",
        crash_point: str = "",
        enabled_point: str = "",
    ) -> "subprocess.Popen[bytes]":
        arguments = ["migration", "cutover", *self.arguments, *options]
        return start_keelkv(
            arguments, self._directory / f"{log_name}.log", crash_point, enabled_point
        )

    def kill_import(self) -> None:
        self.process.kill()
        self.process.wait()
        print(self.read_log())

    def read_log(self, log_name: str = "import") -> str:
        return (self._directory / f"{log_name}.log").read_text()

    def wait_for_output(self, pattern: str, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        def has_output() -> bool:
            assert self.process.poll() is None, self.read_log()
            return re.search(pattern, self.read_log()) is not None

        wait_until(has_output, f"the import prints {pattern}", timeout_s)

    def wait_until_following(self) -> None:
        self.wait_for_output(r"Following (\d+) of \1 shards", LOAD_TIMEOUT_S)

    def wait_for_writes(self) -> None:
        self.wait_for_output(r"Following (\d+) of \1 shards.* [1-9]\d* writes applied")

    def wait_until_equal(self) -> None:
        wait_until(lambda: self.run_command("verify", check=False).returncode == 0, "verify passes")

    def assert_import_fails(self, message: str) -> None:
        assert self.process.wait(60) == 1
        assert message in self.read_log()

    def run_command(
        self, name: str, *options: object, check: bool = True
    ) -> "subprocess.CompletedProcess[str]":
        arguments = self.arguments if name in ("cutover", "verify") else self._target_arguments
        return run_keelkv("migration", name, *arguments, *options, check=check)

    def cut_over(self) -> None:
        print(self.run_command("cutover", "--timeout", 60).stdout)
        assert self.process.wait(60) == 0
        assert "keys are equal" in self.run_command("verify").stdout


def is_paused(server: Connection) -> bool:
    """Returns whether CLIENT PAUSE is in effect on the reference server `server`."""
    if HAS_CURRENT_PEERS:
        return "paused_actions:write" in str(server.execute("INFO", "clients"))
    # Redis 7.0 does not report a pause. It blocks PFCOUNT during one, on a replica too.
    with Connection(server.address) as probe:
        list_command = ("CLIENT", "LIST", "ID", probe.execute("CLIENT", "ID"))
        probe.send_command("PFCOUNT", "probe")
        wait_until(lambda: "cmd=pfcount" in str(server.execute(*list_command)), "PFCOUNT arrives")
        return " flags=b " in str(server.execute(*list_command))


def execute_all(connection: Connection, commands: list[Any]) -> None:
    replies = connection.execute_pipeline(commands)
    assert not [reply for reply in replies if isinstance(reply, Exception)]
