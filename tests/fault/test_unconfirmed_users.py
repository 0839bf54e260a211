"""A node that cannot confirm its users accepts no password."""

import pytest

from harness import Connection, run_keelkv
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
