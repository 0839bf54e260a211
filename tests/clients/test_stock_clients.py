"""Stock cluster clients keep working across failovers, and count what they should."""

import json
import subprocess
import time

import pytest

from harness.stock_clients import CLIENT_COMMANDS, CLIENTS_DIRECTORY, COUNTER_KEYS, UNLIMITED


def find_primary_site(cluster):
    return cluster.get_site(cluster.wait_for_primary()["node"])


def read_counters(cluster):
    with cluster.create_client() as client:
        return [int(client.execute("GET", key)) for key in COUNTER_KEYS]


@pytest.mark.parametrize("client_name", CLIENT_COMMANDS)
def test_default_settings_survive_handover_and_crash(start_cluster, start_client, client_name):
    cluster = start_cluster(shard_count=3)
    client = start_client(client_name, "default", cluster.seed_addresses)
    client.set_limit(UNLIMITED)
    for stop_node in (cluster.terminate_node, cluster.kill_nodes):
        client.wait_for_progress()
        node = cluster.wait_for_primary()["node"]
        stop_node(node)
        client.wait_for_progress()
        cluster.start_nodes(node)
        cluster.wait_until_replicated()
    counts = client.get_counts()
    assert all(value >= count for value, count in zip(read_counters(cluster), counts))


@pytest.mark.parametrize("client_name", CLIENT_COMMANDS)
def test_documented_settings_apply_at_most_once(start_cluster, start_client, client_name):
    cluster = start_cluster(shard_count=3)
    client = start_client(client_name, "at_most_once", cluster.seed_addresses)
    client.set_limit(UNLIMITED)
    client.wait_for_progress()
    node = cluster.wait_for_primary()["node"]
    cluster.terminate_node(node)
    client.wait_for_progress()
    assert not [counter for counter in client.counters if counter["failed"]]
    cluster.start_nodes(node)
    cluster.wait_until_replicated()
    for inject_fault, repair_fault in [
        (cluster.kill_nodes, cluster.start_nodes),
        (cluster.isolate_site, lambda _site: cluster.heal_network()),
        (cluster.pause_nodes, cluster.resume_nodes),
    ]:
        client.wait_for_progress()
        site = find_primary_site(cluster)
        inject_fault(site)
        client.wait_for_progress()
        repair_fault(site)
        cluster.wait_until_replicated()
    client.wait_for_progress()
    for counter in client.counters:
        assert 0 <= counter["value"] - counter["acknowledged"] <= counter["failed"], counter


@pytest.mark.parametrize("client_name", CLIENT_COMMANDS)
def test_tokens_count_100000_increments_exactly(start_cluster, start_client, client_name):
    round_count = 10
    increments_per_round = 100_000 // round_count // len(COUNTER_KEYS)
    cluster = start_cluster(shard_count=3)
    client = start_client(client_name, "tokens", cluster.seed_addresses)
    for round_index in range(round_count):
        site = find_primary_site(cluster)
        start_count = round_index * increments_per_round
        client.set_limit(start_count + increments_per_round)
        client.wait_for_counts([start_count + 1])
        is_crash = round_index % 3 < 2
        (cluster.kill_nodes if is_crash else cluster.pause_nodes)(site)
        client.wait_for_counts([start_count + increments_per_round] * len(COUNTER_KEYS))
        (cluster.start_nodes if is_crash else cluster.resume_nodes)(site)
        cluster.wait_until_replicated()
    assert sum(read_counters(cluster)) == 100_000
    assert set(read_counters(cluster)) == {counter["value"] for counter in client.counters}


@pytest.mark.parametrize("client_name", CLIENT_COMMANDS)
def test_resharding_returns_no_error(start_cluster, start_client, client_name):
    cluster = start_cluster(shard_count=2)
    client = start_client(client_name, "default", cluster.seed_addresses)
    client.set_limit(UNLIMITED)
    client.wait_for_progress()
    for shard_count, removes_shard in [(4, False), (3, True)]:
        cluster.run_cluster("reshard", "--shards", shard_count)
        client.wait_for_progress()
        counters = client.counters
        for counter in counters:
            dropped_count = 0
            if client_name == "node-redis" and removes_shard:
                dropped_count = counter["error_counts"].get("Error: Disconnects client", 0)
            assert counter["failed"] == dropped_count, counter
            assert 0 <= counter["value"] - counter["acknowledged"] <= dropped_count, counter
    if any(counter["failed"] for counter in counters):
        pytest.xfail("journal/node-redis-drops-removed-shard.md")


@pytest.mark.parametrize(
    "socket_options",
    [
        pytest.param({"socketTimeout": 1000, "reconnectStrategy": False}, id="documented"),
        pytest.param(
            {},
            id="default",
            marks=pytest.mark.xfail(
                reason="node-redis retries a first connection without a limit",
                raises=subprocess.TimeoutExpired,
                strict=True,
            ),
        ),
    ],
)
def test_node_redis_leaves_a_primary_that_crashes_during_discovery(start_cluster, socket_options):
    cluster = start_cluster(shard_count=1)
    shard = cluster.wait_until_replicated()["shards"][0]
    copies = [shard["primary"], *shard["replicas"]]
    program = CLIENTS_DIRECTORY / "discovery_client.mjs"
    command = ["node", program, json.dumps(socket_options), *cluster.seed_addresses]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        try:
            address = client.stdout.readline().decode().strip()
            cluster.kill_nodes(next(copy["node"] for copy in copies if copy["address"] == address))
            timeout_s = 60 if socket_options else 10
            assert client.communicate(timeout=timeout_s)[0] == b"connected\n"
        finally:
            client.kill()


def test_documented_settings_keep_idle_connections_usable(start_cluster, start_client):
    cluster = start_cluster(shard_count=3)
    cluster.wait_until_healthy()
    clients = [
        start_client(name, "at_most_once", cluster.seed_addresses, [f"counter:{name}"])
        for name in CLIENT_COMMANDS
    ]
    for client in clients:
        client.set_limit(1)
        client.wait_for_counts([1])
    failure_counts = [client.counters[0]["failed"] for client in clients]
    # This is longer than every documented timeout.
    time.sleep(2.5)
    for client, failure_count in zip(clients, failure_counts):
        client.set_limit(2)
        client.wait_for_counts([2])
        assert client.counters[0]["failed"] == failure_count, client.counters
