"""Stock clients with a site's address and default settings do not notice other sites' faults."""

import itertools
import re

import pytest

from harness import SITES, Connection, wait_until
from harness.client_sites import get_site_addresses
from harness.stock_clients import CLIENT_COMMANDS, GO_CLIENT, UNLIMITED

CLIENT_SITE = "b"
OTHER_SITES = [site for site in SITES if site != CLIENT_SITE]
GATEWAY_NODE = f"data-{CLIENT_SITE}1"


@pytest.fixture
def start_clients(start_client):
    """Returns a function that starts one client of each library, and returns them by name."""

    def start(addresses, names=CLIENT_COMMANDS, mode="default"):
        clients = {
            name: start_client(
                name, mode, addresses, [f"counter:{name}:{mode}:{index}" for index in range(10)]
            )
            for name in names
        }
        for client in clients.values():
            client.set_limit(UNLIMITED)
        wait_for_progress(clients)
        return clients

    return start


def wait_for_progress(clients):
    start_counts = [client.get_counts() for client in clients.values()]
    for client, counts in zip(clients.values(), start_counts):
        client.wait_for_counts([count + 30 for count in counts])


def check_exact_counters(clients):
    for name, client in clients.items():
        for counter in client.counters:
            # A failover on a loaded machine can exceed GLIDE's default timeout of 250 ms.
            has_timed_out = name == "glide" and "timed out" in counter.get("last_error", "")
            assert counter["failed"] == 0 or has_timed_out, counter
            assert 0 <= counter["value"] - counter["acknowledged"] <= counter["failed"], counter


def hand_over_shard(cluster, node):
    if cluster.wait_for_primary()["node"] != node:
        cluster.run_cluster("failover", "--shard", 0, "--to", node)


@pytest.mark.parametrize("failover_count", [4, pytest.param(100, marks=pytest.mark.soak)])
def test_counters_are_exact_across_failovers_of_other_sites(
    start_cluster, start_clients, failover_count
):
    cluster = start_cluster(shard_count=3)
    clients = start_clients(get_site_addresses(cluster, CLIENT_SITE)[:1])
    faults = [
        (cluster.isolate_site, lambda _site: cluster.heal_network()),
        (cluster.kill_nodes, cluster.start_nodes),
        (cluster.pause_nodes, cluster.resume_nodes),
        (lambda site: cluster.terminate_node(f"data-{site}1"), cluster.start_nodes),
    ]
    rounds = itertools.cycle(itertools.product(OTHER_SITES, faults))
    for site, (inject_fault, repair_fault) in itertools.islice(rounds, failover_count):
        hand_over_shard(cluster, f"data-{site}1")
        inject_fault(site)
        wait_for_progress(clients)
        repair_fault(site)
        cluster.wait_until_healthy()
        check_exact_counters(clients)
    wait_for_progress(clients)
    check_exact_counters(clients)


def test_go_redis_continues_on_a_direct_address_and_is_exact_on_a_site_address(
    start_cluster, start_client, start_clients
):
    cluster = start_cluster(shard_count=2)
    site_clients = start_clients(get_site_addresses(cluster, CLIENT_SITE)[:1], [GO_CLIENT])
    direct_client = start_client(GO_CLIENT, "default", cluster.seed_addresses, ["a", "b"])
    direct_client.set_limit(UNLIMITED)
    direct_client.wait_for_progress()
    hand_over_shard(cluster, "data-a1")
    cluster.kill_nodes("a")
    direct_client.wait_for_progress()
    assert all(counter["value"] >= counter["acknowledged"] for counter in direct_client.counters)
    wait_for_progress(site_clients)
    check_exact_counters(site_clients)


def count_substitute_clients(addresses):
    """Returns how many connections to `addresses` have sent an increment in the last second."""
    client_count = 0
    for address in addresses:
        with Connection(address) as connection:
            client_list = connection.execute("CLIENT", "LIST")
        client_count += len(re.findall(f"laddr={address} .* idle=0 .* cmd=incr", client_list))
    return client_count


@pytest.mark.parametrize("node_count", [1, 2])
def test_clients_continue_after_a_crash_of_their_gateway_and_return(
    start_cluster, start_clients, node_count
):
    cluster = start_cluster(shard_count=2, up_arguments=("--data-nodes", node_count))
    seeds = get_site_addresses(cluster, CLIENT_SITE)
    tuned_clients = {}
    if node_count == 1:
        # By default, redis-py forgets its seeds, so it needs a second node in its site.
        clients = start_clients(seeds, CLIENT_COMMANDS.keys() - {"redis-py"})
        tuned_clients = start_clients(seeds, ["redis-py", "node-redis"], "site")
    else:
        clients = start_clients(seeds[:1])
    cluster.kill_nodes(GATEWAY_NODE)
    wait_for_progress(clients)
    wait_for_progress(tuned_clients)
    assert count_substitute_clients(seeds[node_count:]) > 0
    cluster.start_nodes(GATEWAY_NODE)
    wait_until(lambda: count_substitute_clients(seeds[node_count:]) == 0, "the clients return")
    wait_for_progress(clients)
    wait_for_progress(tuned_clients)


def test_restart_of_a_gateway_and_resharding_return_no_error(start_cluster, start_clients):
    cluster = start_cluster(shard_count=2)
    home, *other_seeds = get_site_addresses(cluster, CLIENT_SITE)
    clients = start_clients([home])
    cluster.terminate_node(GATEWAY_NODE)
    wait_for_progress(clients)
    assert count_substitute_clients(other_seeds) > 0
    cluster.start_nodes(GATEWAY_NODE)
    cluster.wait_until_healthy()
    wait_until(lambda: count_substitute_clients(other_seeds) == 0, "the clients return")
    for shard_count in (3, 2):
        cluster.run_cluster("reshard", "--shards", shard_count)
    wait_for_progress(clients)
    check_exact_counters(clients)


def test_clients_of_a_cluster_endpoint_get_no_error_from_a_crash_elsewhere_a_drain_or_a_stop(
    start_cluster, start_clients
):
    cluster = start_cluster(shard_count=3, up_arguments=("--data-nodes", 2))
    clients = start_clients([cluster.get_node_endpoint(GATEWAY_NODE)])
    # The drain sends the clients to the site's other node, and the stop sends them back.
    for change_cluster in [
        lambda: cluster.kill_nodes("data-a1"),
        lambda: (cluster.start_nodes("data-a1"), cluster.wait_until_healthy()),
        lambda: cluster.run_cluster("drain", "--node", GATEWAY_NODE),
        lambda: cluster.run_cluster("undrain", "--node", GATEWAY_NODE),
        lambda: cluster.terminate_node(f"data-{CLIENT_SITE}2"),
    ]:
        change_cluster()
        wait_for_progress(clients)
        check_exact_counters(clients)
