"""Deadlines, consumer groups, tokens, scripts, functions and users are as durable as values."""

from harness import SITES
from released_formats import dataset


def check_dataset(cluster):
    cluster.wait_until_healthy()
    dataset.check_keys_and_code(cluster)
    dataset.check_tokens(cluster)
    dataset.check_user(cluster)


def restart_with_one_empty_site(cluster, empty_site):
    cluster.reboot_nodes(*SITES)
    cluster.wipe_nodes(empty_site)
    cluster.start_nodes(*SITES)


def test_metadata_survives_failover_resharding_and_rebuilds(cluster):
    dataset.write_code_and_user(cluster)
    for stage in dataset.STAGES:
        dataset.write_stage(cluster, stage)

    node = cluster.wait_for_primary()["node"]
    cluster.kill_nodes(node)
    cluster.wait_for_primary(other_than=node)
    cluster.start_nodes(node)
    check_dataset(cluster)

    addresses = ",".join(cluster.seed_addresses)
    changes = [("reshard", "--shards", 3), ("snapshot",), ("reshard", "--shards", 2)]
    for arguments, empty_site in zip(changes, SITES):
        cluster.run_cluster(*arguments, address=addresses)
        check_dataset(cluster)
        restart_with_one_empty_site(cluster, empty_site)
        check_dataset(cluster)
