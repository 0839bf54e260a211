"""A local cluster with editable settings, faulty clocks and a backup archive."""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from datetime import datetime, timezone
from pathlib import Path

from harness.clocks import NodeClocks, create_shim_environment
from harness.processes import is_process_running
from regression.scenario import (
    EXECUTABLE,
    ErrorReply,
    HealthyCluster,
    SetupError,
    poll_until,
    run_keelkv,
    wait_until,
)

DATA_NODES = ("data-a1", "data-b1", "data-c1")
SEED_ADDRESSES = ["127.0.0.1:7000", "127.0.0.1:7300", "127.0.0.1:7600"]
os.environ.update(KEELKV_RELAY_THREADS="1", KEELKV_RELAY_SPIN_US="0")


def get_site_address(site):
    return f"127.0.0.1:{7075 + 300 * 'abc'.index(site)}"


def get_site(node_name):
    return node_name.split("-")[1][0]


def call_checked(client, *arguments):
    reply = client.call(*arguments)
    if isinstance(reply, ErrorReply):
        raise SetupError(f"{arguments[:2]} got {reply}")
    return reply


def run_pipeline(connection, commands, batch_size=500):
    for first_index in range(0, len(commands), batch_size):
        batch = commands[first_index : first_index + batch_size]
        for command in batch:
            connection.send(*command)
        if errors := [
            reply
            for reply in [connection.receive() for _ in batch]
            if isinstance(reply, ErrorReply)
        ]:
            raise SetupError(f"{len(errors)} pipelined commands failed: {errors[0]}")


class SmallCluster(HealthyCluster):
    def __init__(self, shard_count, *settings, site_delay_ms=1, log_node_count=1, base_port=7000):
        settings = [
            "cluster.pin_threads=false",
            "log.journal_size=4MiB",
            "data_nodes.max_memory=1GiB",
            *settings,
        ]
        options = [word for setting in settings for word in ("--set", setting)]
        super().__init__(
            shard_count,
            "--workers",
            1,
            "--site-delay-ms",
            site_delay_ms,
            "--log-nodes",
            log_node_count,
            *options,
            base_port=base_port,
        )
        self.configuration_path = Path(self.directory) / "keelkv.toml"

    def run_cluster(self, verb, *arguments, addresses=SEED_ADDRESSES, **options):
        return run_keelkv("cluster", verb, "--address", ",".join(addresses), *arguments, **options)

    def replace_in_configuration(self, old_text, new_text):
        text = self.configuration_path.read_text()
        if old_text not in text:
            raise SetupError(f"keelkv.toml does not contain {old_text!r}")
        self.configuration_path.write_text(text.replace(old_text, new_text))

    def get_pid(self, node_name):
        return int((Path(self.directory) / "run" / f"{node_name}.pid").read_text().split()[0])

    def stop_node(self, node_name):
        pid = self.get_pid(node_name)
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not is_process_running(pid), 30, f"the exit of {node_name}")

    def restart_node(self, node_name):
        self.stop_node(node_name)
        self.run_local("start", node_name)
        self.wait_until_healthy()

    def wait_until_forced_recovery_is_needed(self):
        def needs_recovery():
            status = self.get_status()
            return any(
                item.get("needs_forced_recovery")
                for item in [status["cluster"] or {}, *status["shards"]]
            )

        wait_until(needs_recovery, 20, "the status to ask for a forced recovery")
        time.sleep(2)


class Clocks:
    """Shifts and stops the clocks of the nodes that start afterwards, through libclock_shim.so."""

    def __enter__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="keelkv-clocks-"))
        os.environ.update(create_shim_environment(self.directory))
        return self

    def __exit__(self, *_):
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_clocks(self, node_name):
        return NodeClocks(self.directory / node_name)

    def set_wall_offset(self, offset_s, *node_names):
        for clocks in map(self.get_clocks, node_names):
            clocks.wall.set_offset(offset_s)

    def stop_clocks(self, *node_names):
        for clocks in map(self.get_clocks, node_names):
            clocks.wall.stop()
            clocks.elapsed.stop()

    def resume_clocks(self, *node_names):
        """The clocks continue from their readings, as after the suspension of a virtual machine."""
        for clocks in map(self.get_clocks, node_names):
            clocks.wall.resume()
            clocks.elapsed.resume()


class RunningBackup:
    """A `backup run` process with a directory archive."""

    def __init__(self, cluster):
        self.directory = tempfile.mkdtemp(dir=cluster.directory)
        self.process = subprocess.Popen(
            [
                EXECUTABLE,
                "backup",
                "run",
                "--config",
                cluster.configuration_path,
                "--archive",
                self.directory,
            ]
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.process.wait(60)

    def get_latest_time(self):
        """Returns the latest restorable time that `backup status` prints, in Unix seconds, or 0."""
        output = run_keelkv("backup", "status", "--archive", self.directory, check=False).stdout
        texts = [line.split()[1] for line in output.splitlines() if line.startswith("latest")]
        return datetime.fromisoformat(texts[0].replace("Z", "+00:00")).timestamp() if texts else 0

    def poll_until_archived(self, timeout_s):
        now = time.time()
        return poll_until(lambda: self.get_latest_time() > now, timeout_s)

    def restore(self, address, unix_seconds):
        text = datetime.fromtimestamp(unix_seconds, timezone.utc).isoformat(timespec="milliseconds")
        return run_keelkv(
            "restore",
            "--archive",
            self.directory,
            "--address",
            address,
            "--time",
            text,
            check=False,
        )


def leave_two_machines(cluster):
    """Makes each site one machine, and kills one site. Returns the primary, the other running site
    and the killed site.
    """
    cluster.run_local("kill", "a", "b", "c")
    for node_name in [f"{role}-{site}1" for role in ("log", "data") for site in "abc"]:
        cluster.replace_in_configuration(
            f'machine = "{node_name}"', f'machine = "host-{get_site(node_name)}"'
        )
    cluster.run_local("start", "a", "b", "c")
    cluster.wait_until_healthy()
    primary = cluster.get_primary()
    other_site, killed_site = [site for site in "abc" if site != get_site(primary["node"])]
    cluster.run_local("kill", killed_site)
    return primary, other_site, killed_site
