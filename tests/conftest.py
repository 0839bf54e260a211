"""Fixtures shared by all Python tests."""

import itertools
import shutil
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pytest

from harness import LocalCluster, ValkeyCluster
from harness.migration import Migration, StandaloneServer
from harness.paths import find_memory_directory
from harness.peers import REFERENCE_SERVER
from history.checked_load import CheckedLoad

# These files of a cluster remain after its test.
KEPT_SUFFIXES = (".log", ".toml", ".jsonl")


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--use-disk", action="store_true", help="start_cluster never uses tmpfs")
    parser.addoption(
        "--site-clients", action="store_true", help="add site clients to every checked load"
    )
    parser.addoption(
        "--endpoint-clients", action="store_true", help="add endpoint clients to every checked load"
    )
    parser.addoption(
        "--transaction-clients",
        action="store_true",
        help="add the checker of transactions across shards to every checked load",
    )


def pytest_report_header() -> str:
    return f"reference server: {REFERENCE_SERVER}"


def release_cluster(cluster: LocalCluster) -> None:
    """Stops `cluster` and frees its disk space. Pytest shows the logs if the test failed."""
    cluster.close()
    print(cluster.read_process_logs())
    for path in cluster.directory.rglob("*"):
        if path.is_file() and path.suffix not in KEPT_SUFFIXES:
            path.unlink()


@contextmanager
def use_memory_directory(disk_directory: Path) -> Iterator[Path]:
    """Yields a directory on tmpfs, whose process logs are finally copied to `disk_directory`.

    Yields `disk_directory` itself if the machine has no suitable tmpfs.
    """
    if not (parent := find_memory_directory()):
        yield disk_directory
        return
    with tempfile.TemporaryDirectory(prefix="pytest-cluster-", dir=parent) as name:
        try:
            yield Path(name)
        finally:
            for path in Path(name).rglob("*"):
                if path.suffix in KEPT_SUFFIXES:
                    destination = disk_directory / path.relative_to(name)
                    destination.parent.mkdir(parents=True, exist_ok=True)
                    shutil.copyfile(path, destination)


def should_use_memory(test: pytest.Item) -> bool:
    """All three sites share one disk, so its stall of `write_timeout` ends writes as UNCERTAIN.

    Only fault tests and soak tests, which expect such errors, use the disk by default.
    """
    if test.config.getoption("--use-disk"):
        return False
    expects_errors = test.path.parent.name == "fault" or test.get_closest_marker("soak")
    return not expects_errors or test.get_closest_marker("prefers_memory") is not None


@pytest.fixture
def start_cluster(
    request: pytest.FixtureRequest, tmp_path: Path
) -> Iterator[Callable[..., LocalCluster]]:
    """Returns a function that starts a cluster for this test, with the options of LocalCluster."""
    clusters: list[LocalCluster] = []
    with ExitStack() as cleanup:
        parent = tmp_path
        if should_use_memory(request.node):
            parent = cleanup.enter_context(use_memory_directory(tmp_path))

        def start(**options: Any) -> LocalCluster:
            cluster = LocalCluster(parent / f"cluster{len(clusters)}", **options)
            clusters.append(cluster)
            cleanup.callback(release_cluster, cluster)
            cluster.start_cluster()
            return cluster

        yield start


@pytest.fixture
def start_load(
    start_cluster: Callable[..., LocalCluster],
    record_property: Callable[[str, object], None],
    pytestconfig: pytest.Config,
) -> Iterator[Callable[..., CheckedLoad]]:
    """Returns a function that starts a CheckedLoad on a cluster. The test must call its
    `finish`.
    """
    loads: list[CheckedLoad] = []

    def start(running_cluster: LocalCluster, **game_options: Any) -> CheckedLoad:
        game_options.setdefault("has_site_clients", pytestconfig.getoption("site_clients"))
        game_options.setdefault("has_endpoint_clients", pytestconfig.getoption("endpoint_clients"))
        game_options.setdefault(
            "has_transaction_clients", pytestconfig.getoption("transaction_clients")
        )
        loads.append(CheckedLoad(running_cluster, **game_options))
        loads[-1].start()
        return loads[-1]

    yield start
    for load in loads:
        load.close()
        record_property("checked_operations", load.count_checked_operations())
        record_property("injected_faults", load.cluster.fault_count)


@pytest.fixture
def cluster(start_cluster: Callable[..., LocalCluster]) -> LocalCluster:
    """Returns a new one-shard cluster."""
    return start_cluster()


@contextmanager
def run_shared_cluster(directory: Path, **options: Any) -> Iterator[LocalCluster]:
    with (
        use_memory_directory(directory) as parent,
        LocalCluster(parent / "cluster", shard_count=3, **options) as running_cluster,
    ):
        yield running_cluster
    shutil.rmtree(directory)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """Returns a three-shard cluster for the tests of one module that inject no fault."""
    with run_shared_cluster(tmp_path_factory.mktemp("shared")) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def routed_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """Works like shared_cluster. Each site has a router to the standalone endpoints, and requests
    and routers wait out the stalls of a busy machine.
    """
    with run_shared_cluster(
        tmp_path_factory.mktemp("routed"),
        settings={"server.write_timeout": "20s"},
        up_arguments=["--routers", "standalone"],
        environment={"KEELKV_ROUTER_SILENCE_TIMEOUT": "1h"},
    ) as running_cluster:
        yield running_cluster


@pytest.fixture
def valkey(tmp_path: Path) -> Iterator[ValkeyCluster]:
    """Returns a new one-shard Valkey cluster."""
    with ValkeyCluster(tmp_path / "valkey") as running_cluster:
        yield running_cluster


@pytest.fixture
def start_standalone(tmp_path: Path) -> Iterator[Callable[..., StandaloneServer]]:
    """Returns a function that starts a standalone Valkey, or the server whose
    executable it gets.
    """
    directories = (tmp_path / f"standalone{index}" for index in itertools.count())
    with ExitStack() as cleanup:
        yield lambda *arguments: cleanup.enter_context(
            StandaloneServer(next(directories), *arguments)
        )


@pytest.fixture
def standalone(start_standalone: Callable[..., StandaloneServer]) -> StandaloneServer:
    """Returns a new standalone Valkey."""
    return start_standalone()


@pytest.fixture
def start_migration(tmp_path: Path) -> Iterator[Callable[..., Migration]]:
    """Returns a function that starts an import, with the arguments of Migration after its
    directory.
    """
    directories = (tmp_path / f"migration{index}" for index in itertools.count())
    with ExitStack() as cleanup:

        def start(*arguments: Any, **options: Any) -> Migration:
            migration = Migration(next(directories), *arguments, **options)
            cleanup.callback(migration.kill_import)
            return migration

        yield start


def pytest_terminal_summary(terminalreporter: Any) -> None:
    """Prints the totals of the tests that used `start_load`."""
    totals: Counter[str] = Counter()
    for report in terminalreporter.getreports(""):
        if report.when == "teardown":
            for name, count in report.user_properties:
                totals[name] += count
    for name, count in totals.items():
        terminalreporter.write_line(f"{name}: {count}")
