"""Each site address shows its site's copies as primaries, and others only while those are down."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import cache
from itertools import count, takewhile

import pytest
from harness import Connection, ReplyError, wait_until
from harness.client_sites import get_site_addresses
from harness.cluster_client import find_key_in_slots
from harness.local_cluster import SITES
from harness.info import read_info

pytestmark = pytest.mark.prefers_memory


def list_gateways(address):
    """Returns the address of each slot range's only node."""
    with Connection(address) as connection:
        return [
            f"{host}:{port}" for _, _, (host, port, *_) in connection.execute("CLUSTER", "SLOTS")
        ]


def get_node_name(address):
    with Connection(address) as connection:
        return read_info(connection, "server")["node_name"]


def try_execute(connection, *command):
    return connection.execute_pipeline([command])[0]


def test_every_address_of_a_site_shows_that_sites_copies(start_cluster):
    cluster = start_cluster(shard_count=4, up_arguments=("--data-nodes", 2))
    for site in SITES:
        seeds = get_site_addresses(cluster, site)
        assert len(seeds) == 6 and seeds[0] in cluster.run_cluster("status", check=False).stdout
        gateways = list_gateways(seeds[0])
        assert {get_node_name(address) for address in gateways} == {
            f"data-{site}1",
            f"data-{site}2",
        }
        for address in seeds + gateways:
            assert list_gateways(address) == gateways
        replies = []
        for address in gateways:
            with Connection(address) as connection:
                assert f" {address}@0 myself,master " in connection.execute("CLUSTER", "NODES")
                assert "cluster_known_nodes:4" in connection.execute("CLUSTER", "INFO")
                assert "role:master" in connection.execute("INFO", "replication")
                assert connection.execute("ROLE")[::2] == ["master", []]
                assert [len(shard[3]) for shard in connection.execute("CLUSTER", "SHARDS")] == [
                    1
                ] * 4
                replies.append(str(try_execute(connection, "SET", "key", site)))
        redirection = f"MOVED 12539 {gateways[replies.index('OK')]}"
        assert sorted(replies) == [redirection] * 3 + ["OK"]


def test_clients_use_another_copy_until_their_own_returns(cluster):
    home, *other_seeds = get_site_addresses(cluster, "b")
    cluster.kill_nodes("data-b1")
    for seed in other_seeds:
        wait_until(lambda: list_gateways(seed) != [home], f"{seed} names another gateway")
    (substitute,) = {address for seed in other_seeds for address in list_gateways(seed)}
    with Connection(substitute) as connection:
        assert connection.execute("INCR", "key") == 1
        cluster.start_nodes("data-b1")

        def find_redirection():
            reply, slots = connection.execute_pipeline([("GET", "key"), ("CLUSTER", "SLOTS")])
            return isinstance(reply, ReplyError) and (str(reply), [row[:2] for row in slots])

        # The substitute stays listed, with one slot, while its clients leave.
        assert wait_until(find_redirection, "the substitute redirects") == (
            f"MOVED 12539 {home}",
            [[0, 16382], [16383, 16383]],
        )
        wait_until(lambda: list_gateways(home) == [home], "the substitute leaves the view")
    with Connection(home) as connection:
        assert connection.execute("INCR", "key") == 2


def test_stopping_gateway_serves_its_last_slot_and_leaves_the_view_before_it_closes(cluster):
    home, other_seed, _ = get_site_addresses(cluster, "b")
    last_key = find_key_in_slots({16383})
    with Connection(home) as connection:
        connection.execute("INCR", "key")
        # The port notices its client at its next tick.
        time.sleep(0.3)
        os.kill(cluster.get_node("data-b1")["pid"], signal.SIGTERM)

        def read_during_drain():
            reply, *others = connection.execute_pipeline([("GET", "key"), ("SET", last_key, 1)])
            return isinstance(reply, ReplyError) and [reply.code, *others]

        assert wait_until(read_during_drain, f"{home} redirects") == ["MOVED", "OK"]
        for seed in (home, other_seed):
            wait_until(lambda: home not in list_gateways(seed), f"{seed} omits {home}")
        assert try_execute(connection, "GET", last_key).code == "MOVED"


def test_isolated_site_keeps_its_clients(cluster):
    home = get_site_addresses(cluster, "b")[0]
    direct_address = cluster.get_node("data-b1")["address"]
    cluster.isolate_site("b")
    with Connection(direct_address) as direct, Connection(home) as connection:
        wait_until(
            lambda: direct.execute("CLUSTER", "NODES").count("fail") == 2, "data-b1 reaches no peer"
        )
        assert list_gateways(home) == [home]
        assert try_execute(connection, "GET", "key").code == "CLUSTERDOWN"
        cluster.heal_network()
        wait_until(lambda: try_execute(connection, "SET", "key", 1) == "OK", "the gateway serves")


def test_source_whose_map_lags_redirects_moved_slots(start_cluster):
    cluster = start_cluster(shard_count=2, settings={"controller.spread_primaries": "false"})
    cluster.run_cluster("failover", "--shard", 1, "--to", "data-c1")
    seed_address = get_site_addresses(cluster, "c")[0]
    cluster.run_local("delay", "log-c1", "--delay-ms", 200)
    codes = set()
    with ThreadPoolExecutor() as executor, ExitStack() as connections:
        connect = cache(lambda address: connections.enter_context(Connection(address)))
        resharding = executor.submit(cluster.run_cluster, "reshard", "--shards", 1)
        for key in takewhile(lambda _: not resharding.done(), count()):
            reply = connect(seed_address).execute_pipeline([("GET", key)])[0]
            while isinstance(reply, ReplyError):
                codes.add(reply.code)
                assert reply.code == "MOVED", reply
                reply = connect(reply.message.split()[2]).execute_pipeline([("GET", key)])[0]
        resharding.result()
    assert codes == {"MOVED"}


@pytest.mark.parametrize("is_block", [False, True])
def test_lagging_gateway_of_a_moved_slot_does_not_redirect_back(start_cluster, is_block):
    cluster = start_cluster(shard_count=2)
    seed_address = get_site_addresses(cluster, "c")[0]
    initial_gateways = list_gateways(seed_address)
    redirect_counts = []
    with ThreadPoolExecutor() as executor, ExitStack() as connections:
        connect = cache(lambda address: connections.enter_context(Connection(address)))

        def count_redirects(address, key):
            commands = [("MULTI",), ("INCR", key), ("EXEC",)] if is_block else [("INCR", key)]
            for redirect_count in range(16):
                replies = connect(address).execute_pipeline(commands)
                error = next((reply for reply in replies if isinstance(reply, ReplyError)), None)
                if error is None or error.code != "MOVED":
                    break
                address = error.message.split()[2]
            return redirect_count

        resharding = executor.submit(cluster.run_cluster, "reshard", "--shards", 1)
        # A gateway needs to know of the resharding, but of none of its further moves.
        wait_until(lambda: list_gateways(seed_address) != initial_gateways, "slots have moved")
        cluster.run_local("delay", "log-c1", "--delay-ms", 30)
        while not resharding.done():
            redirect_counts.append(count_redirects(seed_address, len(redirect_counts) % 1000))
        resharding.result()
    # The slot can move while the client follows the first redirection.
    assert max(redirect_counts) <= 2


def test_lagging_gateways_do_not_redirect_a_shard_channel_to_each_other(start_cluster):
    cluster = start_cluster(shard_count=4, settings={"server.write_timeout": "6s"})
    addresses = [get_site_addresses(cluster, "c")[0]] * 1000
    cluster.run_local("delay", "log-c1", "--delay-ms", 60)
    with ThreadPoolExecutor() as executor, ExitStack() as connections:
        connect = cache(lambda address: connections.enter_context(Connection(address)))

        def publish(channel):
            """Follows as many redirections as stock clients do, and remembers the last one."""
            for _ in range(16):
                command = ("SPUBLISH", channel, "message")
                (reply,) = connect(addresses[channel]).execute_pipeline([command])
                if not isinstance(reply, ReplyError):
                    return
                assert reply.code == "MOVED", reply
                addresses[channel] = reply.message.split()[2]
            pytest.fail(f"channel {channel} was redirected 16 times")

        for channel in range(len(addresses)):
            publish(channel)
        resharding = executor.submit(cluster.run_cluster, "reshard", "--shards", 2)
        for index in takewhile(lambda _: not resharding.done(), count()):
            publish(index % len(addresses))
        resharding.result()


def test_site_subscriber_follows_a_shard_channel_that_moves(start_cluster):
    cluster = start_cluster(settings={"server.write_timeout": "6s"})
    home = get_site_addresses(cluster, "c")[0]
    cluster.run_local("delay", "log-c1", "--delay-ms", 60)
    with Connection(home) as subscriber, Connection(home) as client:
        subscriber.execute_pipeline([("SSUBSCRIBE", channel) for channel in range(20)])
        cluster.run_cluster("reshard", "--shards", 2)
        kind, channel, _ = subscriber.read_reply()
        (redirection,) = client.execute_pipeline([("SSUBSCRIBE", channel)])
    assert (kind, redirection.code) == ("sunsubscribe", "MOVED")
    address = redirection.message.split()[2]
    with Connection(address) as subscriber, Connection(address) as publisher:
        assert subscriber.execute("SSUBSCRIBE", channel) == ["ssubscribe", channel, 1]
        assert publisher.execute("SPUBLISH", channel, "message") == 1
        assert subscriber.read_reply() == ["smessage", channel, "message"]


def test_direct_ports_take_precedence_in_a_small_port_range(start_cluster):
    cluster = start_cluster(settings={"data_nodes.client_port_count": 4})
    home = get_site_addresses(cluster, "b")[0]
    refusal = cluster.run_cluster("reshard", "--shards", 2, check=False)
    assert "would close the site addresses" in refusal.stderr
    assert len(cluster.get_status()["shards"]) == 1
    cluster.run_cluster("reshard", "--shards", 2, "--close-site-addresses")
    cluster.wait_until_healthy()
    assert [site["client_address"] for site in cluster.get_status()["sites"]] == [None] * 3
    with cluster.connect_to_primary(1) as primary:
        assert primary.execute("SET", "key", 1) == "OK"
    cluster.run_cluster("reshard", "--shards", 1)

    def has_site_view():
        try:
            return list_gateways(home) == [home]
        except (ConnectionError, ValueError):  # The port is closed, or still lists replicas.
            return False

    wait_until(has_site_view, f"{home} is a site address again")
