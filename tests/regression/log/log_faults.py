"""Faults of log nodes, and checks of acknowledged writes."""

import contextlib
import json
import random
import re
import shutil
import tempfile
import time
from pathlib import Path

from harness.machine_image import find_shared_memory_path, restore_shared_memory
from harness.paths import find_memory_directory
from regression.scenario import (
    NO_REPLY,
    Connection,
    ErrorReply,
    HealthyCluster,
    Router,
    SetupError,
    poll_until,
    run_keelkv,
    wait_until,
)

DATA_NODES = ("data-a1", "data-b1", "data-c1")
LOG_NODES = ("log-a1", "log-b1", "log-c1")


def call_with_retries(router, *arguments, deadline_s=20):
    """Resends the idempotent command `arguments` if a stall has left its outcome unknown."""
    deadline, reply = time.monotonic() + deadline_s, NO_REPLY
    while (remaining_s := deadline - time.monotonic()) > 0:
        reply = router.call(*arguments, deadline_s=remaining_s)
        if not isinstance(reply, ErrorReply) or not reply.startswith(("UNCERTAIN", NO_REPLY)):
            break
    return reply


class LogCluster(HealthyCluster):
    """A cluster with one data node for each site, and a small journal so that disk images are
    cheap.
    """

    def __init__(self, shard_count=1, *options):
        super().__init__(shard_count, "--workers", 1, "--set", "log.journal_size=8MiB", *options)
        self.seeds = ["127.0.0.1:7000", "127.0.0.1:7300", "127.0.0.1:7600"]

    def get_node(self, name):
        return self.get_nodes(name=name)[0]

    def get_log_directory(self, name):
        return Path(self.directory) / name

    def find_proof_path(self, name):
        return find_shared_memory_path(self.get_node(name)["pid"])

    def move_primary(self, name):
        def request_failover():
            if self.get_primary()["node"] == name:
                return True
            self.run_cluster("failover", "--shard", 0, "--to", name, check=False)
            return False

        wait_until(request_failover, 90, f"a primary on {name}")

    def get_member_names(self, shard_index=0):
        return [member["node"] for member in self.get_shard(shard_index).get("log_members", [])]

    def wait_until_excluded(self, name):
        def is_excluded():
            status = self.get_status()
            return all(
                any(
                    member["node"] == name and member["is_excluded"]
                    for member in log["log_members"]
                )
                for log in [status["cluster"] or {"log_members": []}, *status["shards"]]
            )

        wait_until(is_excluded, 60, f"the exclusion of {name}")

    def get_problems(self):
        return [problem["message"] for problem in self.get_status()["problems"]]

    def run_cluster(self, verb, *arguments, **options):
        """Repeats a checked command that a stalled controller or log node has interrupted."""
        command = ("cluster", verb, "--address", ",".join(self.seeds), *arguments)
        deadline = time.monotonic() + 60
        while True:
            try:
                return run_keelkv(*command, **options)
            except SetupError as error:
                is_transient = re.search("UNCERTAIN|needs a reachable", str(error))
                if not is_transient or time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def call(self, *arguments, deadline_s=20):
        return Router(self.seeds).call(*arguments, deadline_s=deadline_s)

    def change_users(self, *arguments):
        """Repeats the ACL subcommand `arguments` until it succeeds."""
        wait_until(
            lambda: not isinstance(self.call("ACL", *arguments), ErrorReply),
            60,
            f"ACL {arguments[0]}",
        )

    def write_key(self, key, value, router=None):
        if (reply := call_with_retries(router or Router(self.seeds), "SET", key, value)) != "OK":
            raise SetupError(f"SET {key} returned {reply!r}")

    def write_keys(self, prefix, key_count, value="value"):
        """Returns the keys, once each SET has been acknowledged."""
        router, keys = Router(self.seeds), [f"{prefix}:{index}" for index in range(key_count)]
        for key in keys:
            self.write_key(key, value, router)
        return keys

    def write_large_values(self, indexes):
        """Repeats write_random_values() until each SET has been acknowledged."""
        pending_indexes = list(indexes)

        def write_pending_values():
            with contextlib.closing(Connection(self.get_primary()["address"], 30)) as connection:
                while batch := pending_indexes[:20]:
                    if set(write_random_values(connection, batch)) != {"OK"}:
                        return False
                    del pending_indexes[: len(batch)]
            return True

        wait_until(write_pending_values, 120, "the acknowledgement of the large values")

    def count_missing_keys(self, keys, deadline_s=20):
        """Returns how many `keys` read as nil, or the error of the first read that fails."""
        router, missing_count = Router(self.seeds), 0
        for key in keys:
            reply = call_with_retries(router, "GET", key, deadline_s=deadline_s)
            if isinstance(reply, ErrorReply):
                return reply
            missing_count += reply is None
        return missing_count

    def describe_missing_keys(self, keys, deadline_s=10):
        """Returns "0" if every key reads back. After an outage, it also counts what a forced
        recovery leaves.
        """
        missing_count = self.count_missing_keys(keys, deadline_s)
        print(self.get_problems())
        if not isinstance(missing_count, ErrorReply):
            return str(missing_count)
        self.force_recovery(timeout_s=20)
        return (
            f"{missing_count[:40]!r}, and {self.count_missing_keys(keys, deadline_s)!r} after a"
            " forced recovery"
        )

    def wait_until_replicated(self, timeout_s=30):
        """Waits until the reachable members and replicas of every shard have reached its commit
        LSN.
        """

        def is_replicated(shard, commit_lsn):
            members = [
                member for member in shard["log_members"] if member["health"] != "unreachable"
            ]
            return all(member["last_lsn"] >= commit_lsn for member in members) and all(
                replica["applied_lsn"] >= commit_lsn for replica in shard["replicas"]
            )

        commit_lsns = [shard["commit_lsn"] for shard in self.get_status()["shards"]]
        wait_until(
            lambda: all(map(is_replicated, self.get_status()["shards"], commit_lsns)),
            timeout_s,
            "replication",
        )
        time.sleep(0.3)

    def create_again(self):
        """Erases every node, and runs `cluster init` with the same configuration file."""
        self.run_local("kill", "--reboot", "a", "b", "c")
        self.run_local("wipe", "a", "b", "c")
        self.run_local("start", "a", "b", "c")
        time.sleep(2)
        self.run_cluster("init", "--shards", 1)
        self.wait_until_healthy()

    def restart_data_nodes(self):
        """Returns once shard 0 has acknowledged a write again."""
        self.run_local("kill", *DATA_NODES)
        self.run_local("start", *DATA_NODES)
        self.write_keys("restart", 1)

    def force_recovery(self, timeout_s=60, attempt_count=2):
        """Runs the documented command once `status` asks for it. Returns the finished process, or
        None.
        """

        def needs_recovery():
            status = self.get_status()
            return any(
                item.get("needs_forced_recovery")
                for item in [status["cluster"] or {}, *status["shards"]]
            )

        if not poll_until(needs_recovery, 15):
            return None
        time.sleep(2)
        result = self.run_cluster(
            "force-recover", "--accept-data-loss", "--timeout", timeout_s, check=False
        )
        print(f"force-recover exited with {result.returncode}:\n{result.stdout}{result.stderr}")
        # `status` asks for no recovery while the nodes disagree on which members are reachable.
        if "No selected shard" in result.stdout and attempt_count > 1:
            return self.force_recovery(timeout_s, attempt_count - 1) or result
        return result

    def export_quarantined_keys(self, name):
        directory = Path(self.directory)
        path = directory / "quarantine.jsonl"
        result = run_keelkv(
            "quarantine",
            "export",
            "--config",
            directory / "keelkv.toml",
            "--name",
            name,
            "--output",
            path,
            check=False,
        )
        print(result.stdout, result.stderr)
        lines = path.read_text().splitlines() if path.exists() else []
        return {
            effect.get("key")
            for line in lines
            for effect in json.loads(line).get("effects", [])
            if isinstance(effect.get("key"), str)
        }

    def print_output(self, *names, line_count=15):
        for name in names:
            lines = (
                (Path(self.directory) / "output" / f"{name}.log")
                .read_text(errors="replace")
                .splitlines()
            )
            print("\n".join([f"--- {name}", *lines[-line_count:]]))


class MachineImage:
    """The directory and the shared memory of a running log node, as a hypervisor's snapshot has
    them.
    """

    def __init__(self, cluster, name):
        self.proof_path = cluster.find_proof_path(name)
        self.directory = cluster.get_log_directory(name)
        self.image_directory = Path(tempfile.mkdtemp(dir=cluster.directory)) / "image"
        cluster.run_local("pause", name)
        self.proof = self.proof_path.read_bytes()
        shutil.copytree(self.directory, self.image_directory)
        cluster.run_local("resume", name)

    def restore_disk(self):
        shutil.rmtree(self.directory)
        shutil.copytree(self.image_directory, self.directory)

    def restore_disk_and_memory(self):
        self.restore_disk()
        restore_shared_memory(self.proof_path, self.proof)


def prefer_memory_file_system():
    """Puts later clusters on tmpfs if it supports O_DIRECT, so that other programs' disk I/O does
    not slow them.
    """
    tempfile.tempdir = find_memory_directory()


def write_random_values(connection, indexes):
    """Sets each key to 50,000 random bytes in one pipeline. Returns the first word of each
    reply.
    """
    for index in indexes:
        connection.send("SET", f"key:{index}", random.randbytes(50_000))
    return [connection.receive().split()[0] for _ in indexes]


def overwrite_marker(directory, pattern, marker):
    """Changes the first byte of each occurrence of `marker` in the matching files. Returns their
    count.
    """
    count = 0
    for path in directory.glob(pattern):
        offsets = [match.start() for match in re.finditer(re.escape(marker), path.read_bytes())]
        with path.open("r+b") as file:
            for offset in offsets:
                file.seek(offset)
                file.write(bytes([marker[0] ^ 1]))
        count += len(offsets)
    return count


def flip_byte(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)
        file.seek(offset)
        file.write(bytes([byte[0] ^ 0xFF]))


class SpareNodeCluster(LogCluster):
    """One shard whose members are on log-a1, log-b1 and log-c1, with the empty log node log-a2."""

    def __init__(self):
        super().__init__(1, "--log-nodes", 2, "--set", "controller.replace_node_after=2s")

    def __enter__(self):
        super().__enter__()
        try:
            for name in ("log-a2", "log-b2", "log-c2"):
                self.run_cluster("remove-node", "--name", name)
            self.wait_until_healthy()
            self.write_keys("old", 10)
            self.wait_until_replicated()
        except BaseException:
            self.__exit__()
            raise
        return self

    def replace_stopped_log_node(self):
        """Kills log-a1, and returns once log-a2 is a voting member of both logs."""

        def has_moved():
            status = self.get_status()
            logs = [status["cluster"], *status["shards"]]
            return all(
                any(
                    member["node"] == "log-a2" and member["health"] == "voting"
                    for member in log["log_members"]
                )
                for log in logs
            )

        self.run_local("kill", "log-a1")
        self.run_cluster(
            "add-node", "--name", "log-a2", "--config", Path(self.directory) / "keelkv.toml"
        )
        wait_until(has_moved, 40, "the move of the members to log-a2")
        time.sleep(1)
