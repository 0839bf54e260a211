"""A loss of committed writes is prevented or reported wherever evidence of them exists."""

import json
import random
import time

import pytest

from harness import run_keelkv, wait_until
from harness.machine_image import MachineImage
from harness.metrics import read_metrics
from harness.recording_proxy import RecordingProxy

pytestmark = pytest.mark.prefers_memory

DATA_NODES = ("data-a1", "data-b1", "data-c1")
LAST_COUNT = 101
# Several election timeouts.
UNAVAILABLE_S = 2


def read_counter(cluster):
    with cluster.create_client() as client:
        return int(client.execute("GET", "counter"))


def read_node_metric(cluster, node, name):
    return read_metrics(cluster.get_node(node)["metrics_address"])[name]


def wait_for_problem(cluster, text):
    def find_problem():
        problems = cluster.get_status()["problems"]
        return next((problem for problem in problems if text in problem["message"]), None)

    return wait_until(find_problem, f"a problem mentions {text!r}")


def run_quarantine(cluster, subcommand, *arguments, node="log-a1", check=True):
    options = ("--config", cluster.directory / "keelkv.toml", "--name", node)
    return run_keelkv("quarantine", subcommand, *options, *arguments, check=check)


def export_counts(cluster, path, *options):
    run_quarantine(cluster, "export", "--output", path, *options)
    return [
        int(effect["fields"][0])
        for line in path.read_text().splitlines()
        for effect in json.loads(line).get("effects", [])
        if effect.get("key") == "counter"
    ]


def assert_election_is_blocked(cluster):
    time.sleep(UNAVAILABLE_S)
    assert cluster.get_shard()["primary"] is None
    return wait_for_problem(cluster, "has committed, and no reachable member has it")


def store_commit_of_cluster_map(cluster, client):
    """Appends a record to the system shard, with which each member stores the earlier commits.

    Without a leader, a data node starts only the copies of a map that it knows to be committed.
    """
    client.execute("ACL", "SETUSER", "unused")
    wait_until(
        lambda: len({m["last_lsn"] for m in cluster.get_status()["cluster"]["log_members"]}) == 1,
        "every member of the system shard has its last record",
    )


@pytest.fixture
def old_image(cluster, tmp_path):
    """Returns an image of log-b1 with the counter at 1. Then sites a and b count on, while c is
    down.
    """
    with cluster.create_client() as client:
        store_commit_of_cluster_map(cluster, client)
        client.execute("INCR", "counter")
        commit_lsn = cluster.wait_until_replicated()["shards"][0]["commit_lsn"]
        wait_until(
            lambda: all(m["last_lsn"] >= commit_lsn for m in cluster.get_shard()["log_members"]),
            "every member has the first write",
        )
        cluster.kill_nodes("c")
        image = MachineImage(cluster, "log-b1", tmp_path / "image")
        for _ in range(1, LAST_COUNT):
            client.execute("INCR", "counter")
    return image


def continue_without_site_a(cluster, old_image):
    cluster.kill_nodes("a", "b")
    # Without their witnesses, the data nodes have not seen the later writes, nor can they rule
    # them out.
    cluster.wipe_nodes(*DATA_NODES)
    old_image.restore_disk_and_memory()
    cluster.start_nodes("b", "c")
    wait_until(
        lambda: (cluster.get_status().get("cluster") or {}).get("needs_forced_recovery"),
        "status advises force-recover",
    )
    address = cluster.seed_addresses[1]
    cluster.run_cluster("force-recover", "--accept-data-loss", address=address)
    assert read_counter(cluster) == 1


def test_forced_recovery_of_reverted_member_with_witnesses(cluster, old_image):
    """The system shard has lost nothing, so it may elect a primary before its recovery."""
    cluster.kill_nodes("a", "b")
    old_image.restore_disk_and_memory()
    cluster.start_nodes("b", "c")

    def needs_forced_recovery():
        status = cluster.get_status()
        shards = [status.get("cluster") or {}, *status.get("shards", [])]
        return any(shard.get("needs_forced_recovery") for shard in shards)

    wait_until(needs_forced_recovery, "status advises force-recover")
    command = ("force-recover", "--accept-data-loss")
    result = cluster.run_cluster(*command, address=cluster.seed_addresses[1], check=False)
    if result.returncode != 0:
        assert "node data-c1 has a newer cluster map" in result.stderr
        cluster.run_cluster(*command, address=cluster.seed_addresses[2])
    assert read_counter(cluster) == 1
    cluster.start_nodes("a")
    wait_for_problem(cluster, "quarantined")


@pytest.mark.parametrize("trims_new_log", [False, True], ids=["untrimmed", "trimmed"])
def test_returning_member_quarantines_lost_writes(cluster, old_image, tmp_path, trims_new_log):
    continue_without_site_a(cluster, old_image)
    if trims_new_log:
        with cluster.create_client() as client:
            for _ in range(2 * LAST_COUNT):
                client.execute("INCR", "other")
        cluster.run_cluster("snapshot")
    cluster.start_nodes("a")
    problem = wait_for_problem(cluster, "quarantined")
    assert "log-a1" in problem["message"] and "keelkv quarantine export" in problem["advice"]
    assert read_node_metric(cluster, "log-a1", "keelkv_log_quarantined_logs") >= 1

    wait_until(lambda: len(cluster.get_status()["problems"]) == 1, "log-a1 votes again")
    cluster.reboot_nodes("log-a1")
    cluster.start_nodes("log-a1")
    wait_until(
        lambda: "shard 0:" in run_quarantine(cluster, "list", check=False).stdout,
        "the quarantine has survived the reboot",
    )
    assert run_quarantine(cluster, "discard", check=False).returncode == 1
    failure = run_quarantine(
        cluster, "export", "--discard", "--output", tmp_path / "absent" / "lost", check=False
    )
    assert failure.returncode == 1 and "absent" in failure.stderr

    counts = export_counts(cluster, tmp_path / "lost.jsonl", "--discard")
    assert counts == list(range(2, LAST_COUNT + 1))
    cluster.wait_until_healthy()
    assert read_node_metric(cluster, "log-a1", "keelkv_log_quarantined_logs") == 0
    cluster.kill_nodes("log-b1", *DATA_NODES)
    cluster.start_nodes(*DATA_NODES)
    assert read_counter(cluster) == 1


@pytest.mark.parametrize("stops_member_first", [False, True], ids=["running", "stopped"])
def test_copy_behind_partition_does_not_vouch_for_restart(cluster, tmp_path, stops_member_first):
    with cluster.create_client() as client:
        client.execute("INCR", "counter")
    cluster.wait_until_replicated()
    if stops_member_first:
        cluster.kill_nodes("log-b1")
    cluster.isolate_site("c")
    if stops_member_first:
        cluster.start_nodes("log-b1")
    image = MachineImage(cluster, "log-b1", tmp_path / "image")
    time.sleep(UNAVAILABLE_S)
    with cluster.create_client() as client:
        last_count = client.execute("INCR", "counter")
    cluster.kill_nodes("a", "b")
    image.restore_disk_and_memory()
    cluster.start_nodes("b")
    cluster.heal_network()
    wait_until(lambda: cluster.get_shard().get("needs_forced_recovery"), "the shard waits")
    time.sleep(UNAVAILABLE_S)
    assert cluster.get_shard()["primary"] is None
    cluster.start_nodes("a")
    assert read_counter(cluster) == last_count


def test_lost_writes_that_were_trimmed_are_exported_from_the_snapshot(cluster, old_image, tmp_path):
    cluster.run_cluster("snapshot")
    continue_without_site_a(cluster, old_image)
    cluster.start_nodes("a")
    wait_for_problem(cluster, "quarantined")
    assert export_counts(cluster, tmp_path / "lost.jsonl") == [LAST_COUNT]


@pytest.mark.parametrize("witness", ["data-a1", "data-b1"], ids=["former_primary", "replica"])
def test_copy_with_later_commit_blocks_election(cluster, old_image, witness):
    commit_lsn = cluster.get_shard()["commit_lsn"]
    wait_until(
        lambda: cluster.get_shard()["replicas"][0]["applied_lsn"] >= commit_lsn,
        "the replica has applied every write",
    )
    others = [node for node in DATA_NODES if node != witness]
    cluster.kill_nodes("log-a1", "log-b1", *others)
    # The witness tells log-c1 alone, which has to remember it when the witness is gone.
    cluster.start_nodes("log-c1")
    # The witness may count it as recovering, if log-b1 timed out while its image was taken.
    wait_until(
        lambda: cluster.get_shard()["log_members"][2]["health"] in ("voting", "recovering"),
        "the witness has reached log-c1",
    )
    cluster.wipe_nodes(*DATA_NODES)
    cluster.terminate_node("log-c1")
    old_image.restore_disk_and_memory()
    cluster.start_nodes("log-b1", "log-c1", *DATA_NODES)
    assert "start or reconnect log-a1" in assert_election_is_blocked(cluster)["advice"]
    cluster.start_nodes("log-a1")
    assert read_counter(cluster) == LAST_COUNT
    cluster.wait_until_healthy()


def test_forced_recovery_saves_writes_that_only_copies_hold(cluster, old_image):
    cluster.reboot_nodes("log-a1", "log-b1")
    cluster.wipe_nodes("log-a1")
    old_image.restore_disk()
    cluster.start_nodes("log-a1", "log-b1", "c")
    wait_until(lambda: cluster.get_shard()["primary"] is None, "the primary steps down")
    assert "force-recover" in assert_election_is_blocked(cluster)["advice"]
    assert cluster.get_shard()["needs_forced_recovery"]
    assert sum(read_node_metric(cluster, node, "keelkv_shard_commit_loss") for node in DATA_NODES)
    cluster.run_cluster("force-recover", "--accept-data-loss", address=cluster.address)
    assert read_counter(cluster) == LAST_COUNT
    cluster.wait_until_healthy()
    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes(*DATA_NODES)
    assert read_counter(cluster) == LAST_COUNT


def test_forced_recovery_saves_replica_on_last_member(cluster, old_image):
    with cluster.create_client() as client:
        client.execute("SET", "filler", random.Random(0).randbytes(8 << 20))
    cluster.wipe_nodes("log-a1", "log-b1")
    cluster.start_nodes("log-a1", "log-b1", "c")
    wait_until(lambda: cluster.get_shard().get("needs_forced_recovery"), "the shard is blocked")
    cluster.run_cluster("force-recover", "--accept-data-loss", address=cluster.address)
    assert read_counter(cluster) == LAST_COUNT
    cluster.wait_until_healthy()


def test_forced_recovery_accepts_shard_that_has_just_elected_a_primary(cluster):
    class DelayingProxy(RecordingProxy):
        def inspect_recording(self, recording):
            if b"FORCE-RECOVER" in recording:
                cluster.start_nodes("log-a1", "log-b1")
                cluster.wait_until_healthy()

    with cluster.create_client() as client:
        client.execute("INCR", "counter")
    cluster.kill_nodes("log-a1", "log-b1")
    wait_until(
        lambda: cluster.get_status()["cluster"]["needs_forced_recovery"],
        "status advises force-recover",
    )
    with DelayingProxy(cluster.address) as proxy:
        cluster.run_cluster("force-recover", "--accept-data-loss", address=proxy.seed_addresses[0])
        assert any(b"FORCE-RECOVER" in recording for recording in proxy.list_recordings())
    assert read_counter(cluster) == 1


def test_returning_copy_reports_writes_that_no_member_has(cluster, old_image):
    cluster.pause_nodes("data-a1")
    cluster.reboot_nodes("log-a1", "b")
    cluster.wipe_nodes("log-a1")
    old_image.restore_disk()
    cluster.start_nodes("log-a1", "b", "c")
    cluster.wait_for_primary(other_than="data-a1")
    cluster.resume_nodes("data-a1")
    assert "data-a1" in wait_for_problem(cluster, "has lost committed writes")["message"]


def test_member_that_missed_forced_recovery_quarantines_writes(cluster, old_image, tmp_path):
    cluster.kill_nodes("a", "b")
    cluster.wipe_nodes("log-b1")
    cluster.start_nodes("b", "c", "data-a1")
    wait_until(
        lambda: (cluster.get_status().get("cluster") or {}).get("needs_forced_recovery"),
        "status advises force-recover",
    )
    cluster.run_cluster("force-recover", "--accept-data-loss", address=cluster.address)
    assert read_counter(cluster) == 1
    cluster.start_nodes("log-a1")
    wait_for_problem(cluster, "quarantined")
    assert export_counts(cluster, tmp_path / "lost.jsonl") == list(range(2, LAST_COUNT + 1))


def test_reverted_machine_is_detected_while_others_run(cluster, start_load, tmp_path):
    load = start_load(cluster)
    image = MachineImage(cluster, "log-b1", tmp_path / "image")
    load.wait_for_progress()
    commit_lsn = cluster.get_shard()["commit_lsn"]
    wait_until(
        lambda: cluster.get_shard()["log_members"][1]["last_lsn"] > commit_lsn,
        "log-b1 has reported later writes",
    )
    cluster.kill_nodes("log-b1")
    image.restore_disk_and_memory()
    cluster.start_nodes("log-b1")
    load.wait_for_progress()
    cluster.wait_until_healthy()
    assert read_node_metric(cluster, "log-b1", "keelkv_log_reverts_total") == 1
    cluster.kill_nodes("log-a1", *DATA_NODES)
    cluster.start_nodes(*DATA_NODES)
    load.wait_for_progress()
    cluster.start_nodes("log-a1")
    load.finish()
