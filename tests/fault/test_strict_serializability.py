"""Requests with keys on several shards are strictly serializable under faults.

Each test runs the checker on both kinds of endpoints and through routers at the same time.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest
from test_random_faults import SETTINGS, SHARD_COUNTS, FaultInjector

from harness import ENDPOINT_KINDS, KEELKV_INSTRUMENTED
from harness.thresholds import FORKING_SEED, make_threshold_options
from harness.transactions import wait_until_transactions_end
from history.slot_checker import TransactionChecker

# Clients run for this long between two rounds of faults.
HEALTHY_DURATION_S = 1


@pytest.fixture
def start_routed_cluster(start_cluster):
    return lambda **options: start_cluster(
        shard_count=3, settings=SETTINGS, up_arguments=["--routers", "standalone"], **options
    )


@contextmanager
def check_transactions(cluster, seed, record_property):
    with ExitStack() as cleanup:
        checkers = [
            cleanup.enter_context(TransactionChecker(cluster, seed, kind))
            for kind in (*ENDPOINT_KINDS, "router")
        ]
        yield
        time.sleep(HEALTHY_DURATION_S)
        with ThreadPoolExecutor() as executor:
            counts = [
                result["answered"] for result in executor.map(TransactionChecker.finish, checkers)
            ]
    record_property("checked_operations", sum(counts))
    assert min(counts) > 20
    assert all(node["pid"] for node in cluster.get_status()["nodes"])
    assert "rebuilding this copy" not in cluster.read_process_logs(100_000)
    wait_until_transactions_end(cluster)


def list_runs(round_count, soak_round_count, soak_seeds):
    soak_runs = [
        pytest.param(seed, soak_round_count, marks=pytest.mark.soak) for seed in soak_seeds
    ]
    return [(FORKING_SEED, round_count), *soak_runs]


@pytest.mark.parametrize("seed, round_count", list_runs(4, 20, range(1, 9)))
def test_random_faults(start_routed_cluster, record_property, seed, round_count):
    cluster = start_routed_cluster(**(make_threshold_options(seed) if seed % 2 == 0 else {}))
    injector = FaultInjector(cluster, seed)
    with check_transactions(cluster, seed, record_property):
        for _ in range(round_count):
            time.sleep(HEALTHY_DURATION_S)
            injector.inject_faults()
            injector.repair_faults()
            cluster.wait_until_replicated()


@pytest.mark.parametrize("seed, round_count", list_runs(2, 10, range(11, 15)))
def test_reshardings_with_faults(start_routed_cluster, record_property, seed, round_count):
    cluster = start_routed_cluster()
    injector = FaultInjector(cluster, seed)
    addresses = ",".join(cluster.seed_addresses)
    with check_transactions(cluster, seed, record_property), ThreadPoolExecutor() as executor:
        for round_index in range(round_count):
            arguments = ("reshard", "--shards", SHARD_COUNTS[round_index % len(SHARD_COUNTS)])
            # It is refused if a fault takes a site's log node before it starts.
            reshard = executor.submit(
                cluster.run_cluster, *arguments, address=addresses, check=False
            )
            injector.inject_faults()
            injector.repair_faults()
            reshard.result()
            cluster.wait_until_healthy()
            cluster.run_cluster(*arguments, address=addresses)


@pytest.mark.soak
@pytest.mark.parametrize("bug", ["bug_skip_read_validation", "bug_skip_shared_lock"])
def test_checker_catches_deliberate_bug(start_cluster, bug):
    environment = {"KEELKV_ENABLE": bug}
    cluster = start_cluster(shard_count=3, executable=KEELKV_INSTRUMENTED, environment=environment)
    with pytest.raises(AssertionError, match="order of the operations"):
        for seed in range(100):
            with TransactionChecker(cluster, seed, "cluster") as checker:
                time.sleep(3)
                checker.finish()
