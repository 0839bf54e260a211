"""The controller repairs and rebalances under load, also when it fails itself."""

import json
import random
import time

import pytest

from harness import KEELKV_INSTRUMENTED, SITES, wait_until

TWO_NODES_PER_SITE = ("--data-nodes", 2, "--log-nodes", 2)
FAST_REPAIR = {"controller.replace_node_after": "1s", "controller.spread_primaries_after": "0s"}


def get_cluster_status(cluster):
    addresses = ",".join(cluster.seed_addresses)
    return json.loads(cluster.run_cluster("status", "--json", address=addresses).stdout)


def count_shards_by_node(cluster):
    return {node["name"]: node["shard_count"] for node in get_cluster_status(cluster)["nodes"]}


def is_fully_replicated(cluster):
    return all(
        len(shard["replicas"]) == 2
        and [member["health"] for member in shard["log_members"]] == ["voting"] * 3
        for shard in get_cluster_status(cluster)["shards"]
    )


def test_dead_nodes_are_replaced_and_refilled_when_they_return(start_cluster, start_load):
    cluster = start_cluster(shard_count=4, up_arguments=TWO_NODES_PER_SITE, settings=FAST_REPAIR)
    load = start_load(cluster)
    cluster.run_cluster("snapshot")
    controller = get_cluster_status(cluster)["cluster"]["controller"]
    cluster.kill_nodes(controller, "log-b1")

    def are_replaced():
        counts = count_shards_by_node(cluster)
        return counts[controller] == counts["log-b1"] == 0 and is_fully_replicated(cluster)

    wait_until(are_replaced, f"{controller} and log-b1 are replaced")
    # Without site c, every commit needs the new members.
    cluster.isolate_site("c")
    load.wait_for_progress()
    cluster.heal_network()
    cluster.start_nodes(controller, "log-b1")
    cluster.run_cluster("rebalance")
    assert set(count_shards_by_node(cluster).values()) == {2}

    def count_stored_logs():
        return sum(node.get("stored_log_count", 0) for node in get_cluster_status(cluster)["nodes"])

    # Three members for each of four shards and the system shard.
    wait_until(lambda: count_stored_logs() == 15, "log-b1 deletes the logs that moved away")
    load.finish()


def test_members_leave_a_slow_disk_before_a_majority_needs_them(start_cluster, start_load):
    cluster = start_cluster(
        shard_count=2,
        executable=KEELKV_INSTRUMENTED,
        up_arguments=("--log-nodes", 2),
        settings={"controller.replace_lagging_member_after": "2s"},
    )
    cluster.kill_nodes("log-b1")
    cluster.start_nodes("log-b1", environment={"KEELKV_ENABLE": "log_slow_disk"})
    cluster.wait_until_healthy()
    assert count_shards_by_node(cluster)["log-b1"] == 1
    # Each shard logs several times what the slow disk takes.
    load = start_load(cluster, rate=12_000, write_fraction=0.8)

    def is_replaced():
        return count_shards_by_node(cluster)["log-b1"] == 0 and is_fully_replicated(cluster)

    wait_until(is_replaced, "the lagging member has left log-b1")
    # Without site c, every commit needs the new member.
    cluster.isolate_site("c")
    load.wait_for_progress()
    cluster.heal_network()
    load.finish()


def test_nodes_are_removed_and_added_again(start_cluster, start_load):
    cluster = start_cluster(shard_count=4, up_arguments=TWO_NODES_PER_SITE)
    load = start_load(cluster)
    for name in ("data-a1", "log-a1"):
        cluster.run_cluster("remove-node", "--name", name)
    cluster.wipe_nodes("data-a1", "log-a1")
    assert count_shards_by_node(cluster).keys().isdisjoint({"data-a1", "log-a1"})
    wait_until(lambda: is_fully_replicated(cluster), "no shard misses the removed nodes")

    cluster.start_nodes("data-a1", "log-a1")
    for name in ("data-a1", "log-a1"):
        cluster.run_cluster(
            "add-node", "--config", cluster.directory / "keelkv.toml", "--name", name
        )
    cluster.run_cluster("rebalance")
    assert set(count_shards_by_node(cluster).values()) == {2}
    load.finish()


def test_next_controller_finishes_a_removal(start_cluster, start_load):
    cluster = start_cluster(shard_count=4, up_arguments=TWO_NODES_PER_SITE)
    load = start_load(cluster)
    site = cluster.get_site(get_cluster_status(cluster)["cluster"]["controller"])
    name = "data-c2" if site != "c" else "data-a2"
    cluster.run_cluster("remove-node", "--name", name, "--timeout", 0, check=False)
    cluster.isolate_site(site)
    address = cluster.get_node(name.replace("2", "1"))["address"]

    def is_removed():
        status = json.loads(cluster.run_cluster("status", "--json", address=address).stdout)
        return all(node["name"] != name for node in status["nodes"])

    wait_until(is_removed, f"{name} leaves while site {site} is unreachable")
    cluster.heal_network()
    load.finish()


def test_primaries_are_spread_again_after_a_site_returns(start_cluster, start_load):
    cluster = start_cluster(shard_count=3, settings=FAST_REPAIR)
    load = start_load(cluster)
    cluster.wipe_nodes("a")
    cluster.wait_for_primary(other_than="data-a1")
    cluster.start_nodes("a")
    wait_until(lambda: cluster.wait_for_primary()["node"] == "data-a1", "shard 0 is in site a")
    load.finish()


def test_only_force_recover_restarts_a_log_that_lost_two_members(start_cluster):
    cluster = start_cluster(shard_count=2)
    with cluster.create_client() as client:
        client.execute("SET", "key", "value")

        def is_on_every_member():
            return all(
                member["last_lsn"] >= shard["commit_lsn"]
                for shard in get_cluster_status(cluster)["shards"]
                for member in shard["log_members"]
            )

        wait_until(is_on_every_member, "every log member has the write")
        cluster.kill_nodes("data-a1", "data-b1", "data-c1")
        cluster.wipe_nodes("log-a1", "log-b1")
        cluster.start_nodes("a", "b", "c")

        def is_diagnosed():
            status = get_cluster_status(cluster)
            is_advised = any("force-recover" in problem["advice"] for problem in status["problems"])
            return is_advised and status["cluster"]["needs_forced_recovery"]

        wait_until(is_diagnosed, "status advises force-recover")
        refusal = cluster.run_cluster("force-recover", address=cluster.address, check=False)
        assert refusal.returncode == 1 and "would be lost" in refusal.stdout
        assert all(shard["primary"] is None for shard in cluster.get_status()["shards"])

        result = cluster.run_cluster("force-recover", "--accept-data-loss", address=cluster.address)
        assert result.stdout.splitlines()[-1].startswith("Recovered shards: ")
        assert client.execute("GET", "key") == "value"
    wait_until(lambda: is_fully_replicated(cluster), "every member votes again")


def test_cluster_map_is_restored_from_its_snapshot(start_cluster):
    cluster = start_cluster(settings={"snapshots.min_log_size": "1KiB"})
    with cluster.connect_to_primary() as connection:
        for index in range(20):
            connection.execute("ACL", "SETUSER", f"user{index}", "on", ">password")
        users = connection.execute("ACL", "LIST")

    def is_trimmed():
        members = get_cluster_status(cluster)["cluster"]["log_members"]
        return members and all(member["snapshot_lsn"] > 0 for member in members)

    wait_until(is_trimmed, "every member stores a snapshot of the system shard")
    cluster.wipe_nodes("data-a1", "data-b1", "data-c1", "log-a1")
    cluster.start_nodes("a", "b", "c")
    with cluster.connect_to_primary() as connection:
        assert connection.execute("ACL", "LIST") == users
    wait_until(is_trimmed, "the wiped member has installed the snapshot")


def inject_site_fault(cluster, generator):
    """Fails some nodes of one site for up to twice replace_node_after, and then repairs them."""
    site = generator.choice(SITES)
    names = [f"{role}-{site}{number}" for role in ("data", "log") for number in (1, 2)]
    nodes = generator.sample(names, generator.randint(1, len(names)))
    inject, repair = generator.choice(
        [
            (cluster.kill_nodes, cluster.start_nodes),
            (cluster.reboot_nodes, cluster.start_nodes),
            (cluster.wipe_nodes, cluster.start_nodes),
            (cluster.pause_nodes, cluster.resume_nodes),
            (lambda *_: cluster.isolate_site(site), lambda *_: cluster.heal_network()),
        ]
    )
    time.sleep(generator.uniform(0, 0.5))
    inject(*nodes)
    time.sleep(generator.uniform(0, 2))
    repair(*nodes)


@pytest.mark.soak
@pytest.mark.parametrize("seed", range(6))
def test_random_faults_during_random_changes(start_cluster, start_load, seed):
    generator = random.Random(seed)
    cluster = start_cluster(shard_count=4, up_arguments=TWO_NODES_PER_SITE, settings=FAST_REPAIR)
    load = start_load(cluster)

    def run_cluster(*arguments):
        cluster.run_cluster(*arguments, "--timeout", 90, address=",".join(cluster.seed_addresses))

    def start_change(*arguments):
        cluster.run_cluster(*arguments, "--timeout", 0, check=False)

    def is_healthy():
        status = get_cluster_status(cluster)
        return not status["problems"] and not status["cluster"]["is_resharding"]

    for _ in range(10):
        node = f"{generator.choice(['data', 'log'])}-{generator.choice(SITES)}2"
        start_change("reshard", "--shards", generator.randint(1, 6))
        start_change("remove-node", "--name", node)
        start_change("snapshot")
        inject_site_fault(cluster, generator)
        wait_until(is_healthy, "the cluster is repaired and resharded", timeout_s=90)
        run_cluster("add-node", "--config", cluster.directory / "keelkv.toml", "--name", node)
        run_cluster("rebalance")
        wait_until(lambda: is_healthy() and is_fully_replicated(cluster), "every member votes")
    load.finish()


@pytest.mark.parametrize("recovery_action", ["start", "force"])
def test_damaged_member_waits_for_every_log_node_of_two_sites(start_cluster, recovery_action):
    """The other log nodes have to confirm that the log has not moved to them."""
    cluster = start_cluster(up_arguments=["--log-nodes", 3])
    with cluster.create_client() as client:
        client.execute("SET", "key", "value")
    status = get_cluster_status(cluster)
    members = {member["node"] for member in status["shards"][0]["log_members"]}
    system_members = {member["node"] for member in status["cluster"]["log_members"]}
    other_nodes = {node["name"] for node in status["nodes"] if node["role"] == "log"}
    other_nodes -= members | system_members
    stopped_nodes = [min(name for name in other_nodes if f"-{site}" in name) for site in "bc"]

    cluster.reboot_nodes(*SITES)
    cluster.wipe_nodes(min(members))
    cluster.start_nodes(*({node["name"] for node in status["nodes"]} - set(stopped_nodes)))

    def is_advised_to_start_nodes():
        problems = get_cluster_status(cluster)["problems"]
        return any("start every log node of two sites" in item["advice"] for item in problems)

    wait_until(is_advised_to_start_nodes, "status asks for the stopped log nodes")
    assert all(shard["primary"] is None for shard in get_cluster_status(cluster)["shards"])
    if recovery_action == "start":
        cluster.start_nodes(stopped_nodes[0])
    else:
        cluster.run_cluster("force-recover", "--accept-data-loss", address=cluster.address)
    with cluster.create_client() as client:
        assert client.execute("GET", "key") == "value"
