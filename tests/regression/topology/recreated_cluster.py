"""A cluster that was created again with the same configuration file, as for a restore."""

import collections
import shutil
import time
from pathlib import Path

from regression.scenario import wait_until_nodes_are_reachable
from regression.topology.deployment import SlotClient

KEYS = [f"player:{index}" for index in range(60)]


def write_keys(cluster, value):
    client = SlotClient(cluster.list_seed_addresses)
    assert {client.call(key, "SET", key, value) for key in KEYS} == {"OK"}


def recreate_cluster(cluster, saved_name, is_saved_node_left_out):
    """Writes "old" to the first cluster and "new" to the second. Returns the first one's directory
    of `saved_name`.
    """
    for _ in range(10):
        write_keys(cluster, "old")
    # A cluster that has run for a while has had some failovers and reboots.
    for site in "abcabcabc":
        cluster.run_command("failover", "--node", f"data-{site}1")
    for node in cluster.read_configuration()["nodes"]:
        if node["role"] == "log":
            cluster.run_local("kill", "--reboot", node["name"])
            cluster.start_node(node["name"])
            cluster.wait_until_healthy()
    cluster.run_command("snapshot")
    cluster.stop_node(saved_name)
    saved_directory = Path(cluster.directory) / "earlier-cluster"
    shutil.copytree(Path(cluster.directory) / saved_name, saved_directory)
    cluster.run_local("wipe", *"abc")
    cluster.run_local("kill", "--reboot", *"abc")
    names = [node["name"] for node in cluster.read_configuration()["nodes"]]
    configuration = cluster.read_configuration()
    if is_saved_node_left_out:
        cluster.delete_node(saved_name)
        names.remove(saved_name)
    cluster.run_local("start", *names)
    cluster.write_configuration(configuration)
    wait_until_nodes_are_reachable(cluster.address)
    cluster.run_command("init", "--shards", 6, "--timeout", 30)
    write_keys(cluster, "new")
    return saved_directory


def count_values(cluster, duration_s):
    """Reads the keys for `duration_s`. Returns the counts of all values other than "new", and those
    of the last pass.
    """
    client, wrong_values = SlotClient(cluster.list_seed_addresses), collections.Counter()
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        replies = [client.call(key, "GET", key, deadline_s=1) for key in KEYS]
        wrong_values.update(reply for reply in replies if reply in ("old", None))
    return dict(wrong_values), dict(collections.Counter(reply and reply[:11] for reply in replies))
