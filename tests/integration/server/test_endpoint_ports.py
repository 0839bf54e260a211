"""Tests where the endpoints listen, and which server each kind presents."""

import json
import socket
from contextlib import ExitStack

import pytest

from harness import ENDPOINT_KINDS, Connection, LocalCluster, ReplyError, wait_until
from harness.certificates import CertificateAuthority
from harness.metrics import fetch_page, get_metrics_address
from harness.resp import split_address


def read_hello(connection):
    reply = connection.execute("HELLO")
    return dict(zip(reply[::2], reply[1::2]))


def read_endpoint_readiness(cluster, node_name):
    return fetch_page(get_metrics_address(cluster, node_name), "/ready/endpoints")


def test_both_status_commands_list_the_endpoints(shared_cluster):
    sites = shared_cluster.get_status()["sites"]
    assert json.loads(shared_cluster.run_cluster("status", "--json").stdout)["sites"] == sites
    addresses = [item for kind in ENDPOINT_KINDS for item in shared_cluster.get_endpoints(kind)]
    assert len(set(addresses)) == 6
    texts = [shared_cluster.run_cluster("status").stdout, shared_cluster.run_local("status").stdout]
    for address in addresses:
        assert 0 <= split_address(address)[1] - shared_cluster.base_port < 1000
        assert all(address in text for text in texts)
        with Connection(address) as connection:
            assert connection.execute("PING") == "PONG"


def test_cluster_endpoint_is_one_primary_with_all_slots(shared_cluster):
    with shared_cluster.connect_to_endpoint("cluster", "b") as client:
        host, port = split_address(client.address)
        node_id = client.execute("CLUSTER", "MYID")
        assert client.execute("CLUSTER", "SLOTS") == [[0, 16383, [host, port, node_id, []]]]
        assert client.execute("CLUSTER", "NODES") == (
            f"{node_id} {host}:{port}@0 myself,master - 0 0 1 connected 0-16383\n"
        )
        ((_, slots, _, (node,)),) = client.execute("CLUSTER", "SHARDS")
        assert slots == [0, 16383] and node[:2] == ["id", node_id]
        assert {"cluster_state:ok", "cluster_known_nodes:1", "cluster_slots_ok:16384"} <= set(
            client.execute("CLUSTER", "INFO").split()
        )
        assert client.execute("CLUSTER", "REPLICAS", node_id) == []
        assert read_hello(client)["mode"] == "cluster"


def test_standalone_endpoint_has_no_cluster_mode(shared_cluster):
    with shared_cluster.connect_to_endpoint("standalone") as client:
        hello = read_hello(client)
        assert (hello["mode"], hello["role"]) == ("standalone", "master")
        for subcommand in (["SLOTS"], ["NODES"], ["SHARDS"], ["INFO"], ["MYID"], ["KEYSLOT", "a"]):
            with pytest.raises(ReplyError, match="ERR This instance has cluster support disabled"):
                client.execute("CLUSTER", *subcommand)
        assert client.execute("SELECT", 0) == "OK"
        with pytest.raises(ReplyError, match="out of range"):
            client.execute("SELECT", 1)


def test_node_without_a_copy_has_endpoints_with_tls_and_max_clients(start_cluster, tmp_path):
    authority = CertificateAuthority(tmp_path / "certificates")
    certificate_file, key_file = authority.issue_certificate("node")
    settings = {
        "security.client_tls.certificate_file": certificate_file,
        "security.client_tls.key_file": key_file,
        "security.peer_tls.certificate_file": certificate_file,
        "security.peer_tls.key_file": key_file,
        "security.peer_tls.ca_file": authority.certificate_file,
        "server.max_clients": 6,
        "data_nodes.load_balancer_address": '"cache.example.net:6379"',
    }
    cluster = start_cluster(settings=settings, up_arguments=["--data-nodes", 2])
    context = authority.create_client_context()
    addresses = cluster.get_endpoints("cluster", "a")
    assert len(addresses) == 2
    topologies = []
    for address in addresses:
        with Connection(address, tls_context=context) as client:
            topologies.append(client.execute("CLUSTER", "SLOTS"))
    assert topologies[0] == topologies[1]
    assert topologies[0][0][2][:2] == ["cache.example.net", 6379]

    address = cluster.get_endpoints("standalone", "b")[1]
    with ExitStack() as cleanup, pytest.raises(ReplyError, match="max number of clients"):
        for _ in range(7):
            cleanup.enter_context(Connection(address, tls_context=context)).execute("PING")


def test_node_starts_although_its_endpoint_port_is_taken(cluster: LocalCluster):
    address = cluster.get_node_endpoint("data-b1", "standalone")
    cluster.kill_nodes("data-b1")
    assert cluster.get_node_endpoint("data-b1", "standalone") == address
    with socket.create_server(split_address(address)):
        cluster.start_nodes("data-b1")
        cluster.wait_until_healthy()
        wait_until(
            lambda: f"listen on {address}" in read_endpoint_readiness(cluster, "data-b1"),
            "the node reports the port",
        )
    wait_until(lambda: read_endpoint_readiness(cluster, "data-b1") == "ready\n", "it listens")
    with Connection(address) as client:
        assert client.execute("PING") == "PONG"
