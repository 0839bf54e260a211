"""Silent sites, paused processes and a missing log majority never cause a wrong answer."""

import time

import pytest

from harness import KEELKV_INSTRUMENTED, SITES, wait_until
from history.linearizability import check_history
from history.operations import READ_ACTIONS, Action, Outcome
from history.recorder import Recorder

PRIMARY_PAUSE_S = 10
# Longer than the lease and the write timeout.
NO_MAJORITY_S = 3
DELIBERATE_BUGS = [
    "bug_commit_on_one_site",
    "bug_skip_dirty_check",
    "bug_skip_lease_check",
    "bug_skip_record_on_replica",
]


@pytest.mark.parametrize("read_mode", ["confirmed", "lease", "quorum"])
def test_each_site_goes_silent(start_cluster, start_load, read_mode):
    cluster = start_cluster(shard_count=3, settings={"log.read_mode": read_mode})
    load = start_load(cluster)
    for site in SITES:
        cluster.isolate_site(site)
        load.wait_for_progress()
        load.wait_for_progress()
        cluster.heal_network()
        cluster.wait_until_replicated()
    load.finish()


def test_each_site_is_paused(start_cluster, start_load):
    cluster = start_cluster(shard_count=3)
    load = start_load(cluster)
    for site in SITES:
        cluster.pause_nodes(site)
        load.wait_for_progress()
        cluster.resume_nodes(site)
    load.finish()


@pytest.mark.parametrize("read_mode", ["confirmed", "lease", "quorum"])
def test_primary_is_paused_for_10_s_with_requests_waiting(start_cluster, start_load, read_mode):
    cluster = start_cluster(settings={"log.read_mode": read_mode})
    load = start_load(cluster)
    primary = cluster.wait_for_primary()
    cluster.pause_nodes(primary["node"])
    resume_time = time.monotonic() + PRIMARY_PAUSE_S
    load.wait_for_progress()
    replaced_ns = time.monotonic_ns()
    time.sleep(max(1, resume_time - time.monotonic()))
    resumed_ns = time.monotonic_ns()
    cluster.resume_nodes(primary["node"])
    waiting_operations = [
        operation
        for operation in load.finish()
        if operation.address == primary["address"] and replaced_ns < operation.start_ns < resumed_ns
    ]
    assert any(operation.action == Action.READ for operation in waiting_operations)
    assert any(operation.action not in READ_ACTIONS for operation in waiting_operations)
    assert not any(operation.is_acknowledged_write() for operation in waiting_operations)


def test_pauses_near_the_lease_duration(start_cluster, start_load):
    cluster = start_cluster(shard_count=2)
    load = start_load(cluster)
    for pause_ms in range(150, 500, 40):
        node = cluster.wait_for_primary()["node"]
        cluster.pause_nodes(node)
        time.sleep(pause_ms / 1000)
        cluster.resume_nodes(node)
        load.wait_for_progress()
    load.finish()


@pytest.mark.parametrize("surviving_site", ["a", "b"])
@pytest.mark.parametrize("fault, repair", [("kill", "start"), ("pause", "resume")])
def test_nothing_is_acknowledged_without_log_majority(
    start_cluster, start_load, surviving_site, fault, repair
):
    cluster = start_cluster(shard_count=2)
    load = start_load(cluster)
    log_nodes = [f"log-{site}1" for site in SITES if site != surviving_site]
    getattr(cluster, f"{fault}_nodes")(*log_nodes)
    start_ns = time.monotonic_ns()
    time.sleep(NO_MAJORITY_S)
    end_ns = time.monotonic_ns()
    getattr(cluster, f"{repair}_nodes")(*log_nodes)
    writes = [
        operation
        for operation in load.finish()
        if operation.action not in READ_ACTIONS and start_ns < operation.start_ns < end_ns
    ]
    assert any(write.outcome != Outcome.OK for write in writes)
    assert [write for write in writes if write.has_changed_state() and write.end_ns < end_ns] == []


@pytest.mark.soak
@pytest.mark.parametrize("bug", [*DELIBERATE_BUGS, ""])
def test_checker_catches_deliberate_bug(start_cluster, bug):
    """Whether a bug shows depends on timing, so this is not part of `make test`."""
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED, environment={"KEELKV_ENABLE": bug})
    recorder = Recorder(cluster.seed_addresses)
    recorder.start()

    def wait_for_writes(other_than=None):
        address = cluster.wait_for_primary(other_than=other_than)["address"]
        counts = recorder.acknowledged_write_counts
        expected_count = counts[address] + 1000
        wait_until(lambda: counts[address] > expected_count, f"{address} acknowledges writes")

    try:
        for _ in range(3):
            wait_for_writes()
            node = cluster.wait_for_primary()["node"]
            cluster.isolate_site(cluster.get_site(node))
            time.sleep(0.1)
            cluster.pause_nodes(node)
            wait_for_writes(other_than=node)
            cluster.resume_nodes(node)
            time.sleep(0.5)
            cluster.heal_network()
    except TimeoutError:
        # A bug can also leave logs that elect no primary. The history must still show a violation.
        if not bug:
            raise
    finally:
        recorder.abort()
    assert bool(check_history(recorder.operations)) == bool(bug)


@pytest.mark.soak
def test_checker_catches_replica_that_stays_stale(cluster):
    """The replica must stay in CLUSTER SLOTS for the recorder's timeout, so this needs timing."""
    recorder = Recorder(cluster.seed_addresses)
    recorder.start()
    cluster.isolate_site(cluster.get_site(cluster.get_shard()["replicas"][0]["node"]))
    time.sleep(0.2)
    with pytest.raises(TimeoutError, match="did not agree"):
        recorder.finish(timeout_s=0.3)
