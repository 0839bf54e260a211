"""Seeded random commands, invalid ones included, get the same replies from KeelKV and Valkey."""

from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from differential.comparison import Comparison, connect_to_server, start_checked_executor
from differential.generator import CommandGenerator
from differential.templates import TEMPLATES_BY_FAMILY
from harness import LocalCluster, ValkeyCluster
from harness.thresholds import FORKING_SEED, make_threshold_options

# Data commands that no template generates.
UNTESTED_COMMANDS = {
    # Their payloads differ in bytes. The RDB tests exchange them with Valkey instead.
    "dump",
    "restore",
    "restore-asking",
    # Its cursors differ.
    "clusterscan",
    # They would keep the data set nearly empty.
    "flushall",
    "flushdb",
    "swapdb",
    # Valkey does not have them.
    "dumpscan",
    "flushtokens",
    "idempotent",
    "tokendel",
    "tokenscan",
    "tokenset",
}


@pytest.fixture
def reference(tmp_path: Path) -> Iterator[ValkeyCluster]:
    # The frequent timer makes blocking commands time out promptly.
    with ValkeyCluster(tmp_path / "valkey", server_arguments=["--hz", 500]) as running_cluster:
        yield running_cluster


def compare_checked_executor(reference: ValkeyCluster, seed: int, command_count: int) -> None:
    protocol = 2 + seed % 2
    with (
        start_checked_executor(protocol) as subject,
        connect_to_server(reference.address, protocol) as valkey,
    ):
        Comparison(subject, valkey).run_commands(CommandGenerator(seed), command_count)


@pytest.mark.parametrize("seed", range(4))
def test_every_write_agrees_with_replica_replay_snapshot_and_undo(
    reference: ValkeyCluster, seed: int
) -> None:
    compare_checked_executor(reference, seed, 5000)


@pytest.mark.soak
@pytest.mark.parametrize("seed", range(100, 140))
def test_many_seeds(reference: ValkeyCluster, seed: int) -> None:
    compare_checked_executor(reference, seed, 25_000)


def compare_cluster(cluster: LocalCluster, reference: ValkeyCluster, seed: int) -> None:
    generator = CommandGenerator(seed)

    def compare_primary(command_count: int) -> None:
        with connect_to_server(cluster.wait_for_primary()["address"], 3) as primary:
            comparison = Comparison(primary, valkey)
            comparison.compare_state()
            comparison.run_commands(generator, command_count)

    def restart_cluster() -> None:
        cluster.stop_cluster()
        cluster.start_cluster()

    with connect_to_server(reference.address, 3) as valkey:
        compare_primary(1500)
        cluster.wait_until_replicated()
        with connect_to_server(cluster.get_shard()["replicas"][0]["address"], 3) as replica:
            replica.execute("READONLY")
            Comparison(replica, valkey).compare_state()
        restart_cluster()
        compare_primary(1000)
        cluster.run_cluster("snapshot")
        restart_cluster()
        compare_primary(500)


def test_cluster_agrees_after_replication_replay_and_snapshot(
    cluster: LocalCluster, reference: ValkeyCluster
) -> None:
    compare_cluster(cluster, reference, seed=10)


@pytest.mark.parametrize(
    "seed", [FORKING_SEED, *(pytest.param(seed, marks=pytest.mark.soak) for seed in range(1, 20))]
)
def test_cluster_agrees_with_random_thresholds(
    start_cluster: Callable[..., LocalCluster], reference: ValkeyCluster, seed: int
) -> None:
    compare_cluster(start_cluster(**make_threshold_options(seed)), reference, seed)


@pytest.mark.parametrize(
    "seed", [0, *(pytest.param(seed, marks=pytest.mark.soak) for seed in range(1, 9))]
)
def test_cluster_agrees_with_every_value_compressed(
    start_cluster: Callable[..., LocalCluster], reference: ValkeyCluster, seed: int
) -> None:
    cluster = start_cluster(**make_threshold_options(seed, "store_compress_everything"))
    compare_cluster(cluster, reference, 30 + seed)
    with cluster.connect_to_primary() as primary:
        assert "decompressions:0" not in primary.execute("INFO", "memory")


def test_templates_cover_every_data_command(cluster: LocalCluster) -> None:
    templates = "".join(TEMPLATES_BY_FAMILY.values()).splitlines()
    generated = {line.split()[0].lower() for line in templates if line}
    with cluster.connect_to_primary() as connection:
        data_commands = {
            name
            for name, _, flags, _, _, _, categories, *_ in connection.execute("COMMAND")
            if {"write", "readonly"} & set(flags) and "@scripting" not in categories
        }
    assert data_commands - generated - UNTESTED_COMMANDS == set()
