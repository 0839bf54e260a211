"""The histories of endpoint clients are linearizable together with those of direct clients."""

from harness import ENDPOINT_KINDS, wait_until
from history.operations import Outcome

PROGRESS_WRITE_COUNT = 20
# A stock client answers each of these by resending its pipeline.
RESENT_CODES = {"MOVED", "ASK", "TRYAGAIN", "CLUSTERDOWN", "READONLY", "LOADING"}


def wait_for_endpoint_writes(load, addresses):
    counts = load.recorder.acknowledged_write_counts
    targets = {address: counts[address] + PROGRESS_WRITE_COUNT for address in addresses}
    wait_until(
        lambda: all(counts[address] >= target for address, target in targets.items()),
        "every endpoint acknowledges writes",
        timeout_s=120,
    )


def list_refusal_codes(load, operations):
    return {
        operation.result.split()[0]
        for operation in operations
        if operation.address in load.endpoints and operation.outcome == Outcome.REFUSED
    }


def test_crashes_pauses_and_slot_moves(start_cluster, start_load):
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster, has_endpoint_clients=True)
    wait_for_endpoint_writes(load, load.endpoints)
    for stop, restart, node_name in [
        (cluster.kill_nodes, cluster.start_nodes, "data-a1"),
        (cluster.pause_nodes, cluster.resume_nodes, "data-b1"),
    ]:
        own_addresses = {cluster.get_node_endpoint(node_name, kind) for kind in ENDPOINT_KINDS}
        stop(node_name)
        wait_for_endpoint_writes(load, set(load.endpoints) - own_addresses)
        restart(node_name)
        wait_for_endpoint_writes(load, load.endpoints)
    cluster.wait_until_healthy()
    for shard_count in (4, 2):
        cluster.run_cluster("reshard", "--shards", shard_count)
        wait_for_endpoint_writes(load, load.endpoints)
    assert not list_refusal_codes(load, load.finish()) & RESENT_CODES


def test_endpoints_without_the_shard_copy(start_cluster, start_load):
    cluster = start_cluster(shard_count=3, worker_count=1, up_arguments=["--data-nodes", 3])
    load = start_load(cluster, has_endpoint_clients=True)
    node_name = cluster.wait_for_primary()["node"]
    own_addresses = {cluster.get_node_endpoint(node_name, kind) for kind in ENDPOINT_KINDS}
    cluster.kill_nodes(node_name)
    wait_for_endpoint_writes(load, set(load.endpoints) - own_addresses)
    cluster.start_nodes(node_name)
    wait_for_endpoint_writes(load, load.endpoints)
    assert not list_refusal_codes(load, load.finish()) & RESENT_CODES
