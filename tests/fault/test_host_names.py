"""Nodes that know each other by name recover while the name service is slow or down."""

import configparser
import os
import resource
import signal
import subprocess
import time
from contextlib import ExitStack

import pytest

from harness import KEELKV, REPOSITORY_ROOT, SITES, Connection, PortRange, run_keelkv, wait_until
from harness.cluster_client import ClusterClient

RESOLVER_SHIM = REPOSITORY_ROOT / "build" / "libresolver_shim.so"
NODE_NAMES = [f"{role}-{site}" for role in ("log", "data") for site in SITES]


class NamedCluster:
    """Runs six nodes on loopback, each with the host name NAME.test."""

    def __init__(self, directory, base_port):
        self.directory = directory
        self.processes = {}
        self.addresses = []
        text = "[security]\nallow_unauthenticated = true\n"
        for index, name in enumerate(NODE_NAMES):
            role, site = name.split("-")
            port = base_port + 100 * index
            text += f'[[nodes]]\nname = "{name}"\nrole = "{role}"\nsite = "{site}"\n'
            text += f'host = "{name}.test"\npeer_port = {port}\n'
            if role == "log":
                text += f'directory = "{name}"\n'
            else:
                text += f'client_host = "127.0.0.1"\nclient_port = {port + 10}\n'
                text += "client_port_count = 8\nworkers = 1\n"
                self.addresses.append(f"127.0.0.1:{port + 10}")
        (directory / "keelkv.toml").write_text(text)
        self.set_lookups("0 127.0.0.1")

    def set_lookups(self, delay_and_addresses):
        for name in NODE_NAMES:
            (self.directory / "new").write_text(delay_and_addresses)
            (self.directory / "new").rename(self.directory / f"{name}.test")

    def start_node(self, name, **options):
        shim = {"LD_PRELOAD": str(RESOLVER_SHIM), "KEELKV_HOSTS_DIRECTORY": str(self.directory)}
        command = [KEELKV, name.split("-")[0] + "-node", "--config", "keelkv.toml", "--name", name]
        with (self.directory / f"{name}.log").open("a") as output:
            self.processes[name] = subprocess.Popen(
                command, cwd=self.directory, env=os.environ | shim, stderr=output, **options
            )

    def start_cluster(self, **options):
        for name in NODE_NAMES:
            self.start_node(name, **options)
        arguments = ("cluster", "init", "--address", self.addresses[0], "--shards", 3)
        wait_until(
            lambda: run_keelkv(*arguments, check=False).returncode == 0, "every node has started"
        )

    def kill_nodes(self, *names):
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def write_to_every_shard(self):
        def try_writes():
            try:
                with ClusterClient(self.addresses[1:], 3) as client:
                    return all(client.execute("SET", key, 1) for key in "abc")
            except Exception as error:
                print(error)

        wait_until(try_writes, "every shard takes a write")


@pytest.fixture
def named_cluster(tmp_path):
    with PortRange() as ports:
        cluster = NamedCluster(tmp_path, ports.base_port)
        yield cluster
        cluster.kill_nodes(*cluster.processes)
    for path in [*tmp_path.glob("*/journal"), *tmp_path.glob("*/reserve")]:
        path.unlink()


@pytest.mark.parametrize(
    "lookup, message", [("5 127.0.0.1", "resolving host"), ("0", "cannot resolve host")]
)
def test_failover_needs_no_name_service(named_cluster, lookup, message):
    cluster = named_cluster
    cluster.start_cluster()
    cluster.write_to_every_shard()
    cluster.set_lookups(lookup)
    cluster.kill_nodes("log-a", "data-a")
    cluster.processes["log-b"].send_signal(signal.SIGSTOP)
    time.sleep(1.6)
    cluster.processes["log-b"].send_signal(signal.SIGCONT)
    cluster.write_to_every_shard()
    wait_until(lambda: message in cluster.read_log("data-b"), "the node logs the lookup")


def test_every_new_address_of_a_name_is_tried(named_cluster):
    cluster = named_cluster
    cluster.start_cluster()
    cluster.kill_nodes("log-a", "log-b")
    path = cluster.directory / "keelkv.toml"
    path.write_text(
        path.read_text().replace('"log-b.test"', '"log-b.test"\nbind_host = "127.0.0.3"')
    )
    (cluster.directory / "log-b.test").write_text("0 127.0.0.2 127.0.0.3")
    cluster.start_node("log-b")
    cluster.write_to_every_shard()


def test_name_that_resolves_to_debians_loopback_address_is_noticed(named_cluster):
    named_cluster.set_lookups("0 127.0.1.1")
    named_cluster.start_node("data-a")
    # With authentication the node would listen on every interface instead.
    assert named_cluster.processes["data-a"].wait(30) == 1
    assert "other machines cannot reach" in named_cluster.read_log("data-a")


def test_clients_beyond_the_open_file_limit_get_an_error(named_cluster):
    file_limit = 256
    limits = (file_limit, file_limit)
    named_cluster.start_cluster(
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    )
    with ExitStack() as cleanup:
        address = named_cluster.addresses[0]
        clients = [cleanup.enter_context(Connection(address)) for _ in range(file_limit)]
        assert "max number of clients" in clients[-1].read_reply().message
        assert clients[0].execute("PING") == "PONG"


@pytest.mark.parametrize(
    "path", sorted(REPOSITORY_ROOT.glob("deploy/systemd/*")), ids=lambda path: path.stem
)
def test_systemd_restarts_a_unit_until_its_address_exists(path):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(path)
    assert unit["Unit"]["StartLimitIntervalSec"] == "0"
    assert unit["Service"]["Restart"] == "on-failure"
