"""`cluster move-slots` and `cluster top`."""

import json

import pytest

from harness import Connection, wait_until


def list_slots(cluster):
    return [shard["slots"] for shard in cluster.get_status()["shards"]]


def test_moved_slots_stay_until_the_next_resharding(start_cluster, start_load):
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster)
    cluster.run_cluster("move-slots", "--slots", "5000-6000", "--to", 2)
    cluster.run_cluster("move-slots", "--slots", "16383", "--to", 0)
    expected_slots = [[[0, 4999], [16383, 16383]], [[6001, 10921]], [[5000, 6000], [10922, 16382]]]
    wait_until(lambda: list_slots(cluster) == expected_slots, "the slots have moved")
    load.wait_for_progress()
    for slots, shard_id, message in [
        ("6001-10921", 0, "shard 1 would have no slot left"),
        ("1-2", 3, "there is no shard 3"),
        ("2-1", 0, "not a slot or an ascending range"),
        ("0-16384", 0, "not a slot or an ascending range"),
    ]:
        with pytest.raises(RuntimeError, match=message):
            cluster.run_cluster("move-slots", "--slots", slots, "--to", shard_id)
    assert list_slots(cluster) == expected_slots

    cluster.run_cluster("reshard", "--shards", 3)
    wait_until(
        lambda: [shard["slot_count"] for shard in cluster.get_status()["shards"]]
        == [5461, 5461, 5462],
        "the shares are equal again",
    )
    load.finish()


def test_top_names_the_hot_shard_slot_key_and_user(cluster):
    key = b"hot\xff\n"
    with Connection(cluster.get_status()["sites"][1]["client_address"]) as connection:
        slot = connection.execute("CLUSTER", "KEYSLOT", key)

        def read_top(*options):
            connection.execute_pipeline([("GET", key)] * 2000)
            return cluster.run_cluster("top", *options).stdout

        report = wait_until(
            lambda: (report := json.loads(read_top("--json")))["keys"] and report, "a key is hot"
        )
        wait_until(lambda: "hot\\xff\\n" in read_top(), "the table has the key")
    assert [entry["key"] for entry in report["keys"]] == ["hot\\xff\\n"]
    assert [(entry["first"], entry["last"]) for entry in report["slots"]] == [(slot, slot)]
    assert [entry["name"] for entry in report["users"]] == ["default"]
    assert report["shards"][0]["accesses_per_second"] > 0
