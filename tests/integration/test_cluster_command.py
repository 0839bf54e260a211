"""Tests `keelkv cluster`, and deployment from a configuration file."""

import json
import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import KEELKV, PortRange, run_keelkv, wait_until
from harness.metrics import fetch_page, get_metrics_address
from harness.paths import REPOSITORY_ROOT


def get_primary_nodes(cluster):
    return [
        shard["primary"] and shard["primary"]["node"] for shard in cluster.get_status()["shards"]
    ]


def test_status_prints_tables_and_json(shared_cluster):
    table = shared_cluster.run_cluster("status").stdout
    assert "3 of 3 shards serve" in table and "SAFE TO RESTART" in table
    watched = shared_cluster.run_cluster("status", "--json", "--watch", "--timeout", 0.5).stdout
    for line in watched.splitlines():
        assert sum(shard["slot_count"] for shard in json.loads(line)["shards"]) == 16384


@pytest.mark.parametrize(
    "arguments, message",
    [
        (("init", "--shards", 2), "already initialized"),
        (("reshard", "--shards", 301), "free client port"),
        (("snapshot", "--shard", 9), "there is no shard 9"),
        (("failover", "--shard", 0, "--to", "log-a1"), "no replica of shard 0"),
        (("failover", "--node", "data-z1"), "no data node"),
        (("remove-node", "--name", "log-a1"), "last log node in site a"),
    ],
)
def test_invalid_request_is_refused(shared_cluster, arguments, message):
    result = shared_cluster.run_cluster(*arguments, check=False)
    assert result.returncode == 1 and message in result.stderr
    assert len(shared_cluster.get_status()["shards"]) == 3


@pytest.mark.parametrize("subcommand", ["status", "top"])
@pytest.mark.parametrize(
    "option, variable",
    [("--password-file", "KEELKV_PASSWORD_FILE"), ("--tls-ca-file", "KEELKV_TLS_CA_FILE")],
)
def test_option_overrides_its_environment_variable(
    shared_cluster, tmp_path, monkeypatch, subcommand, option, variable
):
    arguments = ["cluster", subcommand, "--address", shared_cluster.address]
    variable_path, option_path = str(tmp_path / "from-variable"), str(tmp_path / "from-option")
    with monkeypatch.context() as patch:
        patch.setenv(variable, variable_path)
        assert variable_path in run_keelkv(*arguments, check=False).stderr
        assert option_path in run_keelkv(*arguments, option, option_path, check=False).stderr


def run_on_peer_ports(cluster, *arguments, check=True):
    configuration = ("--config", cluster.directory / "keelkv.toml")
    return run_keelkv("cluster", *arguments, *configuration, check=check)


def wait_until_all_nodes_are_reachable(cluster):
    def are_all_reachable():
        result = run_on_peer_ports(cluster, "status", "--json", check=False)
        nodes = json.loads(result.stdout)["nodes"] if result.returncode == 0 else []
        return nodes and all(node["is_reachable"] for node in nodes)

    wait_until(are_all_reachable, "every node is reachable")


@pytest.mark.parametrize("restarted_data_nodes", [(), ("data-a1", "data-b1")])
def test_init_changes_nothing_while_a_data_node_has_a_map(cluster, restarted_data_nodes):
    log_nodes = ("log-a1", "log-b1", "log-c1")
    cluster.reboot_nodes(*log_nodes, *restarted_data_nodes)
    cluster.wipe_nodes(*log_nodes)
    cluster.start_nodes(*log_nodes, *restarted_data_nodes)
    wait_until_all_nodes_are_reachable(cluster)
    refusal = run_on_peer_ports(cluster, "init", "--shards", 2, check=False)
    assert refusal.returncode == 1
    assert "data-c1" in refusal.stderr and "stop all data nodes" in refusal.stderr

    data_nodes = ("data-a1", "data-b1", "data-c1")
    cluster.kill_nodes(*data_nodes)
    cluster.start_nodes(*data_nodes)
    wait_until_all_nodes_are_reachable(cluster)
    assert "serves with 2 shards" in run_on_peer_ports(cluster, "init", "--shards", 2).stdout


def test_snapshot_returns_when_every_log_is_trimmed(start_cluster):
    cluster = start_cluster(shard_count=3)
    with cluster.create_client() as client:
        for index in range(30):
            client.execute("SET", f"key{index}", index)
    commit_lsns = [shard["commit_lsn"] for shard in cluster.wait_until_replicated()["shards"]]
    cluster.run_cluster("snapshot")
    for shard, commit_lsn in zip(cluster.get_status()["shards"], commit_lsns, strict=True):
        assert shard["snapshot_lsn"] >= shard["trim_lsn"] >= commit_lsn


def test_failover_moves_primaries_and_rebalance_spreads_them(start_cluster):
    cluster = start_cluster(shard_count=3)
    cluster.run_cluster("failover", "--shard", 1, "--to", "data-a1")
    assert get_primary_nodes(cluster) == ["data-a1", "data-a1", "data-c1"]
    cluster.run_cluster("failover", "--node", "data-a1")
    assert "data-a1" not in get_primary_nodes(cluster)
    cluster.run_cluster("rebalance")
    wait_until(
        lambda: set(get_primary_nodes(cluster)) == {"data-a1", "data-b1", "data-c1"},
        "each data node has one primary",
    )


def test_status_names_the_missing_node_and_what_is_safe_to_restart(cluster):
    cluster.kill_nodes("log-b1")

    def find_unsafe_nodes():
        status = json.loads(cluster.run_cluster("status", "--json").stdout)
        is_named = any("log-b1" in problem["message"] for problem in status["problems"])
        return is_named and [n["name"] for n in status["nodes"] if not n["is_safe_to_restart"]]

    assert wait_until(find_unsafe_nodes, "status reports log-b1") == ["log-a1", "log-c1"]


def test_status_check_fails_only_while_there_is_a_problem(cluster):
    cluster.wait_until_healthy()
    assert "No problems" in cluster.run_cluster("status", "--check").stdout
    cluster.kill_nodes("log-b1")
    wait_until(lambda: cluster.get_status()["problems"], "status reports log-b1")
    result = cluster.run_cluster("status", "--check", "--json", check=False)
    assert result.returncode == 1 and json.loads(result.stdout)["problems"]
    assert cluster.run_cluster("status", check=False).returncode == 0


def test_user_can_be_limited_to_status(shared_cluster, tmp_path):
    with shared_cluster.connect_to_primary() as connection:
        connection.execute("ACL", "SETUSER", "monitor", "on", ">secret", "+keelkv|status")
    (tmp_path / "password").write_text("secret")
    credentials = ("--user", "monitor", "--password-file", tmp_path / "password")
    assert "3 of 3 shards serve" in shared_cluster.run_cluster("status", *credentials).stdout
    for arguments in [("reshard", "--shards", 4), ("failover", "--shard", 0), ("snapshot",)]:
        assert "NOPERM" in shared_cluster.run_cluster(*arguments, *credentials, check=False).stderr


def test_status_shows_the_disk_use_of_a_log_node_alone(cluster):
    def get_used_bytes():
        nodes = json.loads(cluster.run_cluster("status", "--json").stdout)["nodes"]
        return next(node["used_bytes"] for node in nodes if node["name"] == "log-a1")

    directory = Path(cluster.get_node("log-a1")["directory"])
    file_bytes = sum(path.stat().st_size for path in directory.iterdir())
    initial_bytes = get_used_bytes()
    assert file_bytes / 2 < initial_bytes < file_bytes * 2
    with cluster.connect_to_primary() as connection:
        connection.execute("SET", "key", os.urandom(1_000_000))
    wait_until(lambda: get_used_bytes() >= initial_bytes + 1_000_000, "the value is counted")


def test_removed_nodes_are_not_ready(start_cluster):
    cluster = start_cluster(up_arguments=("--data-nodes", 2, "--log-nodes", 2))
    for name, cause in [("data-a1", "not in the cluster map"), ("log-a1", "moved away")]:
        address = get_metrics_address(cluster, name)
        assert fetch_page(address, "/ready") in ("ready\n", "ok\n")
        cluster.run_cluster("remove-node", "--name", name)
        wait_until(lambda: cause in fetch_page(address, "/ready"), f"{name} is not ready")
    logs = cluster.read_process_logs(100_000)
    assert "moving a log member of system shard to log-a2" in logs and "4294967295" not in logs


def test_example_configuration_is_valid():
    example = REPOSITORY_ROOT / "deploy" / "keelkv.example.toml"
    result = run_keelkv("log-node", "--config", example, "--name", "absent", check=False)
    assert "its log nodes are: log-a1, log-b1, log-c1" in result.stderr


@pytest.mark.parametrize("has_machine", [True, False])
def test_node_warns_if_it_has_no_machine(has_machine, tmp_path):
    example = (REPOSITORY_ROOT / "deploy" / "keelkv.example.toml").read_text()
    assert example.count("\nmachine = ") == example.count("[[nodes]]")
    text = example if has_machine else example.replace("\nmachine = ", "\n# machine = ")
    path = tmp_path / "keelkv.toml"
    path.write_text(text.replace(".example.net", ".invalid").replace("/var/lib", str(tmp_path)))
    # The missing certificates stop the node.
    result = run_keelkv("data-node", "--config", path, "--name", "data-a1", check=False)
    assert ("has no `machine`" in result.stderr) != has_machine


def write_configuration(directory, base_port):
    """Returns the path of a file with host names and a password, and the (role, name) pairs."""
    (directory / "password").write_text("secret\r\n")
    lines = ['[security]\npassword_file = "password"\n[log]\njournal_size = "8MiB"']
    nodes = [(role, f"{role}-{site}") for role in ("data", "log") for site in ("n", "s", "w")]
    for index, (role, name) in enumerate(nodes):
        port = base_port + 100 * index
        lines.append(f'[[nodes]]\nname = "{name}"\nrole = "{role}"\nsite = "{name[-1]}"')
        lines.append(f'host = "localhost"\nbind_host = "127.0.0.1"\npeer_port = {port + 90}')
        data_settings = f"client_port = {port}\nclient_port_count = 10\nworkers = 1"
        lines.append(data_settings if role == "data" else f'directory = "{name}"')
    path = directory / "keelkv.toml"
    path.write_text("\n".join(lines))
    return path, nodes


def test_cluster_from_a_configuration_file_needs_init_and_credentials(tmp_path):
    with PortRange() as ports, ExitStack() as cleanup:
        path, nodes = write_configuration(tmp_path, ports.base_port)
        address = f"localhost:{ports.base_port}"

        def start_node(role, name):
            process = subprocess.Popen([KEELKV, f"{role}-node", "--config", path, "--name", name])
            cleanup.callback(process.wait)
            cleanup.callback(process.kill)

        def run_cluster(*arguments):
            options = ("--address", address, "--password-file", tmp_path / "password")
            return run_keelkv("cluster", *arguments, *options, check=False)

        def wait_for_reachable_nodes(count):
            def count_reachable_nodes():
                status = json.loads(run_cluster("status", "--json").stdout or '{"nodes": []}')
                return sum(node["is_reachable"] for node in status["nodes"])

            wait_until(lambda: count_reachable_nodes() == count, f"{count} nodes are reachable")

        for node in nodes[:-1]:
            start_node(*node)
        wait_for_reachable_nodes(5)
        assert "keelkv cluster init" in run_cluster("status").stdout
        assert "log-w" in run_cluster("init", "--shards", 2).stderr
        start_node(*nodes[-1])
        wait_for_reachable_nodes(6)
        refusal = run_keelkv("cluster", "init", "--shards", 2, "--address", address, check=False)
        assert "NOAUTH" in refusal.stderr
        assert run_cluster("init", "--shards", 2).returncode == 0
        assert "2 of 2 shards serve" in run_cluster("status").stdout
