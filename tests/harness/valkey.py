"""Runs a Valkey cluster on loopback, the reference for tests and benchmarks."""

import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness.cluster_client import SLOT_COUNT
from harness.managed_cluster import ManagedCluster
from harness.peers import REFERENCE_SERVER
from harness.ports import PortRange
from harness.resp import Connection, is_listening
from harness.waiting import wait_until

CLUSTER_BUS_PORT_OFFSET = 500


class ValkeyCluster(ManagedCluster):
    """Represents `shard_count` primaries with `replica_count` replicas each, without persistence.

    `server_arguments` override that configuration. `addresses` lists the primaries first.
    Without Valkey, the servers are Debian's Redis.
    """

    def __init__(
        self,
        directory: Path,
        shard_count: int = 1,
        replica_count: int = 0,
        server_arguments: Sequence[object] = (),
    ) -> None:
        self.directory = directory
        self._shard_count = shard_count
        self._server_arguments = server_arguments
        self._ports = PortRange()
        self.base_port = self._ports.base_port
        node_count = shard_count * (1 + replica_count)
        self.addresses = [f"127.0.0.1:{self.base_port + index}" for index in range(node_count)]
        self.address = self.addresses[0]
        self.processes: list[subprocess.Popen[bytes]] = []

    def start_cluster(self) -> None:
        for index in range(len(self.addresses)):
            self.processes.append(self._start_server(self.base_port + index))
        self._form_cluster()

    def stop_servers(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def restart_servers(self) -> None:
        ports = range(self.base_port, self.base_port + len(self.addresses))
        self.processes = [self._start_server(port) for port in ports]
        for address in self.addresses:
            with self._wait_for_server(address) as connection:
                self._wait_for_text(connection, ("INFO",), "\nloading:0")
                self._wait_for_text(connection, ("CLUSTER", "INFO"), "cluster_state:ok")

    def close(self) -> None:
        self.stop_servers()
        self._ports.release()

    def _start_server(self, port: int) -> "subprocess.Popen[bytes]":
        node_directory = self.directory / str(port)
        node_directory.mkdir(parents=True, exist_ok=True)
        command = [
            REFERENCE_SERVER,
            *("--bind", "127.0.0.1", "--port", port, "--dir", node_directory),
            *(
                "--cluster-enabled",
                "yes",
                "--cluster-port",
                port + CLUSTER_BUS_PORT_OFFSET,
            ),
            *("--cluster-announce-ip", "127.0.0.1", "--logfile", "valkey.log"),
            *("--save", "", "--appendonly", "no", "--repl-diskless-sync-delay", 0),
            *self._server_arguments,
        ]
        return subprocess.Popen([str(part) for part in command], stdin=subprocess.DEVNULL)

    def _form_cluster(self) -> None:
        connections = [self._wait_for_server(address) for address in self.addresses]
        primaries = connections[: self._shard_count]
        for index, primary in enumerate(primaries):
            first_slot = index * SLOT_COUNT // self._shard_count
            last_slot = (index + 1) * SLOT_COUNT // self._shard_count - 1
            primary.execute("CLUSTER", "ADDSLOTSRANGE", first_slot, last_slot)
            primary.execute("CLUSTER", "SET-CONFIG-EPOCH", index + 1)
        for connection in connections[1:]:
            bus_port = self.base_port + CLUSTER_BUS_PORT_OFFSET
            connection.execute("CLUSTER", "MEET", "127.0.0.1", self.base_port, bus_port)
        for connection in connections:
            self._wait_for_text(connection, ("CLUSTER", "INFO"), "cluster_state:ok")
        replicas = connections[self._shard_count :]
        for index, replica in enumerate(replicas):
            primary_id = primaries[index % self._shard_count].execute("CLUSTER", "MYID")
            replica.execute("CLUSTER", "REPLICATE", primary_id)
        for replica in replicas:
            self._wait_for_text(replica, ("INFO", "replication"), "master_link_status:up")
        for connection in connections:
            connection.close()

    @staticmethod
    def _wait_for_server(address: str) -> Connection:
        wait_until(lambda: is_listening(address), f"Valkey listens on {address}")
        return Connection(address)

    @staticmethod
    def _wait_for_text(connection: Connection, command: tuple[str, ...], text: str) -> None:
        wait_until(
            lambda: text in connection.execute(*command),
            f"{connection.address} reports {text}",
        )
