"""Tests the rolling upgrade from the releases that scripts/build-previous-release builds."""

import json
import socket
import ssl
import time
from pathlib import Path

import pytest

from harness import ENDPOINT_KINDS, KEELKV, BenchProcess, Connection, backup, run_keelkv, wait_until
from harness.certificates import CertificateAuthority
from harness.paths import RELEASED_KEELKV
from harness.resp import split_address
from history.checked_load import GAME_DURATION_S, GAME_OPTIONS
from history.linearizability import check_history
from history.recorder import summarize_history
from released_formats import compressed_values

NODE_NAMES = [f"{role}-{site}1" for site in "abc" for role in ("log", "data")]
# A stopping node waits until such a generator has used all its slots, so it has fewer players.
SLOT_BY_SLOT_OPTIONS = {"no_slot_map_reload": True, "players": 200}
CLUSTER_VERSIONS = {"0.4.0": 3, "0.5.0": 4}
KEELKV_WITHOUT_ENDPOINTS = RELEASED_KEELKV["0.4.0"]


@pytest.fixture(params=CLUSTER_VERSIONS)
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


def check_no_write_is_unknown(operations):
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
    load = start_load(cluster, has_site_clients=True)

    def restart_nodes(names, executable):
        for name in names:
            restart_node(cluster, name, executable)
            load.wait_for_progress()

    restart_nodes(NODE_NAMES, KEELKV)
    assert get_cluster_version(cluster) == CLUSTER_VERSIONS[release]
    cluster.run_cluster("snapshot")
    options = GAME_OPTIONS | SLOT_BY_SLOT_OPTIONS | {"duration": GAME_DURATION_S, "warmup": 0}
    with BenchProcess(cluster.seed_addresses, **options, report_interval=0.2) as game:
        game.wait_until_measuring()
        restart_nodes(("log-b1", "data-b1"), RELEASED_KEELKV[release])
        check_game_has_no_error(game.finish())
    restart_nodes(("log-b1", "data-b1"), KEELKV)
    cluster.run_cluster("finalize-upgrade")
    assert get_cluster_version(cluster) == 5
    load.wait_for_progress()
    check_no_write_is_unknown(load.finish())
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


def test_previous_release_loads_compressed_snapshots_until_finalization(start_cluster, release):
    previous_keelkv = RELEASED_KEELKV[release]
    cluster = start_cluster(executable=previous_keelkv, settings={"server.compress_after": "0s"})
    compressed_values.write_compressed_values(cluster)
    for index, executable in enumerate([KEELKV, previous_keelkv, KEELKV]):
        backup.write_keys(cluster, f"restart{index}")
        cluster.run_cluster("snapshot")
        cluster.stop_cluster()
        cluster.executable = executable
        cluster.start_cluster()
        compressed_values.check_compressed_values(cluster)
        compressed_values.wait_until_compressed(cluster)


def test_rules_name_new_commands_only_after_finalization(previous_cluster, release):
    cluster = previous_cluster
    old_names = set(cluster.connect_to_primary().execute("COMMAND", "LIST"))
    cluster.stop_cluster()
    cluster.executable = KEELKV
    cluster.start_cluster()
    connection = cluster.connect_to_primary()
    new_names = set(connection.execute("COMMAND", "LIST")) - old_names
    edits = [("ACL", "SETUSER", "game", f"-{name.upper()}") for name in new_names]
    flags = ("requiretoken", "requirewatch", "nolatepops") if release == "0.4.0" else ()
    edits += [("ACL", "SETUSER", "game", flag) for flag in flags]
    assert edits
    assert all("finalize-upgrade` first" in str(r) for r in connection.execute_pipeline(edits))
    assert connection.execute("ACL", "SETUSER", "game", *(f"+{name}" for name in old_names)) == "OK"
    cluster.wait_until_healthy()
    cluster.run_cluster("finalize-upgrade", "--without-backup")
    assert connection.execute_pipeline(edits) == ["OK"] * len(edits)


def test_finalization_needs_every_process_and_then_refuses_old_ones(
    previous_cluster, release, tmp_path
):
    cluster = previous_cluster
    previous_keelkv = RELEASED_KEELKV[release]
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
    with backup.run_backup(cluster, archive, executable=previous_keelkv):
        backup.wait_until_archived(archive)
        assert get_refusal().endswith("before finalizing: backup")
    backup.run_backup_once(cluster, archive)
    # The old backup could belong to another archive. It counts for a minute, or until every log
    # node has restarted.
    restart_node(cluster, "log-a1", KEELKV)
    wait_until(lambda: get_refusal().endswith("finalizing: backup"), "the old backup still counts")
    for name in ("log-b1", "log-c1"):
        restart_node(cluster, name, KEELKV)
    wait_until(
        lambda: cluster.run_cluster("finalize-upgrade", "--without-backup", check=False).returncode
        == 0,
        "the upgrade is finalized",
    )

    # The log nodes remember the version without any data node of this release.
    cluster.reboot_nodes(*NODE_NAMES)
    arguments = ["--config", cluster.directory / "keelkv.toml", "--name", "log-a1"]
    result = run_keelkv("log-node", *arguments, executable=previous_keelkv, check=False)
    assert "has format version 7" in result.stderr
    cluster.start_nodes("log-a1", "log-b1", "log-c1")
    cluster.executable = previous_keelkv
    cluster.start_nodes("data-a1")
    log_path = next(cluster.directory.rglob("log-a1.log"))
    versions = {"0.4.0": "3-5", "0.5.0": "5-6"}[release]
    refusal = f'node "data-a1" has protocol versions {versions}'
    wait_until(lambda: refusal in log_path.read_text(), "the log node refuses the data node")

    cluster.kill_nodes("data-a1")
    cluster.executable = KEELKV
    cluster.start_nodes("data-a1", "data-b1", "data-c1")
    cluster.wait_until_healthy()
    backup.write_keys(cluster, "after")
    backup.run_backup_once(cluster, archive)
    assert backup.count_archived_keys(archive) == backup.count_keys(cluster) == 40


# A stall of a second before the crash would let the primary confirm the time of its write.
@pytest.mark.soak
def test_archive_that_begins_after_an_upgrade_distrusts_earlier_takeovers(start_cluster, tmp_path):
    cluster = start_cluster(executable=KEELKV_WITHOUT_ENDPOINTS)
    data_nodes = [f"data-{site}1" for site in "abc"]
    backup.write_keys(cluster, "earlier", 1)
    cluster.kill_nodes(*data_nodes)
    time.sleep(0.3)
    restore_time = backup.format_time(time.time())
    time.sleep(0.3)
    cluster.start_nodes(*data_nodes)
    cluster.wait_until_healthy()
    cluster.stop_cluster()
    cluster.executable = KEELKV
    cluster.start_cluster()
    cluster.run_cluster("finalize-upgrade", "--without-backup")
    backup.write_keys(cluster, "later", 1)
    archive = ["--archive", tmp_path / "archive"]
    backup.run_backup_once(cluster, archive)
    arguments = ["restore", *archive, "--check", "--time", restore_time]
    assert "--allow-later-writes" in backup.run_tool(*arguments, check=False).stderr
    assert "has 1 keys" in backup.run_tool(*arguments, "--allow-later-writes").stdout


def test_endpoint_with_tls_reports_the_unfinalized_upgrade(start_cluster, tmp_path):
    authority = CertificateAuthority(tmp_path / "certificates")
    certificate_file, key_file = authority.issue_certificate("node")
    settings = {"security.peer_tls.ca_file": authority.certificate_file}
    for section in ("client_tls", "peer_tls"):
        settings[f"security.{section}.certificate_file"] = certificate_file
        settings[f"security.{section}.key_file"] = key_file
    cluster = start_cluster(executable=KEELKV_WITHOUT_ENDPOINTS, settings=settings)
    cluster.stop_cluster()
    cluster.executable = KEELKV
    cluster.start_cluster()
    context = ssl.create_default_context(cafile=authority.certificate_file)
    for kind in ENDPOINT_KINDS:
        with Connection(cluster.get_endpoints(kind, "a")[0], 10, tls_context=context) as client:
            reply = client.execute_pipeline([["PING"]])[0]
        assert "run `keelkv cluster finalize-upgrade`" in reply.message

    # The node also closes the connection of a client that leaves in the middle of its handshake.
    host, port = split_address(cluster.get_endpoints("standalone", "a")[0])
    client_hello = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), client_hello, server_hostname=host).do_handshake()
    with socket.create_connection((host, port), timeout=10) as connection:
        connection.sendall(client_hello.read())
        assert connection.recv(1)
        connection.shutdown(socket.SHUT_WR)
        while connection.recv(65_536):
            pass


def test_endpoints_open_when_the_upgrade_is_finalized(start_cluster):
    cluster = start_cluster(shard_count=3, executable=KEELKV_WITHOUT_ENDPOINTS)
    cluster.stop_cluster()
    cluster.executable = KEELKV
    cluster.start_cluster()
    cluster.wait_until_healthy()

    def send_ping(kind):
        with cluster.connect_to_endpoint(kind) as client:
            return client.execute_pipeline([["PING"]])[0]

    for kind in ENDPOINT_KINDS:
        assert "run `keelkv cluster finalize-upgrade`" in send_ping(kind).message
    cluster.run_cluster("finalize-upgrade", "--without-backup")
    for kind in ENDPOINT_KINDS:
        wait_until(lambda: send_ping(kind) == "PONG", "the endpoint serves")
