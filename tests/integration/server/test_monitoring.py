"""Tests runtime parameters, the slow log, hot keys and the HTTP endpoints."""

import tomllib
import urllib.request

import pytest

from harness import ReplyError, wait_until


def fetch_page(cluster, node_name, path):
    configuration = tomllib.loads(next(cluster.directory.glob("*.toml")).read_text())
    port = next(node for node in configuration["nodes"] if node["name"] == node_name)[
        "metrics_port"
    ]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{port}{path}", timeout=30) as response:
        return response.read().decode()


def test_config_set_is_atomic_and_reaches_every_node(shared_cluster, connect, client):
    with pytest.raises(ReplyError, match="must be an integer"):
        client.execute("CONFIG", "SET", "slowlog-max-len", 7, "timeout", "soon")
    assert client.execute("CONFIG", "GET", "slowlog-max-len") == ["slowlog-max-len", "128"]
    client.execute("CONFIG", "SET", "slowlog-max-len", 7)
    remote = connect(shared_cluster.wait_for_primary(1)["address"])
    wait_until(lambda: remote.execute("CONFIG", "GET", "slowlog-max-len")[1] == "7", "it arrives")
    client.execute("CONFIG", "SET", "slowlog-max-len", 128)


def test_slow_log_keeps_arguments_but_no_password(client, tag):
    client.execute("CONFIG", "SET", "slowlog-log-slower-than", 0)
    client.execute_pipeline([("SET", tag, "value"), ("AUTH", "default", "secret")])
    entries = client.execute("SLOWLOG", "GET", 2)
    assert [entry[3] for entry in entries] == [["AUTH"], ["SET", tag, "value"]]


def test_slow_log_hides_a_password_behind_a_token(client, tag):
    client.execute("CONFIG", "SET", "slowlog-log-slower-than", 0)
    write = ["IDEMPOTENT", f"{tag}token", "EX", "60", "SET", tag, "value"]
    client.execute_pipeline([write, ("IDEMPOTENT", tag, "AUTH", "default", "secret")])
    assert [entry[3] for entry in client.execute("SLOWLOG", "GET", 2)] == [["IDEMPOTENT"], write]


def test_hottest_key_is_listed_first(client, tag):
    commands = [("GET", f"{tag}{'hot' if index % 2 else index}") for index in range(20_000)]
    client.execute_pipeline(commands)
    assert client.execute("HOTKEYS", 1)[0][0] == f"{tag}hot"


def test_http_endpoints_report_the_node(shared_cluster, client, tag):
    client.execute("SET", tag, 1)
    node_name = shared_cluster.wait_for_primary(0)["node"]
    assert fetch_page(shared_cluster, node_name, "/health") == "ok\n"
    assert fetch_page(shared_cluster, node_name, "/ready") == "ready\n"
    expected_lines = {'keelkv_shard_primary{shard="0"} 1', 'keelkv_shard_keys{shard="0"} 1'}
    wait_until(
        lambda: expected_lines
        <= set(fetch_page(shared_cluster, node_name, "/metrics").splitlines()),
        "the metrics show the committed key",
    )
