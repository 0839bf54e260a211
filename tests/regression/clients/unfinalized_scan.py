"""A SCAN across a password change, in a cluster whose upgrade from 0.4.0 is not finalized."""

import tempfile
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.paths import KEELKV, RELEASED_KEELKV
from harness.resp import Connection
from regression.clients.client_helpers import get_site_address
from regression.scenario import IS_CONTROL, wait_until

KEY_COUNT = 4000
DATA_NODES = ("data-a1", "data-b1", "data-c1")


def restart_node(cluster, name, executable):
    cluster.terminate_node(name)
    cluster.executable = executable
    cluster.start_nodes(name)
    cluster.wait_until_healthy()


def hand_over_shard(cluster, name, password_path):
    if cluster.wait_for_primary()["node"] != name:
        options = ["--shard", 0, "--to", name, "--password-file", password_path]
        cluster.run_cluster("failover", *options)
    wait_until(lambda: cluster.wait_for_primary()["node"] == name, 20, "the handover")


def connect_to_site(cluster):
    connection = Connection(get_site_address(cluster, "c"))
    connection.execute("AUTH", "old-password")
    return connection


def check_scan_after_password_change(restarts):
    """Returns the result for `run_main` of a SCAN that moves from data-a1 to data-b1.

    `restarts` lists the (node name, executable) pairs that start with the new `password_file`.
    """
    with tempfile.TemporaryDirectory() as directory:
        password_path = Path(directory) / "password"
        password_path.write_text("old-password\n")
        with LocalCluster(
            Path(directory) / "cluster",
            executable=RELEASED_KEELKV["0.4.0"],
            settings={"security.password_file": password_path},
            fixed_base_port=7000,
        ) as cluster:
            for name in DATA_NODES:
                restart_node(cluster, name, KEELKV)
            client = connect_to_site(cluster)
            client.execute_pipeline([("SET", f"{{a}}{index}", 1) for index in range(KEY_COUNT)])
            client.execute("ACL", "SETUSER", "default", ">new-password")
            if not IS_CONTROL:
                password_path.write_text("new-password\n")
            for name, executable in restarts:
                restart_node(cluster, name, executable)
            hand_over_shard(cluster, "data-a1", password_path)
            client = connect_to_site(cluster)
            cursor, keys = client.execute("SCAN", 0, "COUNT", KEY_COUNT // 2)
            hand_over_shard(cluster, "data-b1", password_path)
            while cursor != "0":
                cursor, page = client.execute("SCAN", cursor, "COUNT", 500)
                keys += page
    return len(set(keys)) == KEY_COUNT, f"expected {KEY_COUNT} keys; got {len(set(keys))}"
