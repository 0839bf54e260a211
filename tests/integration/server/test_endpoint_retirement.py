"""An endpoint that is drained or stops moves its clients away without losing a request."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import ClusterClient, Connection, compute_slot, wait_until
from harness.metrics import fetch_page, get_metrics_address


def read_primary(connection):
    ((_, _, (host, port, *_)),) = connection.execute("CLUSTER", "SLOTS")
    return f"{host}:{port}"


def test_drained_endpoints_redirect_or_close(start_cluster):
    cluster = start_cluster(shard_count=2, up_arguments=["--data-nodes", 2])
    address, successor = cluster.get_endpoints("cluster", "a")
    standalone_address = cluster.get_endpoints("standalone", "a")[0]
    metrics_address = get_metrics_address(cluster, "data-a1")
    with (
        Connection(address) as client,
        Connection(address) as watcher,
        Connection(address) as waiter,
        Connection(standalone_address) as standalone_client,
    ):
        assert standalone_client.execute("SET", "key", 1) == "OK"
        watcher.execute("WATCH", "key")
        waiter.send_command("BLPOP", "queue", 0)
        cluster.run_cluster("drain", "--node", "data-a1")
        wait_until(lambda: read_primary(client) == successor, "the topology names the successor")
        assert "drained" in fetch_page(metrics_address, "/ready/endpoints")
        moved = f"MOVED {compute_slot('key')} {successor}"
        replies = client.execute_pipeline([("INCR", "key"), ("GET", "key"), ("PING",)])
        assert [replies[0].message, replies[1].message, replies[2]] == [moved, moved, "PONG"]
        assert waiter.read_reply().message == f"MOVED {compute_slot('queue')} {successor}"
        # A handover may have invalidated the WATCH, but the block is not redirected without it.
        replies = watcher.execute_pipeline([("MULTI",), ("GET", "key"), ("EXEC",)])
        assert replies[:2] == ["OK", "QUEUED"] and replies[2] in (["1"], None)
        assert standalone_client.has_input(30) and standalone_client.socket.recv(1) == b""

        cluster.run_cluster("undrain", "--node", "data-a1")
        wait_until(lambda: read_primary(client) == address, "the endpoint names itself")
        assert client.execute("INCR", "key") == 2
        assert fetch_page(metrics_address, "/ready/endpoints") == "ready\n"


def test_cluster_client_of_a_stopping_endpoint_gets_no_error(start_cluster):
    cluster = start_cluster(shard_count=2)
    addresses = [cluster.get_node_endpoint(name) for name in ("data-b1", "data-a1")]
    with ClusterClient(addresses) as client, ThreadPoolExecutor() as executor:
        count = client.execute("INCR", "counter")
        stop = executor.submit(cluster.terminate_node, "data-b1")
        while not stop.done():
            count += 1
            assert client.execute("INCR", "counter") == count
        stop.result()
        assert client.execute("INCR", "counter") == count + 1


def test_stopping_standalone_endpoint_closes_between_requests(start_cluster):
    cluster = start_cluster(shard_count=2)
    address = cluster.get_node_endpoint("data-b1", "standalone")
    with Connection(address) as client, ThreadPoolExecutor() as executor:
        count = client.execute("INCR", "counter")
        stop = executor.submit(cluster.terminate_node, "data-b1")
        with pytest.raises(ConnectionError):
            while True:
                assert client.execute("INCR", "counter") == count + 1
                count += 1
        stop.result()
    # The request that met the closed connection was not executed.
    with cluster.connect_to_endpoint("standalone", "a") as client:
        assert client.execute("GET", "counter") == str(count)
