"""This build reads the log node directories and the backup archive of every released version."""

import tarfile
import time

import pytest

from harness import REPOSITORY_ROOT, LocalCluster, backup, run_keelkv
from released_formats import compressed_values, dataset, large_values

RELEASES = sorted((REPOSITORY_ROOT / "tests" / "released_formats").glob("*.tar.xz"))


@pytest.fixture(params=RELEASES, ids=lambda path: path.name.removesuffix(".tar.xz"))
def release_directory(request, tmp_path):
    directory = tmp_path / request.param.name.removesuffix(".tar.xz")
    with tarfile.open(request.param) as files:
        files.extractall(directory)
    return directory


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
    assert backup.count_archived_keys(archive, released_time) == released_key_count


def test_cluster_starts_from_released_files(release_directory):
    age_s = time.time() - (release_directory / "archive" / "catalog").stat().st_mtime
    with LocalCluster(
        release_directory / "cluster", dataset.SHARD_COUNT, fixed_base_port=dataset.BASE_PORT
    ) as cluster:
        check_data(cluster, release_directory)
        dataset.check_user(cluster)
        if age_s < dataset.TOKEN_LIFETIME_S - 3600:
            dataset.check_tokens(cluster)
        cluster.run_cluster("finalize-upgrade")
        cluster.run_cluster("snapshot")
        cluster.wait_until_healthy()
        check_archive_is_continued(cluster, ["--archive", release_directory / "archive"])


def test_released_archive_is_restored(release_directory, cluster):
    run_keelkv("restore", "--archive", release_directory / "archive", "--address", cluster.address)
    check_data(cluster, release_directory)
