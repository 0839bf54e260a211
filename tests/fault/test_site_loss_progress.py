"""Every shard serves while a site is silent, also during a member move or with a stopped clock."""

from harness import Connection, wait_until

TWO_LOG_NODES_PER_SITE = ("--log-nodes", 2)


def test_member_move_that_starts_as_site_goes_silent_stops_no_shard(start_cluster, start_load):
    cluster = start_cluster(shard_count=6, up_arguments=TWO_LOG_NODES_PER_SITE)
    load = start_load(cluster)
    controller = cluster.wait_until_replicated()["cluster"]["controller"]
    silent_site = "c" if cluster.get_site(controller) == "b" else "b"
    with Connection(cluster.get_node(controller)["address"]) as connection:
        cluster.isolate_site(silent_site)
        connection.execute("KEELKV", "REMOVE-NODE", "log-a1")

    def has_system_log_moved():
        members = cluster.get_status()["cluster"]["log_members"]
        return ("log-a2", "voting") in [(member["node"], member["health"]) for member in members]

    wait_until(has_system_log_moved, "the system log has moved to log-a2")
    load.wait_for_progress()
    cluster.heal_network()
    load.finish()


def test_failover_succeeds_with_stopped_clock_on_log_node(start_cluster):
    cluster = start_cluster(has_clock_shim=True)
    primary = cluster.wait_until_replicated()["shards"][0]["primary"]["node"]
    site = cluster.get_site(primary)
    clock = cluster.get_clocks("log-c1" if site == "b" else "log-b1").elapsed
    clock.stop()
    with cluster.connect_to_primary() as connection:
        connection.execute("SET", "counter", 1)
    cluster.isolate_site(site)
    with Connection(cluster.wait_for_primary(other_than=primary)["address"]) as connection:
        assert [connection.execute("INCR", "counter") for _ in range(100)] == list(range(2, 102))
    clock.resume()
