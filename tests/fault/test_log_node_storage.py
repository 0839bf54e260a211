"""Log nodes crash at each step of their file handling, and repair damaged files from each other."""

import random
from pathlib import Path

import pytest

from harness import KEELKV_INSTRUMENTED, SITES, run_keelkv, wait_until
from harness.metrics import read_metrics

DATA_NODES = [f"data-{site}1" for site in SITES]
LOG_NODES = [f"log-{site}1" for site in SITES]
UPLOAD_CRASH_POINTS = [
    "snapshot_section_written",
    "snapshot_file_synced",
    "snapshot_stored",
    "log_trimmed",
    "obsolete_file_deleted",
]
INSTALL_CRASH_POINTS = [
    "checkpoint_segments_synced",
    "checkpoint_manifest_copy_written",
    "recovery_checkpoint_written",
    "snapshot_section_written",
    "snapshot_file_synced",
    "snapshot_copied",
    "log_reset_to_snapshot",
]
UPLOADER_CRASH_POINTS = ["snapshot_started", "snapshot_section_uploaded", "snapshot_before_publish"]
# The nodes that can reach each point.
MEMBER_MOVE_CRASH_POINTS = {
    "snapshot_file_synced": ["log-b2"],
    "log_reset_to_snapshot": ["log-b2"],
    "log_member_moved": DATA_NODES,
    "log_member_recovered": ["log-b2"],
}
KEY_COUNT = 90
VALUE_SIZE = 10_000


def read_metric(cluster, node, name):
    """Returns None while the node does not answer."""
    try:
        return read_metrics(cluster.get_node(node)["metrics_address"]).get(f"keelkv_log_{name}")
    except OSError:
        return None


def list_files(cluster, node, pattern):
    return sorted(Path(cluster.get_node(node)["directory"]).glob(pattern))


def start_until_crash(cluster, node, crash_point):
    # `local start` fails if the process is already gone.
    cluster.run_local("start", node, environment={"KEELKV_CRASH_AT": crash_point}, check=False)


def wait_for_crash(cluster, node):
    wait_until(lambda: cluster.get_node(node)["pid"] is None, f"{node} crashes")


def wait_until_trimmed(cluster, node):
    lsn = cluster.get_shard()["snapshot_lsn"]
    wait_until(lambda: (read_metric(cluster, node, "trim_lsn") or 0) >= lsn, f"{node} trims")


def rebuild_from(cluster, log_node):
    """Rebuilds the data node beside `log_node`, which then holds the only copy in memory."""
    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes(log_node.replace("log", "data"))


def make_value(index):
    return str(index).ljust(VALUE_SIZE, ".")


def write_keys(cluster):
    with cluster.create_client() as client:
        for index in range(KEY_COUNT):
            client.execute("SET", f"key:{index}", make_value(index))


def check_keys(cluster):
    with cluster.create_client(timeout_s=60) as client:
        assert all(client.execute("GET", f"key:{i}") == make_value(i) for i in range(KEY_COUNT))


def flip_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def test_log_node_crashes_at_each_step_of_a_snapshot_and_trim(start_cluster, start_load):
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED)
    load = start_load(cluster)
    for crash_point in UPLOAD_CRASH_POINTS:
        cluster.kill_nodes("log-b1")
        start_until_crash(cluster, "log-b1", crash_point)
        load.wait_for_progress()
        cluster.run_cluster("snapshot")
        wait_for_crash(cluster, "log-b1")
        cluster.start_nodes("log-b1")
        wait_until_trimmed(cluster, "log-b1")
        wait_until(
            lambda: len(list_files(cluster, "log-b1", "snapshot-0-*")) == 1,
            f"one snapshot file is left after {crash_point}",
        )
    rebuild_from(cluster, "log-b1")
    load.wait_for_progress()
    cluster.start_nodes("data-a1", "data-c1")
    load.finish()


def restart_crashed_nodes(cluster):
    """Returns their number. They restart without a crash point."""
    names = [node["name"] for node in cluster.get_status()["nodes"] if node["pid"] is None]
    if names:
        cluster.start_nodes(*names)
    return len(names)


def test_uploader_crashes_at_each_step_of_a_snapshot(start_cluster, start_load):
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED)
    load = start_load(cluster)
    for crash_point in UPLOADER_CRASH_POINTS:
        cluster.kill_nodes(*DATA_NODES)
        cluster.start_nodes(*DATA_NODES, environment={"KEELKV_CRASH_AT": crash_point})
        load.wait_for_progress()
        cluster.run_cluster("snapshot", "--timeout", 0, check=False)
        wait_until(lambda: restart_crashed_nodes(cluster), f"a data node crashes at {crash_point}")
    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes(*DATA_NODES)
    load.wait_for_progress()
    cluster.run_cluster("snapshot")
    for node in LOG_NODES:
        wait_until(
            lambda: len(list_files(cluster, node, "snapshot-0-*")) == 1,
            f"{node} has deleted the incomplete snapshots",
        )
    load.finish()


@pytest.mark.parametrize("crash_point", MEMBER_MOVE_CRASH_POINTS)
def test_node_crashes_at_each_step_of_a_member_move(start_cluster, start_load, crash_point):
    cluster = start_cluster(
        shard_count=2, executable=KEELKV_INSTRUMENTED, up_arguments=("--log-nodes", 2)
    )
    load = start_load(cluster)
    cluster.run_cluster("snapshot")
    nodes = MEMBER_MOVE_CRASH_POINTS[crash_point]
    cluster.kill_nodes(*nodes)
    for node in nodes:
        start_until_crash(cluster, node, crash_point)
    load.wait_for_progress()
    crash_count = 0

    def is_removed():
        nonlocal crash_count
        crash_count += restart_crashed_nodes(cluster)
        # Each call repeats the request, which a crashed controller may not have stored.
        arguments = ("--name", "log-b1", "--timeout", 0)
        cluster.run_cluster("remove-node", *arguments, check=False)
        status = cluster.run_cluster("status", "--json", check=False)
        return crash_count > 0 and status.stdout and "log-b1" not in status.stdout

    wait_until(is_removed, f"a node crashes at {crash_point}, and log-b1 is removed")
    # Every write now needs the moved members.
    load.wait_for_progress()
    cluster.kill_nodes("log-b1", "log-b2", "log-a1", "log-a2")
    cluster.start_nodes("log-b2")
    load.wait_for_progress()
    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes(*DATA_NODES)
    load.wait_for_progress()
    cluster.start_nodes("log-a1", "log-a2", "log-b1")
    load.finish()


def test_log_node_crashes_at_each_step_of_a_refill(start_cluster, start_load):
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED)
    load = start_load(cluster)
    cluster.run_cluster("snapshot")
    for crash_point in INSTALL_CRASH_POINTS:
        cluster.wipe_nodes("log-b1")
        start_until_crash(cluster, "log-b1", crash_point)
        wait_for_crash(cluster, "log-b1")
        cluster.start_nodes("log-b1")
        wait_until_trimmed(cluster, "log-b1")
        cluster.wait_until_healthy()
    cluster.kill_nodes("log-a1")
    rebuild_from(cluster, "log-b1")
    load.wait_for_progress()
    cluster.start_nodes("log-a1", "data-a1", "data-c1")
    load.finish()


@pytest.mark.parametrize("crash_point", ["copied_segment_synced", "copied_segment_adopted"])
@pytest.mark.prefers_memory
def test_log_node_that_is_far_behind_copies_segments(start_cluster, start_load, crash_point):
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED, settings={"snapshots.min_log_size": "100GiB"}
    )
    load = start_load(cluster)
    cluster.kill_nodes("log-b1")
    values = {f"large:{index}": str(index).ljust(1 << 20, ".") for index in range(120)}
    with cluster.create_client() as client:
        for key, value in values.items():
            client.execute("SET", key, value)
    start_until_crash(cluster, "log-b1", crash_point)
    wait_for_crash(cluster, "log-b1")
    cluster.start_nodes("log-b1")
    wait_until(lambda: read_metric(cluster, "log-b1", "copied_segments_total"), "it copies")
    # No write commits until log-b1 has the rest, from whichever peer it was copying.
    cluster.kill_nodes("log-a1")
    load.wait_for_progress()
    cluster.kill_nodes("log-b1")
    cluster.start_nodes("log-b1")
    # New copies would wait for log-a1, unless log-b1 has had a leader since its restart.
    load.wait_for_progress()
    rebuild_from(cluster, "log-b1")
    with cluster.create_client(timeout_s=60) as client:
        assert all(client.execute("GET", key) == value for key, value in values.items())
    assert read_metric(cluster, "log-b1", "repaired_segments_total") == 0
    cluster.start_nodes("log-a1", "data-a1", "data-c1")
    load.finish()


def test_log_nodes_finish_the_trim_of_a_crashed_uploader(start_cluster):
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED,
        environment={"KEELKV_CRASH_AT": "snapshot_stored_before_trim"},
        settings={"snapshots.min_log_size": "512KiB", "snapshots.log_ratio": 0},
    )
    write_keys(cluster)
    for node in LOG_NODES:
        wait_until(lambda: read_metric(cluster, node, "trim_lsn"), f"{node} trims")
    assert any(node["pid"] is None for node in cluster.get_status()["nodes"])
    # The surviving data nodes would crash at their next snapshot, possibly while they are read.
    cluster.kill_nodes(*DATA_NODES)
    cluster.start_nodes(*DATA_NODES, environment={"KEELKV_CRASH_AT": ""})
    check_keys(cluster)


def test_trim_waits_for_a_replica_that_loads_the_previous_snapshot(start_cluster):
    cluster = start_cluster(settings={"snapshots.max_rebuild_size_per_second": "1MiB"})
    with cluster.create_client() as client:
        for index in range(40):
            client.execute("SET", f"large:{index}", random.Random(index).randbytes(100_000))
    cluster.run_cluster("snapshot")
    wait_until_trimmed(cluster, "log-c1")
    cluster.kill_nodes("data-c1")
    cluster.start_nodes("data-c1")
    wait_until(lambda: read_metric(cluster, "log-c1", "snapshot_read_bytes_total"), "it loads")

    write_keys(cluster)
    cluster.run_cluster("snapshot")
    cluster.wait_until_replicated()
    wait_until_trimmed(cluster, "log-c1")
    output = (cluster.directory / "output" / "data-c1.log").read_text()
    assert output.count("shard 0: loaded the snapshot") == 1


def test_segment_that_is_damaged_on_every_node_is_rebuilt_from_its_intact_entries(cluster):
    write_keys(cluster)
    cluster.wait_until_replicated()
    cluster.kill_nodes(*DATA_NODES)
    for index, node in enumerate(LOG_NODES):
        cluster.terminate_node(node)
        [segment] = list_files(cluster, node, "segment-0-*")
        contents = segment.read_bytes()
        flip_bit(segment, contents.index(make_value(10 + 30 * index).encode()) + 100)
    cluster.start_nodes(*LOG_NODES)
    for node in LOG_NODES:
        wait_until(lambda: read_metric(cluster, node, "repaired_segments_total"), f"{node} repairs")
    rebuild_from(cluster, "log-a1")
    check_keys(cluster)


def test_log_node_dies_before_it_adopts_a_repaired_segment(start_cluster):
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED)
    write_keys(cluster)
    cluster.wait_until_replicated()
    cluster.terminate_node("log-b1")
    [segment] = list_files(cluster, "log-b1", "segment-0-*")
    flip_bit(segment, segment.read_bytes().index(make_value(10).encode()) + 100)
    start_until_crash(cluster, "log-b1", "segment_replacement_written")
    wait_for_crash(cluster, "log-b1")
    cluster.start_nodes("log-b1")
    wait_until(lambda: read_metric(cluster, "log-b1", "repaired_segments_total"), "it repairs")
    wait_until(lambda: not segment.exists(), "the damaged segment is deleted")
    rebuild_from(cluster, "log-b1")
    check_keys(cluster)


@pytest.mark.parametrize("damage", ["flipped", "deleted"])
def test_scrubbing_replaces_a_damaged_snapshot(cluster, damage):
    write_keys(cluster)
    cluster.run_cluster("snapshot")
    wait_until_trimmed(cluster, "log-b1")
    [snapshot] = list_files(cluster, "log-b1", "snapshot-0-*")
    contents = snapshot.read_bytes()
    if damage == "flipped":
        flip_bit(snapshot, 10)
    else:
        snapshot.unlink()

    def is_replaced():
        paths = list_files(cluster, "log-b1", "snapshot-0-*")
        return len(paths) == 1 and paths != [snapshot] and paths[0].read_bytes() == contents

    wait_until(is_replaced, "the snapshot is copied from another site")
    wait_until(lambda: read_metric(cluster, "log-b1", "damaged_files") == 0, "no damage is left")


def test_snapshot_that_is_damaged_on_every_node_is_rebuilt_from_its_intact_sections(cluster):
    write_keys(cluster)
    cluster.run_cluster("snapshot")
    for node in LOG_NODES:
        wait_until_trimmed(cluster, node)
    cluster.kill_nodes(*DATA_NODES, *LOG_NODES)
    contents = list_files(cluster, "log-a1", "snapshot-0-*")[0].read_bytes()
    for index, node in enumerate(LOG_NODES):
        [snapshot] = list_files(cluster, node, "snapshot-0-*")
        flip_bit(snapshot, index * len(contents.rstrip(b"\0")) // 4)
    cluster.start_nodes(*LOG_NODES)
    for node in LOG_NODES:
        wait_until(lambda: read_metric(cluster, node, "copied_snapshots_total"), f"{node} repairs")
    rebuild_from(cluster, "log-a1")
    check_keys(cluster)


def test_directory_in_use_or_of_another_node_is_refused(cluster):
    configuration = cluster.directory / "keelkv.toml"
    result = run_keelkv("log-node", "--config", configuration, "--name", "log-a1", check=False)
    assert "in use by another log node" in result.stderr

    cluster.kill_nodes("log-a1", "log-b1")
    first, second = (Path(cluster.get_node(node)["directory"]) for node in LOG_NODES[:2])
    second.rename(second.with_name("unused"))
    first.rename(second)
    result = run_keelkv("log-node", "--config", configuration, "--name", "log-b1", check=False)
    assert "belongs to" in result.stderr
