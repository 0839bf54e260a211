"""Forced recoveries of which a discarded one has the highest epochs."""

from regression.scenario import IS_CONTROL, SetupError


def force_recovery(cluster, *names):
    """Restarts only `names` and an empty log-b1, and forces the recovery."""
    cluster.run_local("kill", "a", "b", "c", check=False)
    cluster.run_local("wipe", "log-b1")
    cluster.run_local("start", "log-b1", *names)
    if (result := cluster.force_recovery()) is None or result.returncode:
        raise SetupError("the forced recovery failed")
    print(f"epoch {cluster.get_shard()['epoch']:#x}")


def recover_after_wrong_clock(cluster, clocks, record_count=0):
    """Forces recoveries from site a, from site c with a wall clock 2 h ahead (except in the
    control), and from site a again. Each log of site c gets `record_count` more records.
    """
    cluster.write_keys("old", 10)
    cluster.wait_until_replicated()
    force_recovery(cluster, "a")
    clocks.set_wall_offset(0 if IS_CONTROL else 7200, "data-c1")
    force_recovery(cluster, "c")
    for key in cluster.write_keys("discarded", record_count):
        cluster.call("ACL", "SETUSER", key)
    clocks.set_wall_offset(0, "data-c1")
    force_recovery(cluster, "a")
