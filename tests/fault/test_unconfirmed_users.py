"""A node that cannot confirm its users accepts no password."""

import pytest

from harness import Connection, run_keelkv
from harness.certificates import CertificateAuthority
from harness.resp import ReplyError


@pytest.fixture
def password_file(tmp_path):
    path = tmp_path / "password"
    path.write_text("first\n")
    return path


@pytest.fixture
def cluster(start_cluster, password_file):
    return start_cluster(settings={"security.password_file": password_file})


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


def test_connections_of_default_do_not_outlive_its_reset(cluster):
    with (
        Connection(cluster.get_node("data-c1")["address"]) as old_client,
        Connection(cluster.address) as administrator,
    ):
        old_client.execute("AUTH", "first")
        administrator.execute("AUTH", "first")
        administrator.execute("ACL", "SETUSER", "admin", "on", ">other", "+@all")
        administrator.execute("AUTH", "admin", "other")
        administrator.execute("ACL", "SETUSER", "default", "reset")
        administrator.execute("ACL", "SETUSER", "default", "on", ">second", "~*", "&*", "+@all")
        with pytest.raises(ConnectionError):
            old_client.execute("ACL", "WHOAMI")
        administrator.execute("AUTH", "second")
        assert administrator.execute("ACL", "WHOAMI") == "default"


def test_cut_off_node_with_peer_tls_refuses_a_formerly_open_default(start_cluster, tmp_path):
    authority = CertificateAuthority(tmp_path / "certificates")
    certificate_file, key_file = authority.issue_certificate("node")
    cluster = start_cluster(
        settings={
            "security.peer_tls.ca_file": authority.certificate_file,
            "security.peer_tls.certificate_file": certificate_file,
            "security.peer_tls.key_file": key_file,
        }
    )
    address = cluster.get_node("data-c1")["address"]
    with Connection(cluster.get_node("data-a1")["address"]) as administrator:
        cluster.isolate_site("c")
        administrator.execute("ACL", "SETUSER", "default", "resetpass", ">secret")
    with Connection(address) as client:
        for command in ("INFO", "KEELKV STATUS", "KEELKV FORCE-RECOVER SYSTEM"):
            with pytest.raises(ReplyError, match="^CLUSTERDOWN"):
                client.execute(*command.split())
