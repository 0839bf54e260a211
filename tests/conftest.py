"""Fixtures shared by all Python tests."""

import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from harness import LocalCluster, ValkeyCluster, find_tool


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


@pytest.fixture(scope="session")
def require_conda_tools() -> None:
    """Skips the test, except in CI, unless Valkey and redis-py from conda-forge are installed."""
    try:
        find_tool("valkey-server")
    except FileNotFoundError as error:
        if os.environ.get("CI"):
            raise
        pytest.skip(str(error))


@pytest.fixture
def valkey(tmp_path: Path, require_conda_tools: None) -> Iterator[ValkeyCluster]:
    """A new one-shard Valkey cluster."""
    with ValkeyCluster(tmp_path / "valkey") as running_cluster:
        yield running_cluster
