"""Tests the command-line contract of `keelkv local`."""

import json
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from harness import KEELKV, PortRange, run_keelkv, wait_until
from harness.processes import is_process_running


def test_status_describes_nodes_and_shards(shared_cluster):
    status = shared_cluster.get_status()
    assert {(node["name"], node["role"], node["site"]) for node in status["nodes"]} == {
        (f"{role}-{site}1", role, site) for role in ("log", "data") for site in "abc"
    }
    assert all(is_process_running(node["pid"]) for node in status["nodes"])
    assert any(Path(shared_cluster.get_node("log-a1")["directory"]).iterdir())
    assert [shard["primary"]["node"] for shard in status["shards"]] == [
        "data-a1",
        "data-b1",
        "data-c1",
    ]
    shard = status["shards"][0]
    assert shard["primary"]["address"] == shared_cluster.address
    assert shard["epoch"] >= 1 and shard["snapshot_lsn"] == shard["trim_lsn"] == 0
    assert [replica["node"] for replica in shard["replicas"]] == ["data-b1", "data-c1"]


def test_status_includes_every_acknowledged_write(shared_cluster):
    key = shared_cluster.find_key_in_shard(1)
    with shared_cluster.create_client() as client:
        for _ in range(5):
            lsn = shared_cluster.get_shard(1)["commit_lsn"]
            client.execute("INCR", key)
            shared_cluster.wait_for_commit_lsn(1, lsn + 1)


def test_write_takes_at_least_one_round_trip(start_cluster):
    with start_cluster(site_delay_ms=20).connect_to_primary() as connection:
        for _ in range(5):
            start_time = time.monotonic()
            connection.execute("INCR", "counter")
            assert time.monotonic() - start_time >= 0.040


@pytest.mark.parametrize(
    "arguments, message",
    [
        (("kill", "data-a1", "data-z9"), '"data-z9" is no node or site'),
        (("isolate", "data-a1"), '"data-a1" is no site'),
        (("up", "--detach", "--base-port", 1234), "cannot restart with --base-port 1234"),
        (("up", "--detach", "--set", "log.leese=1s"), 'unknown setting "leese"'),
        (("up", "--detach", "--set", "lease"), "is not SECTION.KEY=VALUE"),
    ],
)
def test_invalid_command_changes_nothing(shared_cluster, arguments, message):
    configuration_file = shared_cluster.directory / "keelkv.toml"
    before = configuration_file.read_text(), shared_cluster.get_status()["nodes"]
    result = shared_cluster.run_local(*arguments, check=False)
    assert result.returncode == 1 and message in result.stderr
    assert (configuration_file.read_text(), shared_cluster.get_status()["nodes"]) == before


def test_directory_without_cluster_is_reported(tmp_path):
    result = run_keelkv("local", "status", "--directory", tmp_path, check=False)
    assert result.returncode == 1 and "holds no local cluster" in result.stderr


def test_port_in_use_is_reported(tmp_path):
    with PortRange() as ports, socket.create_server(("127.0.0.1", ports.base_port)):
        arguments = ("--directory", tmp_path, "--base-port", ports.base_port, "--detach")
        result = run_keelkv("local", "up", *arguments, check=False)
        assert result.returncode == 1 and str(ports.base_port) in result.stderr
    assert not list(tmp_path.glob("run/*"))


def test_status_answers_whatever_is_down(cluster):
    cluster.pause_nodes("a")
    cluster.kill_nodes("b", "log-c1")
    status = cluster.get_status()
    assert [node["name"] for node in status["nodes"] if node["pid"] is None] == [
        "log-b1",
        "data-b1",
        "log-c1",
    ]
    assert status["shards"][0]["primary"] is None
    cluster.kill_nodes("data-c1")
    assert cluster.get_status()["shards"][0]["primary"] is None


def test_down_keeps_the_data_and_wipe_erases_it(cluster):
    with cluster.create_client() as client:
        client.execute("SET", "key", "value")
        pids = [node["pid"] for node in cluster.get_status()["nodes"]]
        cluster.stop_cluster()
        assert not any(map(is_process_running, pids))
        cluster.start_cluster()
        assert client.execute("GET", "key") == "value"
    cluster.wipe_nodes("log-a1")
    node = cluster.get_node("log-a1")
    assert node["pid"] is None and not any(Path(node["directory"]).iterdir())


def test_foreground_cluster_stops_on_interrupt(tmp_path):
    with PortRange() as ports:
        arguments = ["--directory", tmp_path, "--base-port", str(ports.base_port), "--workers", "1"]
        process = subprocess.Popen(
            [KEELKV, "local", "up", *arguments], stdout=subprocess.PIPE, text=True
        )
        try:
            assert "KeelKV is running" in process.stdout.readline()
            status = run_keelkv("local", "status", "--directory", tmp_path, "--json")
            pids = [node["pid"] for node in json.loads(status.stdout)["nodes"]]
            process.send_signal(signal.SIGINT)
            assert process.wait(60) == 0
            wait_until(lambda: not any(map(is_process_running, pids)), "every node exits")
        finally:
            process.kill()
            process.communicate()
            run_keelkv("local", "down", "--directory", tmp_path)
