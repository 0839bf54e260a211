"""What operators see of a transaction across shards when one shard's log fails."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import run_keelkv, wait_until
from harness.machine_image import MachineImage
from harness.metrics import read_metrics

pytestmark = pytest.mark.prefers_memory

DATA_NODES = ("data-a1", "data-b1", "data-c1")


def start_cluster_with_separate_logs(start_cluster):
    """Returns the cluster, and the ID and the members of a shard that shares none of them."""
    settings = {"server.write_timeout": "60s"}
    cluster = start_cluster(shard_count=2, up_arguments=["--log-nodes", 2], settings=settings)
    status = cluster.wait_until_replicated()
    members_by_shard = {
        log.get("id"): sorted(member["node"] for member in log["log_members"])
        for log in [status["cluster"], *status["shards"]]
    }
    shard_id = next(id for id in (0, 1) if members_by_shard[id] != members_by_shard[None])
    assert not set(members_by_shard[shard_id]) & set(members_by_shard[1 - shard_id])
    return cluster, shard_id, members_by_shard[shard_id]


def execute_on_endpoint(cluster, *command):
    with cluster.connect_to_endpoint(timeout_s=120) as client:
        return client.execute(*command)


def wait_until_nothing_remains(cluster):
    def is_clean():
        counts = [shard["transactions"] for shard in cluster.get_status()["shards"]]
        return all(item["lock_count"] == item["decision_count"] == 0 for item in counts)

    wait_until(is_clean, "no lock or decision remains")


def test_status_and_metrics_show_a_stuck_transaction(start_cluster):
    cluster, home_id, members = start_cluster_with_separate_logs(start_cluster)
    home_key, locked_key = (cluster.find_key_in_shard(id) for id in (home_id, 1 - home_id))
    # A value of this size never leaves its shard, which makes that the home.
    execute_on_endpoint(cluster, "SET", home_key, "x" * 2**21)
    script = "return redis.call('SET', KEYS[2], redis.call('APPEND', KEYS[1], 'x'))"
    command = ("EVAL", script, 2, home_key, locked_key)
    with cluster.connect_to_endpoint(timeout_s=120) as client, ThreadPoolExecutor() as executor:
        client.execute(*command)
        wait_until_nothing_remains(cluster)
        cluster.pause_nodes(*members)
        try:
            write = executor.submit(client.execute, *command)
            wait_until(
                lambda: "has locked keys for over 5 s" in str(cluster.get_status()["problems"]),
                "status reports the lock",
            )
            read = executor.submit(execute_on_endpoint, cluster, "GET", locked_key)
            wait_until(
                lambda: cluster.get_shard(1 - home_id)["transactions"]["lock_wait_count"],
                "the read waits",
            )
            assert "hold 1 locks" in cluster.run_cluster("status", check=False).stdout
            node = cluster.get_node(cluster.wait_for_primary(1 - home_id)["node"])
            metrics = read_metrics(node["metrics_address"])
            assert metrics["keelkv_shard_locks"] == 1
            assert metrics["keelkv_shard_oldest_transaction_seconds"] >= 5
            assert metrics["keelkv_shard_lock_waits_total"] >= 1
            front = read_metrics(cluster.get_node("data-a1")["metrics_address"])
            assert front["keelkv_endpoint_transactions_total"] == 2
        finally:
            cluster.resume_nodes(*members)
        assert write.result() == "OK"
        assert int(read.result()) in (2**21 + 1, 2**21 + 2)
    wait_until_nothing_remains(cluster)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("loses_part", [False, True])
def test_forced_recovery_names_the_shard_with_the_other_part(start_cluster, tmp_path, loses_part):
    cluster, shard_id, (log_a, log_b, log_c) = start_cluster_with_separate_logs(start_cluster)
    keys = [cluster.find_key_in_shard(id) for id in (1 - shard_id, shard_id)]

    def write_keys(value):
        execute_on_endpoint(cluster, "MSET", keys[0], value, keys[1], value)
        assert execute_on_endpoint(cluster, "MGET", *keys) == [value] * 2
        wait_until_nothing_remains(cluster)

    write_keys("old")
    commit_lsn = cluster.wait_until_replicated()["shards"][shard_id]["commit_lsn"]
    wait_until(
        lambda: all(
            member["last_lsn"] >= commit_lsn
            for member in cluster.get_shard(shard_id)["log_members"]
        ),
        "every member has the first transaction",
    )
    cluster.kill_nodes(log_c)
    image = MachineImage(cluster, log_b, tmp_path / "image")
    if loses_part:
        write_keys("new")
    cluster.kill_nodes(*DATA_NODES, log_a, log_b)
    image.restore_disk_and_memory()
    cluster.start_nodes(*DATA_NODES, log_b, log_c)
    cluster.wait_for_primary(1 - shard_id)
    wait_until(
        lambda: cluster.get_shard(shard_id).get("needs_forced_recovery"),
        "status advises force-recover",
    )
    output = cluster.run_cluster("force-recover", "--accept-data-loss").stdout
    assert (f"Shard {1 - shard_id} may have half of a transaction" in output) == loses_part
    assert execute_on_endpoint(cluster, "MGET", *keys) == ["new" if loses_part else "old", "old"]
    write_keys("later")
    if not loses_part:
        return

    cluster.start_nodes(log_a)
    wait_until(lambda: "quarantine" in str(cluster.get_status()["problems"]), "a quarantine exists")
    path = tmp_path / "lost.jsonl"
    options = ("--config", cluster.directory / "keelkv.toml", "--name", log_a, "--output", path)
    run_keelkv("quarantine", "export", *options)
    records = [json.loads(line) for line in path.read_text().splitlines()]
    effects = [effect for record in records for effect in record.get("effects", [])]
    assert len({effect["transaction"] for effect in effects if "transaction" in effect}) == 1
    assert {effect["cause"]["shard"] for effect in effects if "cause" in effect} == {1 - shard_id}
    pending_effects = [item for effect in effects for item in effect.get("pending_effects", [])]
    assert [(item["key"], item["fields"][0]) for item in pending_effects] == [(keys[1], "new")]
