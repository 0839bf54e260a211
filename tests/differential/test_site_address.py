"""Random commands get Valkey's replies through a gateway, an endpoint or a router."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from differential.comparison import Comparison, connect_to_server
from differential.generator import KEY_PREFIX, CommandGenerator
from harness import ENDPOINT_KINDS, LocalCluster, ValkeyCluster, compute_slot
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


@pytest.mark.parametrize("kind", ENDPOINT_KINDS)
@pytest.mark.parametrize(
    "seed", [0, *(pytest.param(seed, marks=pytest.mark.soak) for seed in range(1, 5))]
)
def test_endpoint_of_a_node_without_the_shard_agrees(
    start_cluster: Callable[..., LocalCluster], valkey: ValkeyCluster, kind: str, seed: int
) -> None:
    """The commands without keys cover three shards, and the node has at most one of them."""
    cluster = start_cluster(
        shard_count=3, worker_count=1, site_delay_ms=0, up_arguments=["--data-nodes", 3]
    )
    slot = compute_slot(KEY_PREFIX)
    (shard,) = (
        shard
        for shard in cluster.get_status()["shards"]
        if any(first <= slot <= last for first, last in shard["slots"])
    )
    holders = {copy["node"] for copy in (shard["primary"], *shard["replicas"])}
    node_name = min({"data-b1", "data-b2"} - holders)
    protocol = 2 + (seed + ENDPOINT_KINDS.index(kind)) % 2
    with (
        connect_to_server(cluster.get_node_endpoint(node_name, kind), protocol) as endpoint,
        connect_to_server(valkey.address, protocol) as reference,
    ):
        Comparison(endpoint, reference).run_commands(CommandGenerator(seed=50 + seed), 1000)


@pytest.mark.parametrize(("kind", "protocol"), [("cluster", 3), ("standalone", 2)])
def test_router_agrees(
    start_cluster: Callable[..., LocalCluster], valkey: ValkeyCluster, kind: str, protocol: int
) -> None:
    """Each site has three data nodes. The timeouts outlast the stalls of a busy machine."""
    cluster = start_cluster(
        shard_count=3,
        worker_count=1,
        site_delay_ms=0,
        settings={"server.write_timeout": "20s"},
        up_arguments=["--data-nodes", 3, "--routers", kind],
        environment={"KEELKV_ROUTER_SILENCE_TIMEOUT": "1h"},
    )
    with (
        connect_to_server(cluster.get_router("b")["address"], protocol) as router,
        connect_to_server(valkey.address, protocol) as reference,
    ):
        Comparison(router, reference).run_commands(CommandGenerator(seed=60 + protocol), 1000)
