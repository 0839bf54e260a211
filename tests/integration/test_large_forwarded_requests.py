"""A large request that another node forwards stays within the memory limit, or gets OOM."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from harness import SITES, Connection
from harness.limits import MIB, check_peak_memory, is_out_of_memory
from harness.resp import encode_command


def start_small_cluster(start_cluster, max_memory_mib):
    cluster = start_cluster(
        settings={"data_nodes.max_memory": f"{max_memory_mib}MiB", "server.write_timeout": "20s"},
        up_arguments=["--routers", "cluster"],
        # A change of the endpoint would resend a large request while its first copy is buffered.
        environment={"KEELKV_ROUTER_SILENCE_TIMEOUT": "1h"},
    )
    cluster.run_cluster("failover", "--shard", 0, "--to", "data-b1")
    return cluster


def list_addresses(cluster, kind):
    if kind == "site":
        return [site["client_addresses"][0] for site in cluster.get_status()["sites"]]
    return cluster.get_entry_addresses(kind)


def send_until_closed(connection, request):
    with suppress(ConnectionError):
        connection.socket.sendall(request)


@pytest.mark.parametrize("kind", ["cluster", "site"])
def test_concurrent_requests_stay_within_the_memory_limit(start_cluster, kind):
    cluster = start_small_cluster(start_cluster, 256)
    addresses = list_addresses(cluster, kind)

    def send_request(address, request):
        with Connection(address) as connection, suppress(ConnectionError):
            send_until_closed(connection, request)
            connection.socket.recv(1)

    with ThreadPoolExecutor(len(SITES)) as pool:
        for size_bytes in (70_000_000, 30_000_000):
            requests = [encode_command("SET", "key", "x" * size_bytes)] * len(SITES)
            for targets in (addresses, addresses, [addresses[1]] * len(SITES)):
                list(pool.map(send_request, targets, requests))
    check_peak_memory(cluster, 256 * MIB)


def test_request_through_an_endpoint_reserves_its_copies(start_cluster):
    cluster = start_small_cluster(start_cluster, 256)
    with cluster.connect_to_endpoint() as connection:
        commands = [("SET", "key", "x" * size_bytes) for size_bytes in (10_000_000, 60_000_000)]
        assert connection.execute(*commands[0]) == "OK"
        assert is_out_of_memory(connection.execute_pipeline(commands[1:])[0])
        assert connection.execute("STRLEN", "key") == 10_000_000
    check_peak_memory(cluster, 256 * MIB)


def test_router_passes_the_refusal_of_a_request_that_does_not_fit(start_cluster):
    cluster = start_small_cluster(start_cluster, 128)
    with cluster.connect_to_router() as connection:
        assert connection.execute("SET", "key", "old") == "OK"
        send_until_closed(connection, encode_command("SET", "key", "x" * 100 * MIB))
        assert connection.socket.recv(4) == b"-OOM"
    with cluster.connect_to_router() as connection:
        assert connection.execute("GET", "key") == "old"


@pytest.mark.parametrize("kind", ["cluster", "site", "router"])
def test_refusal_follows_the_replies_of_unanswered_requests(start_cluster, kind):
    cluster = start_small_cluster(start_cluster, 128)
    with Connection(list_addresses(cluster, kind)[0]) as connection:
        assert connection.execute("INCR", "counter") == 1
        request = encode_command("INCR", "counter") + encode_command("SET", "key", "x" * 100 * MIB)
        with cluster.connect_to_primary() as primary:
            primary.execute("CLIENT", "PAUSE", 3000, "WRITE")
        with ThreadPoolExecutor(1) as pool:
            pool.submit(send_until_closed, connection, request)
            replies = b""
            while len(replies) < 8 and (part := connection.socket.recv(8 - len(replies))):
                replies += part
        assert replies == b":2\r\n-OOM"
