"""A node that cannot confirm its users accepts no password, and the peer port still works."""

import json

import pytest

from harness import Connection, run_keelkv, wait_until
from harness.resp import ReplyError

LOG_NODES = ("log-a1", "log-b1", "log-c1")
DATA_NODES = ("data-a1", "data-b1", "data-c1")


@pytest.fixture
def password_file(tmp_path):
    path = tmp_path / "password"
    path.write_text("first\n")
    return path


@pytest.fixture
def cluster(start_cluster, password_file):
    return start_cluster(settings={"security.password_file": password_file})


def run_on_peer_ports(cluster, *arguments):
    configuration_path = cluster.directory / "keelkv.toml"
    return run_keelkv("cluster", *arguments, "--config", configuration_path, check=False)


def test_cut_off_node_refuses_the_replaced_password_of_default(cluster, password_file):
    address = cluster.get_node("data-c1")["address"]
    with Connection(address) as old_client, Connection(cluster.address) as administrator:
        old_client.execute("AUTH", "first")
        administrator.execute("AUTH", "first")
        cluster.isolate_site("c")
        administrator.execute("ACL", "SETUSER", "default", "resetpass", ">second", "-info")
        for command in ("INFO", "CLUSTER INFO", "CLUSTER SLOTS", "KEELKV STATUS"):
            with pytest.raises(ReplyError, match="^CLUSTERDOWN"):
                old_client.execute(*command.split())
    arguments = ("--address", address, "--password-file", password_file)
    result = run_keelkv("cluster", "status", *arguments, check=False)
    assert result.returncode == 1
    assert "--config FILE" in result.stderr


def test_operator_recovers_through_the_peer_ports(cluster):
    with Connection(cluster.wait_for_primary()["address"]) as client:
        client.execute("AUTH", "first")
        client.execute("SET", "key", "kept")
    cluster.wait_until_replicated()
    cluster.kill_nodes(*DATA_NODES, *LOG_NODES)
    cluster.wipe_nodes("log-b1")
    cluster.start_nodes(*DATA_NODES, "log-a1", "log-b1")

    def needs_recovery():
        result = run_on_peer_ports(cluster, "status", "--json")
        return result.returncode == 0 and json.loads(result.stdout)["cluster"]["needs_forced_recovery"]

    wait_until(needs_recovery, "status asks for a forced recovery")

    def recover_shard():
        run_on_peer_ports(cluster, "force-recover", "--accept-data-loss")
        return any(shard["primary"] for shard in cluster.get_status()["shards"])

    wait_until(recover_shard, "the shard has a primary")
    with Connection(cluster.wait_for_primary()["address"]) as client:
        client.execute("AUTH", "first")
        assert client.execute("GET", "key") == "kept"
