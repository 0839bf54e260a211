"""Runs a three-site KeelKV cluster on loopback, driven through `keelkv local`."""

import json
import os
import signal
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.clocks import NodeClocks, create_shim_environment
from harness.cluster_client import ClusterClient, find_key_in_slots
from harness.managed_cluster import ManagedCluster
from harness.paths import KEELKV
from harness.ports import PortRange
from harness.processes import is_process_running, run_keelkv
from harness.resp import Connection, split_address
from harness.waiting import DEFAULT_TIMEOUT_S, wait_until

ENDPOINT_KINDS = ("cluster", "standalone")
SITES = ("a", "b", "c")
# docs/operators/maintenance.md allows a data node this long to drain its clients.
STOP_TIMEOUT_S = 90

JsonObject = dict[str, Any]


class LocalCluster(ManagedCluster):
    """Owns a port range and the processes under `directory`.

    A `target` is a node name, such as data-a1 or log-b1, a site, or a router, such as router-a.
    `up_arguments=["--routers", KIND]` starts the routers. `environment` reaches the
    processes that the call starts. `settings` go into the configuration file, for example
    {"log.read_mode": "quorum"}. `up_arguments` are appended to `keelkv local up`. With
    `has_clock_shim`, a test can change each node's clocks through `get_clocks`.
    """

    def __init__(
        self,
        directory: Path,
        shard_count: int = 1,
        worker_count: int | None = 2,
        site_delay_ms: float = 1,
        executable: Path = KEELKV,
        environment: Mapping[str, str] | None = None,
        settings: Mapping[str, object] | None = None,
        up_arguments: Sequence[object] = (),
        fixed_base_port: int | None = None,
        has_clock_shim: bool = False,
    ) -> None:
        self.directory = directory
        self.executable = executable
        self._environment = dict(environment or {})
        self._clock_directory = directory.with_name(f"{directory.name}-clocks")
        self.has_clock_shim = has_clock_shim
        if has_clock_shim:
            self._environment.update(create_shim_environment(self._clock_directory))
        self.fault_count = 0
        self._ports = PortRange(fixed_base_port)
        self.base_port = self._ports.base_port
        self.address = f"127.0.0.1:{self.base_port}"
        # The first client port of each data node; it listens whatever copies the node holds.
        self.seed_addresses = [self.address]
        self._up_arguments = [
            *("--shards", shard_count),
            *(("--workers", worker_count) if worker_count else ()),
            *("--base-port", self.base_port, "--site-delay-ms", site_delay_ms),
            *(f"--set={name}={value}" for name, value in (settings or {}).items()),
            *up_arguments,
        ]

    def close(self) -> None:
        """Stops every process and releases the ports. The directory stays."""
        self.run_local("down", check=False)
        self._ports.release()

    # Commands.

    def run_local(
        self,
        subcommand: str,
        *arguments: object,
        environment: Mapping[str, str] | None = None,
        check: bool = True,
    ) -> "subprocess.CompletedProcess[str]":
        return run_keelkv(
            *("local", subcommand, "--directory", self.directory, *arguments),
            executable=self.executable,
            environment={**self._environment, **(environment or {})},
            check=check,
        )

    def run_cluster(
        self,
        subcommand: str,
        *arguments: object,
        address: str | None = None,
        check: bool = True,
    ) -> "subprocess.CompletedProcess[str]":
        """Runs `keelkv cluster SUBCOMMAND` against `address`, by default a current primary."""
        address = address or self.wait_for_primary()["address"]
        return run_keelkv("cluster", subcommand, "--address", address, *arguments, check=check)

    def start_cluster(self) -> None:
        """Starts or restarts the cluster, and returns once every shard serves."""
        self.run_local("up", *self._up_arguments, "--detach")
        status = wait_until(self._get_replicated_status, "every shard has two replicas")
        addresses_by_node: dict[str, list[str]] = {}
        for shard in status["shards"]:
            for copy in [shard["primary"], *shard["replicas"]]:
                addresses_by_node.setdefault(copy["node"], []).append(copy["address"])
        self.seed_addresses = sorted(
            min(addresses, key=split_address) for addresses in addresses_by_node.values()
        )

    def stop_cluster(self) -> None:
        self.run_local("down")

    # Faults.

    def kill_nodes(self, *targets: str) -> None:
        self._inject_fault("kill", *targets)

    def reboot_nodes(self, *targets: str) -> None:
        """Kills the targets as a power loss does: their disks stay, their shared memory goes."""
        self._inject_fault("kill", "--reboot", *targets)

    def start_nodes(self, *targets: str, environment: Mapping[str, str] | None = None) -> None:
        self.run_local("start", *targets, environment=environment)

    def pause_nodes(self, *targets: str) -> None:
        self._inject_fault("pause", *targets)

    def resume_nodes(self, *targets: str) -> None:
        self.run_local("resume", *targets)

    def wipe_nodes(self, *targets: str) -> None:
        self._inject_fault("wipe", *targets)

    def isolate_site(self, site: str, *options: str) -> None:
        self._inject_fault("isolate", site, *options)

    def heal_network(self) -> None:
        self.run_local("heal")

    def get_clocks(self, node_name: str) -> NodeClocks:
        return NodeClocks(self._clock_directory / node_name)

    def terminate_node(self, name: str) -> None:
        """Sends SIGTERM and waits for the process to exit."""
        pid = self.get_node(name)["pid"]
        self.fault_count += 1
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not is_process_running(pid), f"{name} (pid {pid}) exits", STOP_TIMEOUT_S)

    def _inject_fault(self, subcommand: str, *arguments: str) -> None:
        self.fault_count += 1
        self.run_local(subcommand, *arguments)

    # Status.

    def get_status(self) -> JsonObject:
        status: JsonObject = json.loads(self.run_local("status", "--json").stdout)
        return status

    def get_node(self, name: str) -> JsonObject:
        return next(node for node in self.get_status()["nodes"] if node["name"] == name)

    def get_shard(self, shard_id: int = 0) -> JsonObject:
        """Returns the shard's status; it has no primary and no replica if no node reports it."""
        shards = (shard for shard in self.get_status()["shards"] if shard["id"] == shard_id)
        return next(shards, {"id": shard_id, "primary": None, "replicas": []})

    def get_site(self, node_name: str) -> str:
        return str(self.get_node(node_name)["site"])

    def wait_for_primary(
        self,
        shard_id: int = 0,
        other_than: str | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> JsonObject:
        """Returns {"node", "address"} of the primary, once it is not on node `other_than`."""

        def find_primary() -> JsonObject | None:
            primary: JsonObject | None = self.get_shard(shard_id)["primary"]
            return primary if primary and primary["node"] != other_than else None

        return wait_until(
            find_primary,
            f"shard {shard_id} has a primary other than {other_than}",
            timeout_s,
        )

    def wait_for_commit_lsn(self, shard_id: int, min_lsn: int) -> int:
        """Returns the shard's commit LSN, once it is at least `min_lsn`."""

        def get_reached_lsn() -> int | None:
            lsn = self.get_shard(shard_id).get("commit_lsn") or 0
            return lsn if lsn >= min_lsn else None

        return wait_until(get_reached_lsn, f"shard {shard_id} commits LSN {min_lsn}")

    def wait_until_replicated(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> JsonObject:
        """Waits until two replicas of each shard have applied what is committed now."""
        status = wait_until(self._get_replicated_status, "every shard has two replicas", timeout_s)
        commit_lsns = {shard["id"]: shard["commit_lsn"] for shard in status["shards"]}

        def get_applied_status() -> JsonObject | None:
            current = self._get_replicated_status()
            is_applied = current and all(
                replica["applied_lsn"] >= commit_lsns.get(shard["id"], 0)
                for shard in current["shards"]
                for replica in shard["replicas"]
            )
            return current if is_applied else None

        return wait_until(get_applied_status, f"replicas reach LSNs {commit_lsns}", timeout_s)

    def wait_until_healthy(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        """Waits until every copy serves, every log member votes and no problem is reported."""

        def is_healthy() -> bool:
            status = self._get_replicated_status()
            return status is not None and not status["problems"]

        try:
            wait_until(is_healthy, "the cluster is healthy", timeout_s)
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {self.get_status()['problems']}") from None

    def _get_replicated_status(self) -> JsonObject | None:
        status = self.get_status()
        shards = status["shards"]
        is_replicated = all(shard["primary"] and len(shard["replicas"]) >= 2 for shard in shards)
        return status if shards and is_replicated else None

    def read_process_logs(self, max_line_count: int = 40) -> str:
        """Returns the end of each process's output, for a failure report."""
        sections = []
        for path in sorted(self.directory.rglob("*.log")):
            lines = path.read_text(errors="replace").splitlines()[-max_line_count:]
            sections.append("\n".join([f"==> {path.relative_to(self.directory)}", *lines]))
        return "\n".join(sections)

    # Clients.

    def create_client(self, timeout_s: float = 30) -> ClusterClient:
        return ClusterClient(self.seed_addresses, timeout_s)

    def connect_to_primary(self, shard_id: int = 0, timeout_s: float = 30) -> Connection:
        return Connection(self.wait_for_primary(shard_id)["address"], timeout_s)

    def get_endpoints(self, kind: str = "cluster", site: str | None = None) -> list[str]:
        """Returns the endpoints of one of ENDPOINT_KINDS, in the order of the nodes' names."""
        return [
            address
            for entry in self.get_status()["sites"]
            if site in (None, entry["name"])
            for address in entry[f"{kind}_endpoints"]
        ]

    def get_node_endpoint(self, node_name: str, kind: str = "cluster") -> str:
        status = self.get_status()
        names = sorted(node["name"] for node in status["nodes"] if node["role"] == "data")
        addresses = [address for site in status["sites"] for address in site[f"{kind}_endpoints"]]
        return str(dict(zip(names, addresses, strict=True))[node_name])

    def connect_to_endpoint(
        self, kind: str = "cluster", site: str = "a", timeout_s: float = 30
    ) -> Connection:
        return Connection(self.get_endpoints(kind, site)[0], timeout_s)

    def get_router(self, site: str = "a") -> JsonObject:
        """Returns the status of the site's router: its pid, address and metrics_address."""
        return next(router for router in self.get_status()["routers"] if router["site"] == site)

    def get_entry_addresses(self, kind: str) -> list[str]:
        """Returns the endpoints of one of ENDPOINT_KINDS, or for "router" the sites' routers."""
        if kind != "router":
            return self.get_endpoints(kind)
        return [router["address"] for router in self.get_status()["routers"]]

    def connect_to_router(self, site: str = "a", timeout_s: float = 30) -> Connection:
        return Connection(self.get_router(site)["address"], timeout_s)

    def connect_to_replica(self, shard_id: int = 0, index: int = 0) -> Connection:
        """Returns a READONLY connection."""
        connection = Connection(self.get_shard(shard_id)["replicas"][index]["address"])
        connection.execute("READONLY")
        return connection

    def find_key_in_shard(self, shard_id: int, prefix: str = "key") -> str:
        """Returns a key that `shard_id` owns. It can also serve as a hash tag."""
        with self.connect_to_primary(shard_id) as connection:
            slots = {
                slot
                for first, last, primary, *_ in connection.execute("CLUSTER", "SLOTS")
                if f"{primary[0]}:{primary[1]}" == connection.address
                for slot in range(first, last + 1)
            }
        if not slots:
            raise LookupError(f"CLUSTER SLOTS lists no slot for {connection.address}")
        return find_key_in_slots(slots, prefix)
