"""The keys of a slot are linearizable together, with random thresholds and under faults."""

import time

import pytest
from test_random_faults import SETTINGS, FaultInjector

from harness.thresholds import FORKING_SEED, SLOW_GROUP_SEED, make_threshold_options
from history.slot_checker import SlotChecker

# Clients run for this long between two rounds of faults.
HEALTHY_DURATION_S = 1
BUG_RUN_DURATION_S = 10
MAX_BUG_RUN_COUNT = 30
SOAK_SEEDS = [*range(1, 14), SLOW_GROUP_SEED]


@pytest.mark.parametrize(
    "seed, round_count",
    [(FORKING_SEED, 3), *(pytest.param(seed, 10, marks=pytest.mark.soak) for seed in SOAK_SEEDS)],
)
@pytest.mark.parametrize("has_site_clients", [False, True], ids=["direct", "mixed"])
def test_random_faults(start_cluster, record_property, seed, round_count, has_site_clients):
    cluster = start_cluster(shard_count=3, settings=SETTINGS, **make_threshold_options(seed))
    injector = FaultInjector(cluster, seed)
    with SlotChecker(cluster, seed, has_site_clients) as checker:
        for _ in range(round_count):
            time.sleep(HEALTHY_DURATION_S)
            injector.inject_faults()
            injector.repair_faults()
            cluster.wait_until_replicated()
        answered_count = checker.finish()["answered"]
    record_property("checked_operations", answered_count)
    assert answered_count > 100
    assert all(node["pid"] for node in cluster.get_status()["nodes"])
    assert "rebuilding this copy" not in cluster.read_process_logs(100_000)


@pytest.mark.soak
@pytest.mark.parametrize("bug", ["bug_read_version_before_group", "bug_keep_expired_data_in_fork"])
def test_checker_catches_deliberate_bug(start_cluster, bug):
    """Only a rare order of random operations shows the bug, so the load runs until the report."""
    with pytest.raises(AssertionError, match="no order of the operations"):
        for seed in range(1, MAX_BUG_RUN_COUNT + 1):
            # The checker needs keys that no earlier run has written.
            cluster = start_cluster(
                shard_count=3, site_delay_ms=3, **make_threshold_options(SLOW_GROUP_SEED, bug)
            )
            with SlotChecker(cluster, seed) as checker:
                time.sleep(BUG_RUN_DURATION_S)
                checker.finish()
            cluster.close()
