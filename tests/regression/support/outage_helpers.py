"""Helpers for the scripts in which two sites run and a shard takes no write."""

from regression.scenario import Router, poll_until, wait_until


def try_write(addresses):
    return Router(addresses, timeout_s=3).call("SET", "key", "value", deadline_s=1) == "OK"


def wait_for_write(addresses):
    wait_until(lambda: try_write(addresses), 60, "a successful write")


def check_shard_serves(cluster, addresses):
    """Returns the result for `run_main`."""
    if poll_until(lambda: try_write(addresses), 20):
        return True, "the shard takes writes"
    problems = [
        problem["message"]
        for problem in cluster.get_status()["problems"]
        if "primary" in problem["message"]
    ]
    return False, f"expected a write to succeed within 20 s with two sites, got {problems[-1:]}"
