"""Resharding under load loses nothing, wherever its source, target or controller fails."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (
    KEELKV_INSTRUMENTED,
    SITES,
    Connection,
    ReplyError,
    find_key_in_slots,
    wait_until,
)

DATA_NODES = ("data-a1", "data-b1", "data-c1")
SOURCE_STEPS = ("started", "streaming", "freezing", "frozen", "finishing")
TARGET_STEPS = ("started", "importing", "taking_ownership", "owned")
CONTROLLER_CRASH_POINT = "controller_before_planned_change"
CRASH_POINTS = [
    *(f"move_source_{step}" for step in SOURCE_STEPS),
    *(f"move_target_{step}" for step in TARGET_STEPS),
    CONTROLLER_CRASH_POINT,
]


def reshard(cluster, shard_count):
    addresses = ",".join(cluster.seed_addresses)
    cluster.run_cluster("reshard", "--shards", shard_count, address=addresses)


def is_reply_lost(error):
    return re.search("closed by the peer|reset by peer|UNCERTAIN", str(error)) is not None


def list_slot_counts(cluster):
    return [shard["slot_count"] for shard in cluster.get_status()["shards"]]


def test_shards_are_added_and_removed(start_cluster, start_load):
    cluster = start_cluster(shard_count=2)
    load = start_load(cluster)
    reshard(cluster, 4)
    wait_until(lambda: list_slot_counts(cluster) == [4096] * 4, "four shards own equal shares")
    load.wait_for_progress()
    reshard(cluster, 1)
    wait_until(lambda: list_slot_counts(cluster) == [16384], "one shard owns every slot")
    load.finish()


def test_moved_data_survives_the_loss_of_every_data_node(start_cluster):
    cluster = start_cluster()
    keys = [f"key{index}" for index in range(100)]
    with cluster.create_client() as client:
        for key in keys:
            client.execute("SET", key, key)
        reshard(cluster, 3)
        cluster.run_cluster("snapshot", "--shard", 1)
        cluster.kill_nodes(*DATA_NODES)
        cluster.start_nodes(*DATA_NODES)
        assert [client.execute("GET", key) for key in keys] == keys


def test_frozen_slot_stops_keyless_transactions_but_not_replica_reads(start_cluster):
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED)
    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes(*DATA_NODES, environment={"KEELKV_ENABLE": "move_target_ignores_finish"})
    cluster.wait_until_replicated()
    served_key = find_key_in_slots(range(0, 512))
    frozen_key = find_key_in_slots(range(16384 - 512, 16384))
    with cluster.connect_to_primary() as primary, cluster.connect_to_replica() as replica:
        primary.execute_pipeline([("SET", key, "old") for key in (served_key, frozen_key)])
        cluster.run_cluster("reshard", "--shards", 2, "--timeout", 0, check=False)

        def is_frozen():
            return isinstance(primary.execute_pipeline([("GET", frozen_key)])[0], ReplyError)

        wait_until(is_frozen, f"the slot of {frozen_key} is frozen")
        primary.execute("CLUSTER", "SLOTS")  # FLUSHALL is refused if the new shard is unknown.
        transaction = [("MULTI",), ("SET", served_key, "new"), ("FLUSHALL",), ("EXEC",)]
        assert primary.execute_pipeline(transaction)[-1].code == "CLUSTERDOWN"
        assert primary.execute("GET", served_key) == "old"
        cluster.wait_until_replicated()
        script = "return redis.call('GET', KEYS[1])"
        assert replica.execute("EVAL_RO", script, 1, frozen_key) == "old"

    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes(*DATA_NODES)
    reshard(cluster, 2)
    with cluster.create_client() as client:
        assert [client.execute("GET", key) for key in (served_key, frozen_key)] == ["old"] * 2


def test_readonly_clients_are_closed_when_their_port_gets_another_copy(start_cluster):
    cluster = start_cluster(shard_count=2)
    with cluster.connect_to_replica(1) as reader, Connection(reader.address) as other_client:
        reshard(cluster, 1)
        assert reader.execute("PING") == "PONG"
        reshard(cluster, 2)
        cluster.wait_until_replicated()
        assert other_client.execute("PING") == "PONG"
        with pytest.raises(ConnectionError):
            reader.execute("PING")


@pytest.mark.parametrize("crash_point", CRASH_POINTS)
def test_node_crashes_during_a_move(start_cluster, start_load, crash_point):
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED)
    # Whichever node has the role crashes, and then its successor, until one is restarted unarmed.
    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes(*DATA_NODES, environment={"KEELKV_CRASH_AT": crash_point})
    cluster.wait_until_replicated()
    load = start_load(cluster)
    crash_count = 0

    with ThreadPoolExecutor() as executor:

        def restart_crashed_nodes():
            nonlocal crash_count
            is_done = resharding.done()
            for node in cluster.get_status()["nodes"]:
                if node["pid"] is None:
                    crash_count += 1
                    cluster.start_nodes(node["name"])
            return is_done

        resharding = executor.submit(reshard, cluster, 2)
        wait_until(restart_crashed_nodes, "resharding ends", timeout_s=180)
        # The controller plans its first change 2 ms after the request, and can crash before the
        # reply has left. The command then fails, but the cluster must still finish the change.
        if crash_point == CONTROLLER_CRASH_POINT and is_reply_lost(resharding.exception()):
            wait_until(
                lambda: restart_crashed_nodes() and list_slot_counts(cluster) == [8192] * 2,
                "resharding ends without its command",
                timeout_s=180,
            )
        else:
            resharding.result()

    assert crash_count > 0
    wait_until(lambda: list_slot_counts(cluster) == [8192] * 2, "two shards own equal shares")
    load.finish()


@pytest.mark.prefers_memory
def test_slots_move_through_the_third_site_while_a_route_is_cut(start_cluster):
    cluster = start_cluster(shard_count=2)
    cluster.wait_until_healthy()
    controller = json.loads(cluster.run_cluster("status", "--json").stdout)["cluster"]["controller"]
    address = cluster.get_node(controller)["address"]
    sites = [site for site in SITES if site != cluster.get_site(controller)]
    for shard_id, site in enumerate(sites):
        cluster.run_cluster("failover", "--shard", shard_id, "--to", f"data-{site}1")
    key = cluster.find_key_in_shard(1)
    with cluster.connect_to_primary(1) as source, cluster.connect_to_primary(0) as target:
        source.execute("SET", key, 1)
        cluster.isolate_site(sites[0], "--from", sites[1])
        with Connection(address) as administrator:
            administrator.execute("KEELKV", "RESHARD", 1)
        wait_until(lambda: target.execute_pipeline([("GET", key)]) == ["1"], f"{key} has moved")
