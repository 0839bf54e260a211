"""Each site address shows its site's copies as primaries, and others only while those are down."""

from harness import Connection, ReplyError, wait_until
from harness.client_sites import get_site_addresses
from harness.local_cluster import SITES
from harness.info import read_info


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


def test_direct_ports_take_precedence_in_a_small_port_range(start_cluster):
    cluster = start_cluster(settings={"data_nodes.client_port_count": 4})
    home = get_site_addresses(cluster, "b")[0]
    cluster.run_cluster("reshard", "--shards", 2)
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
