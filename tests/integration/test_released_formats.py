"""This build reads the log node directories and the backup archive of every released version."""

import shutil
import tarfile
import time
from contextlib import closing

import pytest

from harness import (
    KEELKV,
    REPOSITORY_ROOT,
    Connection,
    LocalCluster,
    ReplyError,
    backup,
    run_keelkv,
    wait_until,
)
from harness.paths import RELEASED_KEELKV
from released_formats import compressed_values, dataset, large_values, stored_outcomes, user_tokens

RELEASES = sorted((REPOSITORY_ROOT / "tests" / "released_formats").glob("*.tar.xz"))


@pytest.fixture(params=RELEASES, ids=lambda path: path.name.removesuffix(".tar.xz"))
def release_directory(request, tmp_path):
    return extract_release(request.param.name.removesuffix(".tar.xz"), tmp_path)


def extract_release(release, parent_directory):
    with tarfile.open(RELEASES[0].with_name(f"{release}.tar.xz")) as files:
        files.extractall(parent_directory / release)
    return parent_directory / release


def open_cluster(release_directory, **options):
    return LocalCluster(
        release_directory / "cluster",
        dataset.SHARD_COUNT,
        fixed_base_port=dataset.BASE_PORT,
        **options,
    )


def get_cluster_version(cluster):
    return cluster.get_status()["cluster"]["version"]


def check_node_exits(cluster, name, error):
    output_path = cluster.directory / "output" / f"{name}.log"
    cluster.run_local("start", name, check=False)
    wait_until(lambda: error in output_path.read_text(), f"{name} reports {error!r}")
    wait_until(lambda: not cluster.get_node(name)["pid"], f"{name} exits")


def check_data(cluster, release_directory):
    dataset.check_keys_and_code(cluster)
    if release_directory.name not in large_values.RELEASES_WITHOUT_LARGE_VALUES:
        large_values.check_large_values(cluster)
    if release_directory.name not in compressed_values.RELEASES_WITHOUT_COMPRESSION:
        compressed_values.check_compressed_values(cluster)


def check_archive_is_continued(cluster, archive):
    released_time = backup.read_restorable_range(archive)["latest"]
    released_key_count = backup.count_archived_keys(archive)
    backup.write_keys(cluster, "continued")
    backup.run_backup_once(cluster, archive)
    assert backup.count_archived_keys(archive) == backup.count_keys(cluster)
    # The objects of release 0.1 have no windows that would bound their timestamps.
    options = ["--allow-later-writes"] if archive[1].parent.name.startswith("0.1.") else []
    assert backup.count_archived_keys(archive, released_time, *options) == released_key_count


def test_cluster_starts_from_released_files(release_directory):
    age_s = time.time() - (release_directory / "archive" / "catalog").stat().st_mtime
    with open_cluster(release_directory) as cluster:
        has_outcomes = release_directory.name not in stored_outcomes.RELEASES_WITHOUT_OUTCOMES
        assert get_cluster_version(cluster) == (4 if has_outcomes else 3)
        for stage in dataset.STAGES if has_outcomes else ():
            stored_outcomes.check_outcome(cluster, stage)
        # A node that cannot read its witness would say so.
        assert "ignoring the file" not in cluster.read_process_logs(max_line_count=10_000)
        check_data(cluster, release_directory)
        dataset.check_user(cluster)
        if age_s < dataset.TOKEN_LIFETIME_S - 3600:
            dataset.check_tokens(cluster)
            if release_directory.name not in user_tokens.RELEASES_WITHOUT_USER_TOKENS:
                user_tokens.check_user_token(cluster)
        cluster.run_cluster("finalize-upgrade", "--without-backup")
        cluster.run_cluster("snapshot")
        cluster.wait_until_healthy()
        check_archive_is_continued(cluster, ["--archive", release_directory / "archive"])


def test_released_archive_is_restored(release_directory, cluster):
    run_keelkv("restore", "--archive", release_directory / "archive", "--address", cluster.address)
    check_data(cluster, release_directory)


def test_released_archive_restores_its_users_and_repairs_itself(tmp_path, cluster):
    directory = extract_release("0.5.0", tmp_path)
    max((directory / "archive").glob("shard-0/log/*")).write_bytes(b"corrupt")
    run_keelkv("restore", "--archive", directory / "archive", "--address", cluster.address)
    check_data(cluster, directory)
    dataset.check_user(cluster)


def test_rolling_upgrade_of_an_unfinalized_cluster_is_refused(tmp_path):
    directory = extract_release("0.3.0", tmp_path)
    with open_cluster(directory, executable=RELEASED_KEELKV["0.4.0"]) as cluster:
        for name in ("log-a1", "data-b1"):
            cluster.terminate_node(name)
            cluster.executable = KEELKV
            check_node_exits(cluster, name, "release 0.4.0 on every node and `keelkv cluster final")
            cluster.executable = RELEASED_KEELKV["0.4.0"]
            cluster.start_nodes(name)
            cluster.wait_until_healthy()
        assert get_cluster_version(cluster) == 2
        check_data(cluster, directory)


def test_old_directories_serve_only_after_every_log_node_has_started(tmp_path):
    directory = extract_release("0.3.0", tmp_path)
    with closing(open_cluster(directory)) as cluster:
        cluster.start_nodes("a", "b", "data-c1")
        wait_until(
            lambda: "start log-c1" in str(cluster.get_status()["problems"]),
            "the status names the missing log node",
        )
        with Connection(cluster.address) as connection, pytest.raises(ReplyError, match="CLUSTERD"):
            connection.execute("SET", "key", 1)
        cluster.start_nodes("log-c1")
        cluster.wait_until_healthy()
        check_data(cluster, directory)


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_directory_of_another_cluster_without_an_id_is_refused(tmp_path, is_upgraded):
    directory = extract_release("0.3.0", tmp_path)
    log_directory = directory / "cluster" / "log-a1"
    error = "has finalized the upgrade" if is_upgraded else "are unrelated"
    with closing(open_cluster(directory)) as cluster:
        if is_upgraded:
            cluster.start_cluster()
            cluster.stop_cluster()
        shutil.rmtree(log_directory)
        # Release 0.3.0 wrote this log-a1 with the same configuration file, and higher epochs.
        with tarfile.open(RELEASES[0].parent / "directories/other-cluster-0.3.0.tar.xz") as files:
            files.extractall(log_directory)
        cluster.start_nodes("log-a1", "data-a1", "data-b1", "data-c1")
        cluster.start_nodes("log-b1", "log-c1")
        wait_until(lambda: not cluster.get_node("log-a1")["pid"], "log-a1 exits")
        assert error in (cluster.directory / "output" / "log-a1.log").read_text()
        cluster.wipe_nodes("log-a1")
        cluster.start_nodes("log-a1")
        cluster.wait_until_healthy()
        check_data(cluster, directory)
