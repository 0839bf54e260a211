"""A log process that resumes from an old memory image.

The image is a stopped process. Meanwhile a second process of log-b1 runs on a copy of its directory
and shared memory, behind the same address.
"""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
from pathlib import Path

from regression.support.cluster_helpers import Clocks
from regression.log.log_faults import DATA_NODES, LogCluster
from regression.scenario import EXECUTABLE, IS_CONTROL, ErrorReply, wait_until
from regression.topology.deployment import format_toml

# Runs its arguments with private copies of the directory $1 and of the shared memory object $2.
PRIVATE_COPY_SCRIPT = """
directory=$1 proof=$2; shift 2
cp -a "$directory" "$directory.copy" && mount --bind "$directory.copy" "$directory" &&
cp -a "$proof" "$directory.proof" && mount -t tmpfs tmpfs /dev/shm &&
cp -a "$directory.proof" "$proof" && exec env -u LD_PRELOAD "$@"
"""


class Proxy:
    """Forwards new connections on ports of 127.0.0.1 to the same ports of `target_host`."""

    def __init__(self, ports, target_host):
        self.target_host = target_host
        for port in ports:
            self.start_thread(self.accept_connections, socket.create_server(("127.0.0.1", port)))

    @staticmethod
    def start_thread(function, *arguments):
        threading.Thread(target=function, args=arguments, daemon=True).start()

    def accept_connections(self, listener):
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection((self.target_host, listener.getsockname()[1]))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.start_thread(self.forward_bytes, source, destination)

    @staticmethod
    def forward_bytes(source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def run_log_node(cluster, bind_host, command_prefix=()):
    path = Path(cluster.directory) / "keelkv.toml"
    configuration = tomllib.loads(path.read_text())
    node = next(node for node in configuration["nodes"] if node["name"] == "log-b1")
    node["bind_host"] = bind_host
    path = path.with_name(f"{bind_host}.toml")
    path.write_text(format_toml(configuration))
    command = [*command_prefix, EXECUTABLE, "log-node", "--config", path, "--name", "log-b1"]
    with subprocess.Popen(command) as process:
        try:
            yield process, node["peer_port"]
        finally:
            process.kill()


def wait_for_member(cluster):
    """Returns once log-b1 has stored a new write."""
    cluster.wait_until_healthy()
    cluster.write_key("marker", "value")
    cluster.wait_until_replicated()
    cluster.wait_until_healthy()


def are_all_members_voting(cluster):
    status = json.loads(cluster.run_cluster("status", "--json", check=False).stdout or "{}")
    logs = [status.get("cluster"), *status.get("shards", [])]
    healths = [member["health"] for log in logs if log for member in log["log_members"]]
    return healths == ["voting"] * 6


def check_resumed_member(advances_clock, resumes_site=False, has_shard_time=True):
    """Returns the result for `run_main`. If `resumes_site`, data-b1 resumes from an image too.
    Without `has_shard_time`, the image usually precedes the first time that the primary sends.
    """
    with Clocks() as clocks, LogCluster() as cluster, contextlib.ExitStack() as stack:
        copy_command = [
            *(shutil.which("unshare"), "--mount", "sh", "-c", PRIVATE_COPY_SCRIPT, "sh"),
            *(cluster.get_log_directory("log-b1"), cluster.find_proof_path("log-b1")),
        ]
        cluster.run_local("kill", "log-b1")
        image, port = stack.enter_context(run_log_node(cluster, "127.0.0.2"))
        proxy = Proxy((port, port + 1), "127.0.0.2")
        wait_for_member(cluster)
        time.sleep(3 if has_shard_time else 0)  # The primary sends its time once a second.

        resumed_data_nodes = ("data-b1",) if resumes_site and not IS_CONTROL else ()
        data_nodes = [name for name in DATA_NODES if name not in resumed_data_nodes]
        paused_pids = [image.pid, *(cluster.get_node(name)["pid"] for name in resumed_data_nodes)]
        for pid in paused_pids:
            os.kill(pid, signal.SIGSTOP)
        os.waitpid(image.pid, os.WUNTRACED)
        stopped_names = () if advances_clock else ("log-b1", *resumed_data_nodes)
        clocks.stop_clocks(*stopped_names)
        proxy.target_host = "127.0.0.3"
        successor, _ = stack.enter_context(run_log_node(cluster, "127.0.0.3", copy_command))
        if resumed_data_nodes:
            cluster.seeds = cluster.seeds[::2]
            cluster.run_local("kill", *data_nodes)
            cluster.run_local("start", *data_nodes)
            wait_until(lambda: are_all_members_voting(cluster), 60, "three voting members")
            cluster.write_keys("restart", 1)
        else:
            cluster.restart_data_nodes()
            wait_for_member(cluster)

        # The restart leaves no connection on which the relay could only delay the writes.
        cluster.run_local("kill", *data_nodes)
        cluster.run_local("isolate", "c")
        cluster.run_local("start", *data_nodes[:-1])
        keys = cluster.write_keys("new", 100)
        cluster.run_local("kill", "a", *data_nodes[1:-1])
        if not IS_CONTROL:
            successor.kill()
            successor.wait()
            proxy.target_host = "127.0.0.2"
            clocks.resume_clocks(*stopped_names)
            clocks.set_wall_offset(0, "log-b1", *resumed_data_nodes)
            for pid in paused_pids:
                os.kill(pid, signal.SIGCONT)
        cluster.run_local("heal")
        time.sleep(0 if has_shard_time else 1)  # The witness of data-c1 would prevent the election.
        cluster.run_local("start", *data_nodes[1:])
        # A slow election must not hide the known loss behind the return of site a.
        missing_count = cluster.count_missing_keys(keys, deadline_s=60 if advances_clock else 8)
        if isinstance(missing_count, ErrorReply):
            print(cluster.get_problems())
            cluster.run_local("start", "a")
            missing_count = cluster.count_missing_keys(keys)
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r}",
        )
