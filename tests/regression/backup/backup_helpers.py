"""Helpers for the backup, restore, repair and export scripts."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from datetime import datetime, timezone
from pathlib import Path

from harness.clocks import SETTING_BYTES, NodeClocks, create_shim_environment
from regression.scenario import (
    EXECUTABLE,
    Connection,
    ErrorReply,
    Router,
    SetupError,
    run_keelkv,
    wait_until,
)


def format_time(unix_seconds):
    return datetime.fromtimestamp(unix_seconds, timezone.utc).isoformat(timespec="milliseconds")


def mark_time():
    """Returns a time that is 50 ms after every earlier write and 50 ms before every later one."""
    time.sleep(0.05)
    unix_seconds = time.time()
    time.sleep(0.05)
    return unix_seconds


def call_checked(client, *arguments):
    reply = client.call(*arguments)
    if isinstance(reply, ErrorReply):
        raise SetupError(f"{arguments[:2]} got {reply}")
    return reply


def create_router(cluster):
    return Router(cluster.get_addresses())


def run_pipeline(address, commands, batch_size=1000):
    """Sends `commands` to one primary, and returns their replies."""
    connection, replies = Connection(address, 30), []
    for first_index in range(0, len(commands), batch_size):
        batch = commands[first_index : first_index + batch_size]
        for command in batch:
            connection.send(*command)
        replies += [connection.receive() for _ in batch]
    connection.close()
    if errors := [reply for reply in replies if isinstance(reply, ErrorReply)]:
        raise SetupError(f"{len(errors)} pipelined commands failed: {errors[0]}")
    return replies


def write_numbered_keys(cluster, prefix):
    router = create_router(cluster)
    for index in range(30):
        call_checked(router, "SET", f"{prefix}:{index}", 1)


def list_keys(cluster):
    primaries = [shard["primary"]["address"] for shard in cluster.get_status()["shards"]]
    return sorted(
        key for address in primaries for key in call_checked(Connection(address, 30), "KEYS", "*")
    )


class Archive:
    """A directory archive of `cluster`, or the one that `options` select."""

    def __init__(self, cluster, options=None, environment=None):
        self.directory = Path(tempfile.mkdtemp(prefix="keelkv-archive-"))
        self.options = options or ["--archive", self.directory]
        self.environment = os.environ | (environment or {})
        self.backup_arguments = [
            "backup",
            "run",
            "--config",
            Path(cluster.directory) / "keelkv.toml",
            *self.options,
        ]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        shutil.rmtree(self.directory, ignore_errors=True)

    def find_first_log_object(self):
        return min(self.directory.rglob("shard-0/log/*"))

    def corrupt_first_log_object(self):
        path = self.find_first_log_object()
        contents = bytearray(path.read_bytes())
        contents[len(contents) // 2] ^= 1
        path.write_bytes(contents)

    def delete_parity(self):
        for path in self.directory.glob("shard-*/parity-*"):
            shutil.rmtree(path)

    def run_backup_once(self, *options, check=True):
        return run_keelkv(
            *self.backup_arguments, "--once", *options, check=check, env=self.environment
        )

    @contextlib.contextmanager
    def run_backup(self, *options, interval="100ms", environment=None, executable=EXECUTABLE):
        command = [executable, *self.backup_arguments, "--interval", interval, *options]
        process = subprocess.Popen(
            [str(part) for part in command], env=self.environment | (environment or {})
        )
        try:
            yield process
        finally:
            process.terminate()
            process.wait(60)

    def run_status(self):
        return run_keelkv("backup", "status", *self.options, check=False, env=self.environment)

    def get_times(self):
        """Returns the times that `backup status` prints, in Unix seconds, by name."""
        lines = self.run_status().stdout.splitlines()[1:]
        return {
            name: datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()
            for name, text in map(str.split, lines)
        }

    def wait_until_archived(self, timeout_s=30):
        """While a migration is loading slots, the present is archived but not restorable."""
        now = time.time()

        def is_archived():
            times = self.get_times()
            return times.get("loading", times.get("latest", 0)) > now

        wait_until(is_archived, timeout_s, "the archive to cover the present")

    def check_key_count(self, time_text, expected_count):
        """Returns whether the archive has that many keys at the time, and a description."""
        arguments = ["restore", *self.options, "--check", "--time", time_text]
        result = run_keelkv(*arguments, check=False, env=self.environment)
        output = (result.stdout or result.stderr).strip()
        description = f"expected {expected_count} keys at {time_text}; got: {output}"
        return f"has {expected_count} keys" in output, description

    def make_restore_arguments(self, address, unix_seconds=None, *options):
        time_option = ["--time", format_time(unix_seconds)] if unix_seconds else []
        return ["restore", *self.options, "--address", address, *time_option, *options]

    def restore(self, address, unix_seconds=None, *options, check=True, environment=None):
        return run_keelkv(
            *self.make_restore_arguments(address, unix_seconds, *options),
            check=check,
            env=self.environment | (environment or {}),
        )

    def repair(self, address, unix_seconds, *options, **keywords):
        return self.restore(address, unix_seconds, "--replace", *options, **keywords)


class WallClocks:
    """Shifts the wall clocks of nodes and tools through the test suite's libclock_shim.so."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="keelkv-clocks-"))
        self.environment = create_shim_environment(self.directory)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_tool_environment(self, clock_name):
        return self.environment | {"KEELKV_CLOCK_NAME": clock_name}

    def set_offset(self, clock_name, offset_s):
        path = self.directory / clock_name
        path.touch()
        os.truncate(path, 2 * SETTING_BYTES)
        NodeClocks(path).wall.set_offset(offset_s)
