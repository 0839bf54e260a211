"""Outages in which sites a and b run, and log-b1 cannot prove that its log is current."""

import time

from regression.log.log_faults import LogCluster
from regression.scenario import IS_CONTROL, poll_until, wait_until


def restart_hung_member(cluster):
    cluster.run_local("kill", "data-b1")
    cluster.run_local("isolate", "c")
    cluster.seeds = cluster.seeds[:1]
    time.sleep(3)  # The connections to site c time out.
    wait_until(lambda: cluster.call("SET", "old", "value") == "OK", 60, "a write")
    if not IS_CONTROL:
        cluster.run_local("pause", "log-b1")
        time.sleep(3)
    cluster.run_local("kill", "log-b1")
    cluster.run_local("start", "log-b1")


def reboot_second_site(cluster):
    cluster.run_local("kill", "c")
    cluster.seeds = cluster.seeds[:1]
    wait_until(lambda: cluster.call("SET", "old", "value") == "OK", 60, "a write")
    cluster.run_local("kill", *(() if IS_CONTROL else ("--reboot",)), "b")
    cluster.run_local("start", "b")


def can_write(cluster):
    return cluster.call("SET", "key", "value", deadline_s=1) == "OK"


def check_shard_serves(inject_faults):
    """Returns the result for `run_main`."""
    with LogCluster() as cluster:
        inject_faults(cluster)
        if poll_until(lambda: can_write(cluster), 10):
            return True, "the shard takes writes"
        return False, f"expected a write to succeed with two sites, got {cluster.get_problems()}"


def check_advised_recovery(inject_faults):
    """Follows the advice of `status` unless the shard serves. Returns the result for `run_main`."""
    with LogCluster() as cluster:
        inject_faults(cluster)

        def follow_advice():
            status = " ".join(cluster.run_cluster("status", check=False).stdout.split())
            if "the log on log-b1 is current" in status and "which loses nothing" in status:
                result = cluster.run_cluster("force-recover", "--accept-data-loss", check=False)
                print(result.stdout, result.stderr)
            return can_write(cluster)

        if not poll_until(follow_advice, 60):
            return False, f"expected advice that ends the outage, got {cluster.get_problems()}"
        value = cluster.call("GET", "old")
        return value == "value", f"expected the last write before the outage, got {value!r}"
