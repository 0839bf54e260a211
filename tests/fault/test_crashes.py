"""Killing and restarting processes under load loses no acknowledged write."""

import pytest

from harness import SITES, wait_until
from history.operations import Action, Outcome


@pytest.mark.parametrize("read_mode", ["confirmed", "lease", "quorum"])
def test_primary_is_killed(start_cluster, start_load, read_mode):
    cluster = start_cluster(shard_count=2, settings={"log.read_mode": read_mode})
    load = start_load(cluster)
    for _ in range(3):
        node = cluster.wait_for_primary()["node"]
        cluster.kill_nodes(node)
        load.wait_for_progress()
        cluster.start_nodes(node)
        cluster.wait_until_replicated()
    load.finish()


def test_successor_is_killed_too(start_cluster, start_load):
    cluster = start_cluster()
    load = start_load(cluster)
    first = cluster.wait_for_primary()["node"]
    cluster.kill_nodes(first)
    second = cluster.wait_for_primary(other_than=first)["node"]
    cluster.kill_nodes(second)
    load.wait_for_progress()
    cluster.start_nodes(first, second)
    load.finish()


def test_each_log_node_is_killed(start_cluster, start_load):
    cluster = start_cluster(shard_count=2)
    load = start_load(cluster)
    for site in SITES:
        cluster.kill_nodes(f"log-{site}1")
        load.wait_for_progress()
        cluster.start_nodes(f"log-{site}1")
    load.finish()


def test_each_site_is_killed(start_cluster, start_load):
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster)
    for site in SITES:
        cluster.kill_nodes(site)
        load.wait_for_progress()
        cluster.start_nodes(site)
    load.finish()


def test_everything_is_killed(start_cluster, start_load):
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster)
    for _ in range(3):
        cluster.kill_nodes(*SITES)
        cluster.start_nodes(*SITES)
        load.wait_for_progress()
    load.finish()


@pytest.mark.parametrize("lost_site", SITES)
def test_all_but_one_data_node_are_killed_and_two_sites_return(
    start_cluster, start_load, lost_site
):
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster)
    load.wait_for_progress()
    first_site, second_site = (site for site in SITES if site != lost_site)
    cluster.kill_nodes(lost_site, first_site, f"log-{second_site}1")
    cluster.start_nodes(first_site, f"log-{second_site}1")
    load.wait_for_progress()
    cluster.kill_nodes(f"data-{second_site}1")
    cluster.start_nodes(f"data-{second_site}1")
    load.wait_for_progress()
    cluster.start_nodes(lost_site)
    load.finish()


def are_shards_blocked(cluster):
    shards = cluster.get_status()["shards"]
    return len(shards) == 3 and all(shard.get("needs_forced_recovery") for shard in shards)


@pytest.mark.parametrize("lost_site", SITES)
def test_everything_is_killed_and_shards_wait_for_the_third_site(
    start_cluster, start_load, lost_site
):
    """Nothing that runs can tell whether a log node of the two sites has been reverted."""
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster)
    cluster.kill_nodes(*SITES)
    cluster.start_nodes(*(site for site in SITES if site != lost_site))
    wait_until(lambda: are_shards_blocked(cluster), "status advises force-recover for every shard")
    cluster.start_nodes(lost_site)
    load.wait_for_progress()
    load.finish()


@pytest.mark.parametrize("lost_site", SITES)
def test_everything_is_killed_and_two_sites_recover_every_write(
    start_cluster, start_load, lost_site
):
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster)
    cluster.kill_nodes(*SITES)
    remaining_sites = [site for site in SITES if site != lost_site]
    cluster.start_nodes(*remaining_sites)
    wait_until(lambda: are_shards_blocked(cluster), "status advises force-recover for every shard")
    address = cluster.seed_addresses[SITES.index(remaining_sites[0])]
    cluster.run_cluster("force-recover", "--accept-data-loss", address=address)
    load.wait_for_progress()
    # After a forced recovery, it would quarantine even its unacknowledged records.
    cluster.wipe_nodes(f"log-{lost_site}1")
    cluster.start_nodes(lost_site)
    load.finish()


def test_log_node_restarts_while_another_site_is_unreachable(start_cluster, start_load):
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster)
    cluster.isolate_site("c")
    for node in ("log-a1", "log-b1"):
        load.wait_for_progress()
        cluster.kill_nodes(node)
        cluster.start_nodes(node)
    load.wait_for_progress()
    cluster.heal_network()
    load.finish()


def test_replicas_200000_records_behind_are_promoted(start_cluster, start_load):
    cluster = start_cluster()
    load = start_load(cluster, rate=0, write_fraction=0.9, players=20_000, pipeline=64)
    shard = cluster.get_shard()
    replicas = [replica["node"] for replica in shard["replicas"]]
    cluster.pause_nodes(*replicas)
    # The replicas have applied no more than this.
    paused_lsn = cluster.wait_for_commit_lsn(0, shard["commit_lsn"])
    cluster.wait_for_commit_lsn(0, paused_lsn + 200_000)
    cluster.kill_nodes(shard["primary"]["node"])
    cluster.resume_nodes(*replicas)
    load.wait_for_progress()
    cluster.start_nodes(shard["primary"]["node"])
    load.finish()


@pytest.mark.prefers_memory
def test_rolling_restart_gives_every_write_its_true_outcome(start_cluster, start_load):
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster)
    for node in [f"{role}-{site}1" for site in SITES for role in ("data", "log")]:
        cluster.terminate_node(node)
        load.wait_for_progress()
        cluster.start_nodes(node)
        cluster.wait_until_replicated()
    # A request that races with the closing of its connection cannot be answered, but no server
    # needs to answer UNCERTAIN.
    uncertain = [
        operation
        for operation in load.finish()
        if operation.outcome == Outcome.UNKNOWN
        and operation.action != Action.EXPIRE
        and str(operation.result).startswith("UNCERTAIN")
    ]
    assert uncertain == []
