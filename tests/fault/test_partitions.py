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
# An isolated primary then answers reads for about 3 s after the election of its successor.
LONG_LEASE = {"log.lease_duration": "2s"}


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


def start_cluster_with_bugs(start_cluster, *bugs, **options):
    environment = {"KEELKV_ENABLE": ",".join(bugs)}
    return start_cluster(executable=KEELKV_INSTRUMENTED, environment=environment, **options)


@pytest.mark.soak
@pytest.mark.prefers_memory
@pytest.mark.parametrize(
    "bug", ["bug_commit_on_one_site", "bug_skip_dirty_check", "bug_skip_lease_check", ""]
)
def test_checker_catches_bug_of_isolated_primary(start_cluster, bug):
    cluster = start_cluster_with_bugs(start_cluster, bug, settings=LONG_LEASE)
    recorder = Recorder(cluster.seed_addresses, client_count=1)
    recorder.start()

    def execute(primary, name, action):
        operation = recorder.send_request(primary["address"], name, action)
        wait_until(lambda: operation.end_ns, f"{operation} is answered")
        return operation

    try:
        isolated = cluster.wait_for_primary()
        cluster.isolate_site(cluster.get_site(isolated["node"]))
        # The write that executes second returns the uncommitted value of the first.
        lost_writes = [
            recorder.send_request(isolated["address"], "lost", Action.PUT_IF_ABSENT)
            for _ in range(2)
        ]
        wait_until(lambda: all(write.end_ns for write in lost_writes), "both writes are answered")
        successor = cluster.wait_for_primary(other_than=isolated["node"])
        assert execute(successor, "lost", Action.READ).outcome == Outcome.OK
        new_write = execute(successor, "new", Action.WRITE)
        assert new_write.outcome == Outcome.OK
        execute(isolated, "new", Action.READ)
    finally:
        recorder.abort()
    violating_keys = {violation.key for violation in check_history(recorder.operations)}
    if bug:
        write = new_write if bug == "bug_skip_lease_check" else lost_writes[0]
        assert write.key in violating_keys
    else:
        assert not violating_keys


@pytest.mark.soak
@pytest.mark.parametrize("bug", ["bug_skip_record_on_replica", ""])
def test_checker_catches_deliberate_bug(start_cluster, bug):
    cluster = start_cluster_with_bugs(start_cluster, bug)
    recorder = Recorder(cluster.seed_addresses)
    recorder.start()

    def wait_for_writes(other_than=None):
        counts = recorder.acknowledged_write_counts
        first_counts = counts.copy()

        def has_primary_acknowledged_writes():
            address = cluster.wait_for_primary(other_than=other_than)["address"]
            return counts[address] > first_counts[address] + 1000

        wait_until(has_primary_acknowledged_writes, "the primary acknowledges writes")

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
def test_checker_catches_replica_that_stays_stale(start_cluster):
    # A digest would make the replicas rebuild their copies.
    bugs = ("bug_skip_record_on_replica", "bug_omit_digest")
    cluster = start_cluster_with_bugs(start_cluster, *bugs)
    recorder = Recorder(cluster.seed_addresses)
    recorder.start()
    address = cluster.wait_for_primary()["address"]
    wait_until(lambda: recorder.acknowledged_write_counts[address] > 1000, "the keys have values")
    with pytest.raises(TimeoutError, match="did not agree"):
        recorder.finish(timeout_s=0.3)
