"""Every time that an archive offers, before or after a forced recovery, restores that time's keys.

1. The shard's log and the system log are on different log nodes.
2. Stop the shard's member in site c (not in the control), and archive 20 further keys.
3. Lose the member in site a and the disk in site b, and run `force-recover`, which discards them.
4. Write until the new log is longer than the archived one, and run the backup.
5. Take a snapshot, which trims the log beyond the archived position, and run the backup again.
6. Restore the times before and after step 2, the ends of each offered range since, and the present
   from a new archive.
"""

from regression.backup.backup_helpers import Archive, call_checked, list_keys, mark_time
from regression.support.cluster_helpers import DATA_NODES, SEED_ADDRESSES, SmallCluster
from regression.scenario import IS_CONTROL, Router, SetupError, run_main


def write_keys(prefix, key_count):
    router = Router(SEED_ADDRESSES, 30)
    for index in range(key_count):
        call_checked(router, "SET", f"{{a}}:{prefix}:{index}", index)  # This is in shard 1.


def list_members(log):
    return sorted(member["node"] for member in log["log_members"])


def restore_keys(archive, target, restore_time):
    call_checked(Router([target.address], 30), "FLUSHALL")
    archive.restore(target.address, restore_time)
    return list_keys(target)


def main():
    with SmallCluster(2, "log.lease_duration=1s", log_node_count=2) as cluster, SmallCluster(
        1, "log.lease_duration=1s", base_port=9000
    ) as target, Archive(cluster) as archive, Archive(cluster) as new_archive:
        status = cluster.get_status()
        member_a, member_b, member_c = member_names = list_members(status["shards"][1])
        if set(member_names) & set(list_members(status["cluster"])):
            raise SetupError("shard 1 shares a log node with the system shard")
        write_keys("old", 10)
        states = [(mark_time(), list_keys(cluster))]
        if not IS_CONTROL:
            cluster.run_local("kill", member_c)
        write_keys("discarded", 20)
        states.append((mark_time(), list_keys(cluster)))
        archive.run_backup_once()
        cluster.run_local("kill", member_a)
        cluster.run_local("wipe", member_b)
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("start", member_b, member_c, *DATA_NODES)
        cluster.wait_until_forced_recovery_is_needed()
        recovery_time = mark_time()
        cluster.run_cluster("force-recover", "--accept-data-loss", "--timeout", 60)
        # Only one key is written, so that the keys are the same at every later time.
        for _ in range(200):
            write_keys("new", 1)
        current_keys = list_keys(cluster)
        if not IS_CONTROL and "{a}:discarded:0" in current_keys:
            raise SetupError("the forced recovery has discarded no key")
        for takes_snapshot in (False, True):
            if takes_snapshot:
                cluster.run_cluster("snapshot")
            print(archive.run_backup_once(check=False).stderr, archive.run_status().stdout)
            states += [
                (offered_time, states[1][1] if offered_time < recovery_time else current_keys)
                for offered_time in archive.get_times().values()
                if offered_time > states[1][0]
            ]
        for restore_time, expected_keys in dict(states).items():
            if (keys := restore_keys(archive, target, restore_time)) != expected_keys:
                return False, (
                    f"expected {expected_keys} at {restore_time - recovery_time:+.3f} s from the "
                    f"forced recovery, got {keys}"
                )
        new_archive.run_backup_once()
        keys = restore_keys(new_archive, target, None)
        return keys == current_keys, f"expected {current_keys} from a new archive, got {keys}"


run_main(main)
