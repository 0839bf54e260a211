"""Tests a router whose connections to the endpoints work while the cluster behind them fails."""

import pytest

from harness import Connection, ReplyError, wait_until
from harness.metrics import read_metrics
from harness.resp import is_listening
from harness.router import RouterProcess, find_active_node, wait_for_active_node

pytestmark = pytest.mark.prefers_memory


def start_router(cluster, tmp_path):
    """Unlike the routers of a local cluster, this one reaches every site while one is isolated."""
    address, metrics_address = (f"127.0.0.1:{cluster.base_port + offset}" for offset in (998, 999))
    router = RouterProcess(
        tmp_path / "router.log",
        cluster.get_endpoints(),
        *(address, "--metrics-address", metrics_address),
    )
    wait_until(lambda: is_listening(metrics_address), "the router serves its metrics")
    return router, metrics_address


def test_router_leaves_an_endpoint_that_is_cut_off_and_returns(start_cluster, tmp_path):
    cluster = start_cluster(settings={"server.write_timeout": "5s"})
    router, metrics_address = start_router(cluster, tmp_path)
    with router, Connection(router.address) as client:
        wait_for_active_node(metrics_address, "data-a1")
        assert client.execute("INCR", "key") == 1
        cluster.isolate_site("a")
        assert client.execute("INCR", "key") == 2
        assert find_active_node(metrics_address) != "data-a1"
        cluster.heal_network()
        wait_for_active_node(metrics_address, "data-a1")
        assert client.execute("INCR", "key") == 3


def test_sessions_survive_an_outage_of_every_endpoint(start_cluster, tmp_path):
    cluster = start_cluster()
    data_nodes = ["data-a1", "data-b1", "data-c1"]
    router, metrics_address = start_router(cluster, tmp_path)
    with router, Connection(router.address) as client:

        def try_execute(*command):
            reply = client.execute_pipeline([command])[0]
            return None if isinstance(reply, ReplyError) else reply

        wait_until(lambda: try_execute("CLIENT", "SETNAME", "survivor"), "the client has a name")
        cluster.pause_nodes(*data_nodes)
        with pytest.raises(ReplyError, match="UNCERTAIN|UNAVAILABLE"):
            client.execute("INCR", "paused")
        cluster.kill_nodes(*data_nodes)
        wait_until(lambda: not find_active_node(metrics_address), "the router has no endpoint")
        with pytest.raises(ReplyError, match="UNAVAILABLE .* nothing was executed"):
            client.execute("INCR", "refused")
        cluster.start_nodes(*data_nodes)
        assert wait_until(lambda: try_execute("CLIENT", "GETNAME"), "a reply") == "survivor"
        assert wait_until(lambda: try_execute("INCR", "refused"), "a write") == 1
        assert read_metrics(metrics_address)["keelkv_router_failed_requests_total"] >= 2
