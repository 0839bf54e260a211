"""A restore to a time after a forced recovery has every write that was acknowledged before that
time.

1. A backup with the default interval runs throughout. The shard's log and the system log are on
   different log nodes.
2. Stop the shard's member in site c (not in the control), write 50 keys, and wait until they are
   archived.
3. Lose its member in site a and the disk in site b, restart the data nodes, and run
   `force-recover`.
4. Write new keys until the new log is as long as the archived one, and let the shard be idle for a
   round of the backup.
5. Restore the latest time that `backup status` prints. It must give the cluster's keys at that
   time.
"""

import time

from regression.support.cluster_helpers import (
    DATA_NODES,
    SEED_ADDRESSES,
    RunningBackup,
    SmallCluster,
    call_checked,
)
from regression.scenario import IS_CONTROL, Connection, Router, SetupError, run_main


def write_keys(prefix, indexes):
    """Returns the time of each key's acknowledgement."""
    router, reply_times = Router(SEED_ADDRESSES), {}
    for index in indexes:
        key = f"{{a}}:{prefix}:{index}"  # This hash tag belongs to shard 1.
        call_checked(router, "SET", key, index)
        reply_times[key] = time.time()
    return reply_times


def list_members(log):
    return sorted(member["node"] for member in log["log_members"])


def get_commit_lsn(cluster):
    """Returns the commit LSN of shard 1, after waiting for the status to include the last write."""
    time.sleep(0.7)
    return cluster.get_status()["shards"][1]["commit_lsn"]


def main():
    with SmallCluster(2, "log.lease_duration=1s", log_node_count=2) as cluster, SmallCluster(
        1, base_port=9000
    ) as target, RunningBackup(cluster) as backup:
        status = cluster.get_status()
        member_a, member_b, member_c = member_names = list_members(status["shards"][1])
        if set(member_names) & set(list_members(status["cluster"])):
            raise SetupError("shard 1 shares a log node with the system shard")
        write_keys("old", range(10))
        time.sleep(1)
        if not IS_CONTROL:
            cluster.run_local("kill", member_c)
        write_keys("discarded", range(50))
        if not backup.poll_until_archived(30):
            raise SetupError("the archive did not reach the present within 30 s")
        archived_lsn = get_commit_lsn(cluster)
        cluster.run_local("kill", member_a)
        cluster.run_local("wipe", member_b)
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("start", member_b, member_c, *DATA_NODES)
        cluster.wait_until_forced_recovery_is_needed()
        cluster.run_cluster("force-recover", "--accept-data-loss", "--timeout", 60)
        recovery_time = time.time()
        reply_times = write_keys("new", range(10))
        time.sleep(8)  # The primary logs records of its own while the wiped member catches up.
        while (remaining_count := archived_lsn - get_commit_lsn(cluster)) > 0:
            reply_times |= write_keys(
                "new", range(len(reply_times), len(reply_times) + (remaining_count + 1) // 2)
            )
        backup.poll_until_archived(12)
        latest_time = backup.get_latest_time()
        if latest_time < recovery_time:
            return True, "the archive offers no time after the forced recovery"
        result = backup.restore(target.address, latest_time)
        print(result.stdout, result.stderr)
        live_keys = set(call_checked(Connection(cluster.get_primary(1)["address"]), "KEYS", "*"))
        restored_keys = set(call_checked(Connection(target.get_primary()["address"]), "KEYS", "*"))
    expected_keys = {key for key in live_keys if reply_times.get(key, 0) < latest_time - 0.01}
    missing_keys, extra_keys = expected_keys - restored_keys, restored_keys - live_keys
    return (
        result.returncode == 0 and not missing_keys and not extra_keys,
        (
            f"expected the {len(expected_keys)} keys that the cluster had"
            f" {latest_time - recovery_time:.1f} s after the forced recovery; restore exited with"
            f" {result.returncode}, lacks {len(missing_keys)} acknowledged keys and has"
            f" {len(extra_keys)} discarded keys"
        ),
    )


run_main(main)
