"""Runs `keelkv router` with options of a test's choice. LocalCluster has one for each site."""

import socket
import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness.metrics import fetch_page
from harness.paths import KEELKV
from harness.waiting import wait_until


def find_active_node(metrics_address: str) -> str | None:
    """Returns the node whose endpoint carries the clients of the router."""
    for line in fetch_page(metrics_address).splitlines():
        if line.startswith("keelkv_router_endpoint_active{") and line.endswith(" 1"):
            return line.partition('node="')[2].partition('"')[0]
    return None


def wait_for_active_node(metrics_address: str, node_name: str) -> None:
    wait_until(
        lambda: find_active_node(metrics_address) == node_name,
        f"the router uses the endpoint of {node_name}",
        timeout_s=120,
    )


def connect_to_unix_socket(path: Path) -> socket.socket:
    client = socket.socket(socket.AF_UNIX)
    client.settimeout(30)
    client.connect(str(path))
    return client


class RouterProcess:
    """Starts a router that writes to `log_file`, and waits until it accepts clients."""

    def __init__(
        self, log_file: Path, endpoints: Sequence[str], address: str, *options: object
    ) -> None:
        self.address = address
        self.log_file = log_file
        command = [KEELKV, "router", "--address", *endpoints, "--listen", address, *options]
        with log_file.open("w") as output:
            self.process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )
        wait_until(
            lambda: self.process.poll() is not None or f" {address}\n" in log_file.read_text(),
            f"the router listens on {address}",
        )

    def wait_for_endpoint(self) -> None:
        wait_until(
            lambda: self.process.poll() is not None
            or "using endpoint" in self.log_file.read_text(),
            "the router has an endpoint",
        )

    def wait_for_exit(self) -> int:
        return self.process.wait(60)

    def __enter__(self) -> "RouterProcess":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.process.kill()
        self.process.wait()
        print(self.log_file.read_text())
