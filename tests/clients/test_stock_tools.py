"""The command-line tools of Redis and Valkey, and redis_exporter, work unchanged."""

import subprocess
import urllib.request

from harness import Connection, PortRange, find_tool, wait_until
from harness.keyspace import add_keys
from harness.peers import HAS_CURRENT_PEERS, REFERENCE_NAME
from harness.resp import is_listening

TOOL_TIMEOUT_S = 120


def run_tool(name, *arguments):
    command = [find_tool(name), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TOOL_TIMEOUT_S)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_redis_cli_follows_redirects_across_failover(start_cluster):
    cluster = start_cluster(shard_count=3)
    keys = [cluster.find_key_in_shard(shard_id) for shard_id in range(3)]
    for key in keys:
        assert run_tool("redis-cli", "-c", "-p", cluster.base_port, "SET", key, key) == "OK\n"
    node = cluster.wait_for_primary()["node"]
    cluster.kill_nodes(node)
    port = cluster.wait_for_primary(other_than=node)["address"].split(":")[1]
    for key in keys:
        assert run_tool("redis-cli", "-c", "-p", port, "GET", key) == f"{key}\n"


def test_valkey_cli_checks_cluster(shared_cluster):
    output = run_tool(f"{REFERENCE_NAME}-cli", "--cluster", "check", shared_cluster.address)
    assert "All nodes agree about slots configuration" in output
    assert "All 16384 slots covered" in output


def test_valkey_benchmark_runs(shared_cluster):
    # The FCALL test is left out: its keys ignore the slots, so it fails against Valkey too.
    names = "ping,set,get,incr,lpush,rpop,sadd,hset,spop,zadd,zpopmin,lrange_100,mset,mget,xadd"
    arguments = ["--cluster", "-p", shared_cluster.base_port, "-n", 500, "-r", 100, "-t", names]
    last_test_name = "XADD" if HAS_CURRENT_PEERS else "MSET"
    assert last_test_name in run_tool(f"{REFERENCE_NAME}-benchmark", "-q", *arguments)


def scrape_exporter(address):
    with PortRange() as ports:
        listen_address = f"127.0.0.1:{ports.base_port}"
        command = [find_tool("prometheus-redis-exporter"), "-web.listen-address", listen_address]
        with subprocess.Popen([*command, "-redis.addr", address]) as exporter:
            try:
                wait_until(lambda: is_listening(listen_address), "redis_exporter listens")
                opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                with opener.open(f"http://{listen_address}/metrics", timeout=30) as response:
                    return response.read().decode().splitlines()
            finally:
                exporter.kill()


def test_redis_exporter_scrapes_the_cluster_through_an_endpoint(shared_cluster):
    address = shared_cluster.get_endpoints("standalone")[0]
    with Connection(address) as connection:
        connection.execute("FLUSHALL")
        add_keys(connection, 30)
    expected_lines = {"redis_up 1", 'redis_db_keys{db="db0"} 30'}
    wait_until(lambda: expected_lines <= set(scrape_exporter(address)), "the exporter has all keys")


def test_redis_exporter_scrapes_primary(shared_cluster):
    metrics = scrape_exporter(shared_cluster.address)
    assert "redis_up 1" in metrics
    assert "redis_cluster_slots_assigned 16384" in metrics
    assert any(line.startswith("redis_memory_used_bytes ") for line in metrics)
