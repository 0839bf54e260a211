"""What a port for all primaries of a worker serves, and the two promises that it cannot keep."""

import pytest

from harness import ClusterClient, Connection

PORT_OFFSET = 200
SHARD_COUNT = 6


@pytest.fixture
def cluster(start_cluster):
    settings = {"server.shared_port_offset": PORT_OFFSET}
    return start_cluster(shard_count=SHARD_COUNT, worker_count=1, settings=settings)


def list_primary_addresses(cluster):
    with Connection(f"127.0.0.1:{cluster.base_port + PORT_OFFSET}") as connection:
        return [f"{row[2][0]}:{row[2][1]}" for row in connection.execute("CLUSTER", "SLOTS")]


def execute_at(address, *arguments):
    with Connection(address) as connection:
        return connection.execute(*arguments)


def write_keys(cluster):
    keys = {f"key{index}" for index in range(100)}
    with ClusterClient(list_primary_addresses(cluster)) as client:
        for key in keys:
            client.execute("SET", key, 1)
    return keys


def test_commands_without_keys_cover_all_primaries(cluster):
    expected_keys = write_keys(cluster)
    addresses = set(list_primary_addresses(cluster))
    assert len(addresses) == 3
    assert sum(execute_at(address, "DBSIZE") for address in addresses) == len(expected_keys)
    scanned_keys = set()
    for address in addresses:
        cursor = None
        while cursor != "0":
            cursor, keys = execute_at(address, "SCAN", cursor or 0)
            scanned_keys.update(keys)
    assert scanned_keys == expected_keys


def test_slow_request_delays_another_shard(cluster):
    addresses = list_primary_addresses(cluster)
    other_shard_id = addresses.index(addresses[0], 1)
    with Connection(addresses[0]) as connection:
        connection.send_command("EVAL", "while true do end", 1, cluster.find_key_in_shard(0))
        connection.send_command("GET", cluster.find_key_in_shard(other_shard_id))
        connection.set_timeout(0.5)
        with pytest.raises(TimeoutError):
            connection.read_reply()


def test_flushall_misses_a_shard_that_is_handed_over(cluster):
    write_keys(cluster)
    addresses = list_primary_addresses(cluster)
    for address in set(addresses) - {addresses[0]}:
        assert execute_at(address, "FLUSHALL") == "OK"
    cluster.run_cluster("failover", "--shard", 0)
    assert execute_at(addresses[0], "FLUSHALL") == "OK"
    assert sum(execute_at(address, "DBSIZE") for address in set(addresses)) > 0
