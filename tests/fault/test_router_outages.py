"""Tests a router whose connections to the endpoints work while the cluster behind them fails."""

import itertools
from contextlib import suppress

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
    wait_for_active_node(metrics_address, "data-a1")
    return router, metrics_address


def test_router_leaves_an_endpoint_that_is_cut_off_and_returns(start_cluster, tmp_path):
    cluster = start_cluster(settings={"server.write_timeout": "9s"})
    router, metrics_address = start_router(cluster, tmp_path)
    with router, Connection(router.address) as client:
        assert client.execute("INCR", "key") == 1
        cluster.isolate_site("a")
        assert client.execute("INCR", "key") == 2
        assert find_active_node(metrics_address) != "data-a1"
        cluster.heal_network()
        wait_for_active_node(metrics_address, "data-a1")
        assert client.execute("INCR", "key") == 3


def test_message_that_reaches_the_next_endpoint_late_is_not_repeated(start_cluster, tmp_path):
    cluster = start_cluster(settings={"server.write_timeout": "30s"})
    router, metrics_address = start_router(cluster, tmp_path)
    publisher = Connection(cluster.get_node("data-a1")["address"])
    with router, Connection(router.address) as subscriber, publisher:
        numbers, received = itertools.count(), []

        def publish_next_message():
            publisher.execute_pipeline([("PUBLISH", "news", next(numbers))])
            subscriber.send_command("PING")
            while (reply := subscriber.read_reply())[0] == "message":
                received.append(int(reply[2]))

        def has_moved():
            publish_next_message()
            return find_active_node(metrics_address) not in (None, "data-a1")

        subscriber.execute("SUBSCRIBE", "news")
        wait_for_active_node(metrics_address, "data-a1")
        # The messages reach the other nodes so much later, and this one looks cut off.
        cluster.run_local("delay", "data-a1", "--delay-ms", 200)
        with suppress(TimeoutError):  # A busy machine can hide the delay from the node.
            wait_until(has_moved, "the router moves", timeout_s=10, interval_s=0.002)
        cluster.heal_network()
        last_number = next(numbers)
        wait_until(
            lambda: publish_next_message() or max(received, default=0) > last_number,
            "a later message arrives",
        )
        assert received == sorted(set(received))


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
        assert wait_until(lambda: try_execute("MGET", "refused"), "a read") == [None]
        assert read_metrics(metrics_address)["keelkv_router_failed_requests_total"] >= 2
