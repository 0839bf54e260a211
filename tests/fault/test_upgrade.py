"""A rolling upgrade under load. scripts/test-upgrade runs it from an earlier revision."""

import os
from bisect import bisect
from pathlib import Path

import pytest

from harness import KEELKV, SITES
from harness.resp import split_address
from history.operations import Action

PREVIOUS_KEELKV = Path(os.environ.get("KEELKV_PREVIOUS_EXECUTABLE", KEELKV))
# Version 0.1.0 answers this to EVAL_RO on a replica while the key's slot is frozen.
RELEASED_ERROR = "ERR Script attempted to access a non local key"


def discard_released_errors(cluster, load, site):
    """Call it before the site's upgraded data node starts, whose replies must all be checked."""
    first_ports = sorted(split_address(address)[1] for address in cluster.seed_addresses)
    for operation in list(load.recorder.operations):
        if operation.action is Action.REPLICA_READ and RELEASED_ERROR in str(operation.result):
            port = split_address(operation.address)[1]
            if SITES[bisect(first_ports, port) - 1] == site:
                load.recorder.operations.remove(operation)


def start_upgraded_node(cluster, name):
    cluster.executable = KEELKV
    cluster.start_nodes(name)
    cluster.executable = PREVIOUS_KEELKV
    cluster.wait_until_healthy()
    assert Path(f"/proc/{cluster.get_node(name)['pid']}/exe").samefile(KEELKV)


@pytest.mark.soak
@pytest.mark.parametrize("roles", [("log", "data"), ("data", "log")], ids="-".join)
def test_mixed_versions_serve_reshard_and_rebuild(start_cluster, start_load, roles):
    cluster = start_cluster(shard_count=3, executable=PREVIOUS_KEELKV)
    load = start_load(cluster)
    for site, shard_count in zip(SITES, (5, 2, 4)):
        for role in roles:
            cluster.terminate_node(f"{role}-{site}1")
            if role == "data" and PREVIOUS_KEELKV != KEELKV:
                discard_released_errors(cluster, load, site)
            start_upgraded_node(cluster, f"{role}-{site}1")
            load.wait_for_progress()
            cluster.run_cluster("snapshot")
        cluster.run_cluster("reshard", "--shards", shard_count)
        # The upgraded log node refills from its peers, which may be of either version.
        cluster.wipe_nodes(f"log-{site}1")
        start_upgraded_node(cluster, f"log-{site}1")
    load.finish()
