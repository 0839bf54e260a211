"""Tests the rolling upgrade from the releases that scripts/build-previous-release builds."""

import json
import time
from pathlib import Path

import pytest

from harness import KEELKV, BenchProcess, backup, run_keelkv, wait_until
from harness.paths import RELEASED_KEELKV
from history.checked_load import GAME_DURATION_S, GAME_OPTIONS
from history.connection import CONNECTION_LOST
from history.linearizability import check_history
from history.operations import Action, Outcome
from history.recorder import summarize_history
from released_formats import compressed_values

NODE_NAMES = [f"{role}-{site}1" for site in "abc" for role in ("log", "data")]
# A stopping node waits until such a generator has used all its slots, so it has fewer players.
SLOT_BY_SLOT_OPTIONS = {"no_slot_map_reload": True, "players": 200}
CLUSTER_VERSIONS = {"0.2.0": 1, "0.3.0": 2}


@pytest.fixture(params=RELEASED_KEELKV)
def release(request):
    return request.param


@pytest.fixture
def previous_cluster(start_cluster, release):
    return start_cluster(shard_count=3, executable=RELEASED_KEELKV[release])


def restart_node(cluster, name, executable):
    cluster.terminate_node(name)
    cluster.executable = executable
    cluster.start_nodes(name)
    assert Path(f"/proc/{cluster.get_node(name)['pid']}/exe").samefile(executable)
    cluster.wait_until_healthy()


def get_cluster_version(cluster):
    return json.loads(cluster.run_cluster("status", "--json").stdout)["cluster"]["version"]


def list_copy_addresses(cluster, name):
    shards = cluster.wait_until_replicated()["shards"]
    copies = [copy for shard in shards for copy in (shard["primary"], *shard["replicas"])]
    return [copy["address"] for copy in copies if copy["node"] == name]


def check_no_write_is_unknown(operations, previous_release_stops=()):
    """Each stop is the addresses of a node of the previous release, and the range of its restart.

    Such a node closes connections that the recorder still uses, and must not execute their
    unanswered requests.
    """
    for operation in operations:
        if operation.outcome == Outcome.UNKNOWN and operation.action != Action.EXPIRE:
            assert operation.result == CONNECTION_LOST, operation
            if any(
                operation.address in addresses and operation.end_ns in times_ns
                for addresses, times_ns in previous_release_stops
            ):
                operation.outcome = Outcome.REFUSED
    counts = summarize_history(operations)
    assert counts["write_ok"] > 0 and "write_unknown" not in counts
    assert not check_history(operations)


def check_game_has_no_error(report):
    assert [phase["errors_by_cause"] for phase in report["measurements"]] == [{}]


def test_restart_with_this_release_keeps_every_write(previous_cluster, start_load):
    cluster = previous_cluster
    load = start_load(cluster)
    cluster.run_cluster("snapshot")
    load.wait_for_progress()
    cluster.stop_cluster()
    cluster.executable = KEELKV
    cluster.start_cluster()
    assert Path(f"/proc/{cluster.get_node('data-a1')['pid']}/exe").samefile(KEELKV)
    load.wait_for_progress()
    cluster.wait_until_healthy()
    # The new log node refills from files that the previous release wrote.
    cluster.wipe_nodes("log-a1")
    cluster.start_nodes("log-a1")
    cluster.wait_until_healthy()
    cluster.run_cluster("reshard", "--shards", 4)
    cluster.run_cluster("snapshot")
    load.finish()


@pytest.mark.prefers_memory
def test_rolling_upgrade_with_a_rollback_fails_no_write(previous_cluster, release, start_load):
    cluster = previous_cluster
    load = start_load(cluster)
    previous_release_stops = []

    def upgrade_nodes(names):
        for name in names:
            addresses, start_ns = list_copy_addresses(cluster, name), time.monotonic_ns()
            restart_node(cluster, name, KEELKV)
            previous_release_stops.append((addresses, range(start_ns, time.monotonic_ns())))
            load.wait_for_progress()

    upgrade_nodes(NODE_NAMES)
    assert get_cluster_version(cluster) == CLUSTER_VERSIONS[release]
    cluster.run_cluster("snapshot")
    options = GAME_OPTIONS | SLOT_BY_SLOT_OPTIONS | {"duration": GAME_DURATION_S, "warmup": 0}
    with BenchProcess(cluster.seed_addresses, **options, report_interval=0.2) as game:
        game.wait_until_measuring()
        for name in ("log-b1", "data-b1"):
            restart_node(cluster, name, RELEASED_KEELKV[release])
            load.wait_for_progress()
        check_game_has_no_error(game.finish())
    upgrade_nodes(("log-b1", "data-b1"))
    cluster.run_cluster("finalize-upgrade")
    assert get_cluster_version(cluster) == 3
    load.wait_for_progress()
    check_no_write_is_unknown(load.finish(), previous_release_stops)
    check_game_has_no_error(load.game_report)


@pytest.mark.parametrize(
    "names", [["data-a1"], pytest.param(NODE_NAMES * 5, marks=pytest.mark.soak)], ids=["one", "all"]
)
@pytest.mark.prefers_memory
def test_rolling_restart_of_this_release_fails_no_write(start_cluster, start_load, names):
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster, has_site_clients=True, **SLOT_BY_SLOT_OPTIONS)
    for name in names:
        restart_node(cluster, name, KEELKV)
        load.wait_for_progress()
    check_no_write_is_unknown(load.finish())
    check_game_has_no_error(load.game_report)


def test_previous_release_loads_compressed_snapshots_until_finalization(start_cluster):
    previous_executable = RELEASED_KEELKV["0.3.0"]
    cluster = start_cluster(
        executable=previous_executable, settings={"server.compress_after": "0s"}
    )
    compressed_values.write_compressed_values(cluster)
    for index, executable in enumerate([KEELKV, previous_executable, KEELKV]):
        backup.write_keys(cluster, f"restart{index}")
        cluster.run_cluster("snapshot")
        cluster.stop_cluster()
        cluster.executable = executable
        cluster.start_cluster()
        compressed_values.check_compressed_values(cluster)
        compressed_values.wait_until_compressed(cluster)


@pytest.mark.parametrize("release", ["0.2.0"])
def test_rules_name_new_commands_only_after_finalization(previous_cluster):
    cluster = previous_cluster
    old_names = set(cluster.connect_to_primary().execute("COMMAND", "LIST"))
    cluster.stop_cluster()
    cluster.executable = KEELKV
    cluster.start_cluster()
    connection = cluster.connect_to_primary()
    new_names = set(connection.execute("COMMAND", "LIST")) - old_names
    edits = [("ACL", "SETUSER", "game", f"-{name.upper()}") for name in new_names]
    assert "monitor" in new_names
    assert all("finalize-upgrade` first" in str(r) for r in connection.execute_pipeline(edits))
    assert connection.execute("ACL", "SETUSER", "game", *(f"+{name}" for name in old_names)) == "OK"
    cluster.wait_until_healthy()
    cluster.run_cluster("finalize-upgrade")
    assert set(connection.execute_pipeline(edits)) == {"OK"}


def test_finalization_needs_every_process_and_then_refuses_old_ones(
    previous_cluster, release, tmp_path
):
    cluster = previous_cluster
    archive = ["--archive", tmp_path / "archive"]

    def get_refusal():
        result = cluster.run_cluster("finalize-upgrade", address=cluster.address, check=False)
        assert result.returncode != 0
        return result.stderr.strip()

    backup.write_keys(cluster, "before")
    for name in NODE_NAMES[:-2]:
        restart_node(cluster, name, KEELKV)
    assert get_refusal().endswith("before finalizing: data-c1, log-c1")
    cluster.kill_nodes("c")
    assert "data-c1 is unreachable" in get_refusal()
    cluster.start_nodes("c")
    cluster.wait_until_healthy()
    with backup.run_backup(cluster, archive, executable=RELEASED_KEELKV[release]):
        backup.wait_until_archived(archive)
        assert get_refusal().endswith("before finalizing: backup")
    backup.run_backup_once(cluster, archive)
    # The old backup could belong to another archive. It counts for a minute, or until every log
    # node has restarted.
    restart_node(cluster, "log-a1", KEELKV)
    wait_until(lambda: get_refusal().endswith("finalizing: backup"), "the old backup still counts")
    for name in ("log-b1", "log-c1"):
        restart_node(cluster, name, KEELKV)
    if release == "0.2.0":
        with cluster.connect_to_primary() as primary:
            key = cluster.find_key_in_shard(0)
            requests = [("MIGRATION", "SWAP", key, "", "state"), ("MIGRATION", "BEGIN", key, 1)]
            assert all("finalize" in str(reply) for reply in primary.execute_pipeline(requests))
    wait_until(
        lambda: cluster.run_cluster("finalize-upgrade", check=False).returncode == 0,
        "the upgrade is finalized",
    )

    # The log nodes remember the version without any data node of this release.
    cluster.reboot_nodes(*NODE_NAMES)
    arguments = ["--config", cluster.directory / "keelkv.toml", "--name", "log-a1"]
    result = run_keelkv("log-node", *arguments, executable=RELEASED_KEELKV[release], check=False)
    assert "has format version 5" in result.stderr
    cluster.start_nodes("log-a1", "log-b1", "log-c1")
    cluster.executable = RELEASED_KEELKV[release]
    cluster.start_nodes("data-a1")
    log_path = next(cluster.directory.rglob("log-a1.log"))
    refusal = f'node "data-a1" has protocol versions 3-{CLUSTER_VERSIONS[release] + 2}'
    wait_until(lambda: refusal in log_path.read_text(), "the log node refuses the data node")

    cluster.kill_nodes("data-a1")
    cluster.executable = KEELKV
    cluster.start_nodes("data-a1", "data-b1", "data-c1")
    cluster.wait_until_healthy()
    backup.write_keys(cluster, "after")
    backup.run_backup_once(cluster, archive)
    assert backup.count_archived_keys(archive) == backup.count_keys(cluster) == 40
