"""Reads a Prometheus endpoint."""

import http.client
import tomllib

from harness.local_cluster import LocalCluster
from harness.resp import split_address


def get_metrics_address(cluster: LocalCluster, node_name: str) -> str:
    nodes = tomllib.loads((cluster.directory / "keelkv.toml").read_text())["nodes"]
    return next(f"127.0.0.1:{node['metrics_port']}" for node in nodes if node["name"] == node_name)


def list_metrics_addresses(cluster: LocalCluster) -> dict[str, str]:
    """Returns the metrics address of each node and running router, by its name."""
    nodes = tomllib.loads((cluster.directory / "keelkv.toml").read_text())["nodes"]
    return {node["name"]: f"127.0.0.1:{node['metrics_port']}" for node in nodes} | {
        f"router-{router['site']}": router["metrics_address"]
        for router in cluster.get_status().get("routers", [])
        if router["pid"]
    }


def fetch_page(address: str, path: str = "/metrics") -> str:
    """Returns the response's body, whatever its status. Raises OSError if HOST:PORT is down."""
    connection = http.client.HTTPConnection(*split_address(address), timeout=30)
    try:
        connection.request("GET", path)
        return connection.getresponse().read().decode()
    finally:
        connection.close()


def read_metrics(address: str) -> dict[str, float]:
    """Returns each metric at HOST:PORT, summed over its labels. Raises OSError if it is down."""
    lines = fetch_page(address).splitlines()
    metrics: dict[str, float] = {}
    for line in lines:
        if not line.startswith("#"):
            name = line.split()[0].partition("{")[0]
            metrics[name] = metrics.get(name, 0) + float(line.split()[-1])
    return metrics
