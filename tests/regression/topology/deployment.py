"""A local cluster whose nodes can be added, deleted, restarted and run with either release."""

import binascii
import contextlib
import json
import os
import random
import re
import select
import signal
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

from harness.processes import is_process_running
from regression.scenario import (
    EXECUTABLE,
    NO_REPLY,
    Cluster,
    Connection,
    ErrorReply,
    SetupError,
    poll_until,
    wait_until,
)

FIRST_EXTRA_PORT = 9000
os.environ.update(KEELKV_RELAY_THREADS="1", KEELKV_RELAY_SPIN_US="0")


def get_slot(key):
    tag = re.search(r"\{([^}]*)\}", key)
    return binascii.crc_hqx((tag[1] if tag and tag[1] else key).encode(), 0) % 16384


def is_closed_by_node(idle_connection):
    poller = select.poll()
    poller.register(idle_connection.socket, select.POLLIN)
    return bool(poller.poll(0))


def format_toml(configuration):
    lines = []
    for section, value in configuration.items():
        for table in value if isinstance(value, list) else [value]:
            lines.append(f"[[{section}]]" if isinstance(value, list) else f"[{section}]")
            lines += [f"{key} = {json.dumps(item)}" for key, item in table.items()]
    return "\n".join(lines) + "\n"


class Deployment(Cluster):
    def __init__(self, shard_count, *options, executable=EXECUTABLE):
        super().__init__(
            shard_count,
            "--workers",
            2,
            "--set",
            "cluster.pin_threads=false",
            "--set",
            "data_nodes.max_memory=2GiB",
            *options,
        )
        self.executable = executable
        self.configuration_path = Path(self.directory) / "keelkv.toml"
        self.extra_node_count = 0

    def run_local(self, verb, *arguments, executable=None, check=True):
        executable = executable or (self.executable if verb in ("up", "start") else EXECUTABLE)
        result = subprocess.run(
            [executable, "local", verb, "--directory", self.directory, *map(str, arguments)],
            capture_output=True,
            text=True,
            timeout=120,
        )
        if check and result.returncode:
            raise SetupError(f"keelkv local {verb} failed: {result.stderr.strip()[-300:]}")
        return result.stdout

    def read_configuration(self):
        return tomllib.loads(self.configuration_path.read_text())

    def write_configuration(self, configuration):
        temporary_path = self.configuration_path.with_suffix(".new")
        temporary_path.write_text(format_toml(configuration))
        temporary_path.replace(self.configuration_path)

    def get_node(self, name):
        return next(node for node in self.read_configuration()["nodes"] if node["name"] == name)

    def get_address(self, name):
        return f"127.0.0.1:{self.get_node(name)['client_port']}"

    def define_node(self, name, **settings):
        """Adds a node such as "log-a2" to the configuration file, with unused ports."""
        role, port = name.split("-")[0], FIRST_EXTRA_PORT + 400 * self.extra_node_count
        self.extra_node_count += 1
        node = {
            "name": name,
            "role": role,
            "site": name.split("-")[1][0],
            "host": "127.0.0.1",
            "peer_port": port + 390,
            "metrics_port": port + 395,
        }
        if role == "log":
            node["directory"] = name
        else:
            node |= {
                "client_port": port,
                "client_port_count": 300,
                "workers": 2,
                "max_memory": "2GiB",
            }
        configuration = self.read_configuration()
        configuration["nodes"].append(node | settings)
        self.write_configuration(configuration)

    def delete_node(self, name):
        configuration = self.read_configuration()
        configuration["nodes"] = [node for node in configuration["nodes"] if node["name"] != name]
        self.write_configuration(configuration)

    def get_pid(self, name):
        with contextlib.suppress(OSError, ValueError, IndexError):
            pid = int((Path(self.directory) / "run" / f"{name}.pid").read_text().split()[0])
            return pid if is_process_running(pid) else None
        return None

    def start_node(self, name, executable=None):
        self.run_local("start", name, executable=executable)

    def stop_node(self, name, signal_number=signal.SIGTERM):
        if pid := self.get_pid(name):
            os.kill(pid, signal_number)
            wait_until(lambda: not is_process_running(pid), 30, f"the exit of {name}")

    def restart_node(self, name, executable=None):
        self.stop_node(name)
        self.start_node(name, executable)
        self.wait_until_healthy()

    def read_output(self, name):
        return (Path(self.directory) / "output" / f"{name}.log").read_text(errors="replace")

    def list_seed_addresses(self):
        return [
            f"127.0.0.1:{node['client_port']}"
            for node in self.read_configuration()["nodes"]
            if node["role"] == "data" and self.get_pid(node["name"])
        ]

    def start_command(self, verb, *arguments, address=None, executable=EXECUTABLE):
        address = address or ",".join(self.list_seed_addresses())
        return subprocess.Popen(
            [executable, "cluster", verb, "--address", address, *map(str, arguments)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def run_command(self, verb, *arguments, check=True, **options):
        """Runs `keelkv cluster VERB`, and returns its exit code and output."""
        process = self.start_command(verb, *arguments, **options)
        output = process.communicate(timeout=170)[0]
        if check and process.returncode:
            raise SetupError(f"keelkv cluster {verb} failed: {output.strip()[-400:]}")
        return process.returncode, output.strip()

    def get_cluster_status(self, address=None):
        return json.loads(self.run_command("status", "--json", address=address)[1])

    def is_healthy(self):
        return self.run_command("status", "--check", check=False)[0] == 0

    def wait_until_healthy(self, timeout_s=60):
        if not poll_until(self.is_healthy, timeout_s):
            raise SetupError(f"the cluster has problems: {self.get_status()['problems']}")

    def add_node(self, name, **settings):
        self.define_node(name, **settings)
        self.start_node(name)
        self.run_command("add-node", "--config", self.configuration_path, "--name", name)

    def retire_node(self, name):
        self.run_command("remove-node", "--name", name, "--timeout", 60)
        self.stop_node(name)
        self.delete_node(name)

    def fetch_http(self, name, path):
        url = f"http://127.0.0.1:{self.get_node(name)['metrics_port']}{path}"
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                url, timeout=5
            ) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()


class SlotClient:
    """Follows MOVED one slot at a time, and never resends a request that has no reply."""

    def __init__(self, list_seeds, timeout_s=5):
        self.list_seeds, self.timeout_s = list_seeds, timeout_s
        self.addresses, self.connections = {}, {}

    def get_connection(self, address):
        if address in self.connections and is_closed_by_node(self.connections[address]):
            self.connections.pop(address).close()
        if address not in self.connections:
            self.connections[address] = Connection(address, self.timeout_s)
        return self.connections[address]

    def call(self, key, *arguments, deadline_s=20):
        """Returns the first reply that is not MOVED, or a CLUSTERDOWN text if no node accepts a
        connection.
        """
        slot, deadline = get_slot(key), time.monotonic() + deadline_s
        while time.monotonic() < deadline:
            address = self.addresses.get(slot) or random.choice(self.list_seeds())
            try:
                connection = self.get_connection(address)
            except OSError:
                self.addresses.pop(slot, None)
                time.sleep(0.01)
                continue
            try:
                reply = connection.call(*arguments)
            except OSError:
                reply = NO_REPLY
            if reply is NO_REPLY:
                self.connections.pop(address).close()
                self.addresses.pop(slot, None)
            elif isinstance(reply, ErrorReply) and reply.startswith("MOVED"):
                self.addresses[slot] = reply.split()[2]
                continue
            else:
                self.addresses[slot] = address
            return reply
        return ErrorReply("CLUSTERDOWN no node has accepted the request")
