"""Redis and Valkey servers as sources, a background import, and a TCP proxy."""

import binascii
import contextlib
import re
import shutil
import socket
import subprocess
import tempfile
import threading
from pathlib import Path

from regression.scenario import (
    EXECUTABLE,
    Cluster,
    Connection,
    ErrorReply,
    Router,
    SetupError,
    poll_until,
    run_keelkv,
    wait_until,
)

VALKEY = EXECUTABLE.parent / "tools/bin/valkey-server"
# create_tls_options() writes these files.
TLS_SETTINGS = (
    "tls-cert-file ../node.crt",
    "tls-key-file ../node.key",
    "tls-ca-cert-file ../ca.crt",
    "tls-auth-clients no",
)
VALKEY_CLI = EXECUTABLE.parent / "tools/bin/valkey-cli"
REDIS_8 = EXECUTABLE.parent / "redis/bin/redis-server"
LIBRARY = (
    "#!lua name=game\nredis.register_function{function_name='version', callback=function() return"
    " %d end, flags={'no-writes'}}"
)


def get_key_slot(key):
    tag = re.search(r"\{([^}]*)\}", key)
    return binascii.crc_hqx((tag[1] if tag and tag[1] else key).encode(), 0) % 16384


def call_once(address, *arguments, timeout_s=5):
    with contextlib.closing(Connection(address, timeout_s)) as connection:
        return connection.call(*arguments)


def call_pipelined(connection, commands):
    replies = []
    for start in range(0, len(commands), 500):
        for command in commands[start : start + 500]:
            connection.send(*command)
        replies += [connection.receive() for _ in commands[start : start + 500]]
    return replies


class Server:
    """One Redis or Valkey process with a configuration file in `directory`."""

    def __init__(self, directory, port, *settings, executable=VALKEY):
        self.directory, self.port, self.executable = Path(directory), port, executable
        self.directory.mkdir(exist_ok=True)
        lines = [
            "bind 127.0.0.1",
            'save ""',
            "repl-diskless-sync-delay 0",
            "repl-backlog-size 100mb",
            "logfile server.log",
            "enable-debug-command yes",
            *settings,
        ]
        (self.directory / "server.conf").write_text("\n".join(lines) + "\n")
        self.start_process()

    @property
    def address(self):
        return f"127.0.0.1:{self.port}"

    def start_process(self):
        self.process = subprocess.Popen(
            [self.executable, "./server.conf", "--port", str(self.port)], cwd=self.directory
        )
        wait_until(
            lambda: self.get_info().get("loading") == "0", 30, f"the server at {self.address}"
        )

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def call(self, *arguments, timeout_s=30):
        return call_once(self.address, *arguments, timeout_s=timeout_s)

    def get_info(self):
        return dict(
            line.split(":", 1) for line in str(self.call("INFO")).splitlines() if ":" in line
        )

    def wait_until_replicating(self):
        wait_until(
            lambda: self.get_info().get("master_link_status") == "up",
            30,
            f"replication to {self.address}",
        )

    def follow_primary(self, primary):
        self.call("REPLICAOF", "127.0.0.1", primary.port)
        self.wait_until_replicating()


class Import:
    """`keelkv import --follow` in the background."""

    def __init__(self, directory, arguments):
        self.log_path = Path(tempfile.mkstemp(dir=directory, suffix=".log")[1])
        with open(self.log_path, "w") as log:
            self.process = subprocess.Popen(
                [
                    EXECUTABLE,
                    "import",
                    "--follow",
                    "--spool-directory",
                    directory,
                    *map(str, arguments),
                ],
                stdout=log,
                stderr=log,
            )

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def get_last_event(self):
        lines = [
            line
            for line in self.read_log().splitlines()
            if not line.startswith(("Following", "KeelKV refuses"))
        ]
        return (lines or ["no output"])[-1]

    def is_running(self):
        return self.process.poll() is None

    def poll_until_following(self, timeout_s=60):
        """Returns whether a new progress line shows every shard before the process exits."""
        start = len(self.read_log())
        poll_until(
            lambda: not self.is_running()
            or re.search(r"Following (\d+) of \1 ", self.read_log()[start:]),
            timeout_s,
        )
        return (
            self.is_running()
            and re.search(r"Following (\d+) of \1 ", self.read_log()[start:]) is not None
        )

    def wait_until_following(self):
        if not self.poll_until_following():
            raise SetupError(f"the import does not follow its source: {self.get_last_event()}")

    def kill_process(self):
        self.process.kill()
        self.process.wait()


class Scenario(contextlib.ExitStack):
    """Owns a KeelKV cluster, and the servers and imports that a script starts."""

    def __init__(self, shard_count=1, *options):
        super().__init__()
        self.cluster = Cluster(shard_count, "--workers", 2, *options)
        self.next_port = 6400

    def __enter__(self):
        super().__enter__()
        self.directory = Path(tempfile.mkdtemp(prefix="keelkv-source-"))
        self.callback(shutil.rmtree, self.directory, ignore_errors=True)
        self.enter_context(self.cluster)
        self.target = Router([self.cluster.address])
        return self

    def start_server(self, *settings, executable=VALKEY):
        self.next_port += 1
        server = Server(
            self.directory / str(self.next_port), self.next_port, *settings, executable=executable
        )
        self.callback(server.kill_process)
        return server

    def start_cluster_node(self, *settings, executable=VALKEY):
        return self.start_server(
            "cluster-enabled yes", "cluster-node-timeout 2000", *settings, executable=executable
        )

    def start_source_cluster(self, shard_count, replica_count=0, executable=VALKEY):
        """Returns the primaries, and the replicas of each."""
        primaries = [self.start_cluster_node(executable=executable) for _ in range(shard_count)]
        replicas = [
            [self.start_cluster_node(executable=executable) for _ in range(replica_count)]
            for _ in primaries
        ]
        for index, primary in enumerate(primaries):
            primary.call("CLUSTER", "SET-CONFIG-EPOCH", index + 1)
            primary.call(
                "CLUSTER",
                "ADDSLOTSRANGE",
                16384 * index // shard_count,
                16384 * (index + 1) // shard_count - 1,
            )
        nodes = primaries + sum(replicas, [])
        join_nodes(nodes)
        for primary, group in zip(primaries, replicas):
            for replica in group:
                replica.call("CLUSTER", "REPLICATE", primary.call("CLUSTER", "MYID"))
                replica.wait_until_replicating()
        wait_until(
            lambda: all("cluster_state:ok" in node.call("CLUSTER", "INFO") for node in nodes),
            30,
            "the source cluster",
        )
        return primaries, replicas

    def get_arguments(self, *sources):
        return [
            "--address",
            self.cluster.address,
            "--source",
            ",".join(source.address for source in sources),
        ]

    def start_import(self, *sources, options=()):
        live_import = Import(self.directory, [*self.get_arguments(*sources), *options])
        self.callback(live_import.kill_process)
        return live_import

    def run_migration(self, verb, *sources, options=()):
        arguments = self.get_arguments(*sources) if sources else ["--address", self.cluster.address]
        result = run_keelkv("migration", verb, *arguments, *options, check=False)
        print(
            f"migration {verb}: exit {result.returncode}:"
            f" {(result.stdout + result.stderr).strip()[:600]}"
        )
        return result

    def list_primaries(self):
        return sorted({f"{row[2][0]}:{row[2][1]}" for row in self.target.call("CLUSTER", "SLOTS")})

    def count_keys(self):
        sizes = [call_once(address, "DBSIZE") for address in self.list_primaries()]
        if any(isinstance(size, ErrorReply) for size in sizes):
            raise SetupError(f"DBSIZE returned {sizes}")
        return sum(sizes)


def join_nodes(nodes):
    for node in nodes[1:]:
        node.call("CLUSTER", "MEET", "127.0.0.1", nodes[0].port)

    def knows_all_nodes(node):
        lines = node.call("CLUSTER", "NODES").strip().splitlines()
        return len(lines) == len(nodes) and not any("handshake" in line for line in lines)

    wait_until(lambda: all(map(knows_all_nodes, nodes)), 30, "the nodes to meet")


def fill_server(server, key_count, prefix="key", value="v"):
    with contextlib.closing(Connection(server.address, 30)) as connection:
        call_pipelined(
            connection, [("SET", f"{prefix}:{index}", value) for index in range(key_count)]
        )


class Proxy:
    """Forwards `port` to `address`. It calls `observe(data)` before it forwards each chunk of a
    client.
    """

    def __init__(self, port, address, observe=lambda data: None):
        self.address, self.destination, self.observe = f"127.0.0.1:{port}", address, observe
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_clients, daemon=True).start()

    def accept_clients(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(
                    ("127.0.0.1", int(self.destination.rsplit(":", 1)[1]))
                )
            except OSError:
                client.close()
                continue
            for arguments in ((client, server, self.observe), (server, client, lambda data: None)):
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    @staticmethod
    def forward_bytes(reader, writer, observe):
        with contextlib.suppress(OSError):
            writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := reader.recv(1 << 16):
                observe(data)
                writer.sendall(data)
        with contextlib.suppress(OSError):
            writer.shutdown(socket.SHUT_RDWR)
