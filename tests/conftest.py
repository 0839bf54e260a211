"""Fixtures shared by all Python tests."""

import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from harness import LocalCluster


def release_cluster(cluster: LocalCluster) -> None:
    """Stops `cluster` and frees its disk space. Pytest shows the logs if the test failed."""
    cluster.close()
    print(cluster.read_process_logs())
    for path in cluster.directory.rglob("*"):
        if path.is_file() and path.suffix not in (".log", ".toml"):
            path.unlink()


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., LocalCluster]]:
    """A function that starts a cluster for this test, with the options of LocalCluster."""
    clusters: list[LocalCluster] = []
    with ExitStack() as cleanup:

        def start(**options: Any) -> LocalCluster:
            cluster = LocalCluster(tmp_path / f"cluster{len(clusters)}", **options)
            clusters.append(cluster)
            cleanup.callback(release_cluster, cluster)
            cluster.start_cluster()
            return cluster

        yield start


@pytest.fixture
def cluster(start_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    """A new one-shard cluster."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """A three-shard cluster for the tests of one module that inject no fault."""
    directory = tmp_path_factory.mktemp("shared")
    with LocalCluster(directory / "cluster", shard_count=3) as running_cluster:
        yield running_cluster
    shutil.rmtree(directory)
