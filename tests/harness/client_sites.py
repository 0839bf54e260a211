"""Places clients in the sites of a local cluster, behind its relay."""

import tomllib
from collections.abc import Sequence

from harness.local_cluster import SITES, LocalCluster
from harness.resp import Connection


def get_relay_address(cluster: LocalCluster) -> str:
    (configuration_path,) = cluster.directory.glob("*.toml")
    return str(tomllib.loads(configuration_path.read_text())["cluster"]["relay_address"])


def get_site_addresses(cluster: LocalCluster, site: str) -> list[str]:
    """Returns the seeds for the clients of `site`. The first one is in that site."""
    (entry,) = (entry for entry in cluster.get_status()["sites"] if entry["name"] == site)
    return list(entry["client_addresses"])


def make_bench_site_options(
    cluster: LocalCluster, uses_site_addresses: bool, sites: Sequence[str] = SITES
) -> dict[str, object]:
    """Returns the options of `keelkv bench` that divide its clients among `sites`."""
    data_nodes = [node for node in cluster.get_status()["nodes"] if node["role"] == "data"]
    return {
        "relay": get_relay_address(cluster),
        "server_site": [f"{node['site']}={node['address']}" for node in data_nodes],
        "client_site": [
            f"{site}={address}"
            for site in sites
            for address in (
                get_site_addresses(cluster, site) if uses_site_addresses else cluster.seed_addresses
            )
        ],
    }


def make_bench_endpoint_options(
    cluster: LocalCluster, kind: str = "cluster", sites: Sequence[str] = SITES
) -> dict[str, object]:
    """Returns the options of `keelkv bench` that divide its clients among the endpoints of
    `sites`.
    """
    entries = {
        site["name"]: [f"{site['name']}={address}" for address in site[f"{kind}_endpoints"]]
        for site in cluster.get_status()["sites"]
    }
    return {
        "relay": get_relay_address(cluster),
        "server_site": [entry for site in SITES for entry in entries[site]],
        "client_site": [entry for site in sites for entry in entries[site]],
    }


def find_gateway(cluster: LocalCluster, site: str, slot: int = 0) -> str:
    """Returns the address at which the clients of `site` reach `slot`."""
    with Connection(get_site_addresses(cluster, site)[0]) as connection:
        rows = connection.execute("CLUSTER", "SLOTS")
    return next(f"{node[0]}:{node[1]}" for first, last, node in rows if first <= slot <= last)
