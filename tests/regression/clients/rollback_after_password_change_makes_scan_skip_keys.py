"""After a password change, a node that goes back to 0.3.0 has another hash seed than the others.

1. Upgrade the data nodes from 0.3.0 without finalizing. Store 4,000 keys with one hash tag.
2. Change `password_file` (not in the control), and restart every data node. All have the same file.
3. Roll data-b1 back to 0.3.0.
4. Read half of a SCAN on site c's address while data-a1 is the primary, and the rest after a
   handover to data-b1. It must return every key, or an error.
"""

import tempfile
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.paths import KEELKV, RELEASED_KEELKV
from harness.resp import Connection
from regression.clients.client_helpers import get_site_address
from regression.scenario import IS_CONTROL, run_main, wait_until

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


def main():
    with tempfile.TemporaryDirectory() as directory:
        password_path = Path(directory) / "password"
        password_path.write_text("old-password\n")
        with LocalCluster(
            Path(directory) / "cluster",
            executable=RELEASED_KEELKV["0.3.0"],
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
            for name in DATA_NODES:
                restart_node(cluster, name, KEELKV)
            restart_node(cluster, "data-b1", RELEASED_KEELKV["0.3.0"])
            hand_over_shard(cluster, "data-a1", password_path)
            client = connect_to_site(cluster)
            cursor, keys = client.execute("SCAN", 0, "COUNT", KEY_COUNT // 2)
            hand_over_shard(cluster, "data-b1", password_path)
            while cursor != "0":
                cursor, page = client.execute("SCAN", cursor, "COUNT", 500)
                keys += page
    return len(set(keys)) == KEY_COUNT, f"expected {KEY_COUNT} keys; got {len(set(keys))}"


run_main(main)
