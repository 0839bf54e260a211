"""Runs stock clients with their default settings while one server process after another fails.

One group uses the router of site a, whose own endpoint fails too. The other uses the endpoint of
data-c1, which never does. These are the counterparts of the known issues of site addresses.
"""

from collections import Counter
from contextlib import suppress

import pytest

from harness import wait_until
from harness.metrics import read_metrics
from harness.peers import HAS_CURRENT_PEERS
from harness.router import wait_for_active_node
from harness.stock_clients import PROGRESS_TIMEOUT_S, UNLIMITED

WORKLOADS = {
    "mixed-python": ["redis-py", "asyncio", "asyncio-pipeline", "watch", "pop", "keyless"],
    "mixed-node": [
        *("ioredis", "node-redis", "glide", "glide-batch", "ioredis-subscriber"),
        *("ioredis-refreshing-subscriber", "node-redis-shard-subscriber"),
        *("unnamed-node-redis", "glide-scan", "long-timeout-glide"),
    ],
}


def make_keys(client_name, group):
    """Two counters share each key of the workload "watch", so that they conflict."""
    return [
        f"{workload}:{group}:{0 if workload == 'watch' else index}"
        for workload in WORKLOADS[client_name]
        for index in range(2)
    ]


def count_timeouts(counter):
    """GLIDE gives up after 250 ms, which a busy machine exceeds, so bench/router_faults.py counts
    those timeouts. It never resends. The workload "long-timeout-glide" may get no error at all.
    """
    errors = counter["error_counts"] if counter["key"].startswith("glide") else {}
    return sum(count for error, count in errors.items() if "timed out" in error)


def list_counters(clients):
    counters = [counter for client in clients for counter in client.counters]
    for counter in counters:
        assert "key" not in counter or counter["failed"] == count_timeouts(counter), str(counter)
    return counters


def wait_for_progress(clients):
    """Waits for so many calls of each counter that some have begun after this call."""
    min_counts = [counter["acknowledged"] + 20 for counter in list_counters(clients)]

    def find_slow_counter():
        pairs = zip(list_counters(clients), min_counts)
        return next((counter for counter, count in pairs if counter["acknowledged"] < count), None)

    with suppress(TimeoutError):
        wait_until(lambda: not find_slow_counter(), "the counters advance", PROGRESS_TIMEOUT_S)
    assert not (counter := find_slow_counter()), str(counter)


def check_counters(cluster, clients):
    for client in clients:
        client.finish_increments()
    acknowledged_counts, timeout_counts = Counter(), Counter()
    for counter in list_counters(clients):
        acknowledged_counts[counter["key"]] += counter["acknowledged"]
        timeout_counts[counter["key"]] += count_timeouts(counter)
    with cluster.create_client() as reader:
        for key, count in acknowledged_counts.items():
            assert count <= int(reader.execute("GET", key)) <= count + timeout_counts[key], key


@pytest.mark.skipif(not HAS_CURRENT_PEERS, reason="redis-py 4.3 has no asynchronous pipelines")
def test_stock_clients_see_no_failure_of_a_server(start_cluster, start_client):
    cluster = start_cluster(
        shard_count=3,
        worker_count=1,
        settings={"server.write_timeout": "30s"},
        up_arguments=["--data-nodes", 2, "--routers", "cluster"],
    )
    router = cluster.get_router("a")
    wait_for_active_node(router["metrics_address"], "data-a1")
    addresses = {"router": router["address"], "endpoint": cluster.get_node_endpoint("data-c1")}
    clients = [
        start_client(name, "default", [address], make_keys(name, group))
        for group, address in addresses.items()
        for name in WORKLOADS
    ]
    for client in clients:
        client.set_limit(UNLIMITED)

    def reshard(shard_count):
        cluster.run_cluster("reshard", "--shards", shard_count)
        wait_until(lambda: len(cluster.get_status()["shards"]) == shard_count, "the resharding")

    def drain(*options):
        cluster.run_cluster("drain", *options)

    def undrain(*options):
        cluster.run_cluster("undrain", *options)

    faults = [
        (cluster.kill_nodes, cluster.start_nodes, ["data-a1"]),
        (cluster.pause_nodes, cluster.resume_nodes, ["data-a1"]),
        (cluster.terminate_node, cluster.start_nodes, ["data-a1"]),
        (drain, undrain, ["--node", "data-a1"]),
        (cluster.pause_nodes, cluster.resume_nodes, ["a"]),
        (cluster.kill_nodes, cluster.start_nodes, ["log-a1"]),
        (cluster.isolate_site, lambda _: cluster.heal_network(), ["b"]),
        (reshard, lambda _: reshard(2), [4]),
    ]
    for inject, repair, arguments in faults:
        cluster.wait_until_healthy()
        wait_for_active_node(router["metrics_address"], "data-a1")
        wait_for_progress(clients)
        print("fault:", inject.__name__, *arguments)
        inject(*arguments)
        wait_for_progress(clients)
        repair(*arguments)
    cluster.run_cluster("remove-node", "--name", "data-a1")
    wait_for_active_node(router["metrics_address"], "data-a2")
    wait_for_progress(clients)

    check_counters(cluster, clients)
    metrics = read_metrics(router["metrics_address"])
    assert metrics["keelkv_router_resent_requests_total"] > 0
    assert metrics["keelkv_router_disconnections_total"] == 0
