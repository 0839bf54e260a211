"""Random commands get Valkey's replies through a gateway or an endpoint, during handovers."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from differential.comparison import Comparison, connect_to_server
from differential.generator import CommandGenerator
from harness import LocalCluster, ValkeyCluster
from harness.client_sites import find_gateway


@pytest.mark.parametrize(
    ("kind", "protocol"), [("site", 2), ("site", 3), ("cluster", 2), ("standalone", 3)]
)
def test_site_address_agrees_across_handovers(
    cluster: LocalCluster, valkey: ValkeyCluster, kind: str, protocol: int
) -> None:
    address = find_gateway(cluster, "b") if kind == "site" else cluster.get_endpoints(kind, "b")[0]
    with (
        connect_to_server(address, protocol) as gateway,
        connect_to_server(valkey.address, protocol) as reference,
        ThreadPoolExecutor() as executor,
    ):
        run = executor.submit(
            Comparison(gateway, reference).run_commands, CommandGenerator(seed=20 + protocol), 700
        )
        while not run.done():
            cluster.run_cluster("failover", "--shard", 0)
        run.result()
