"""After a forced recovery has lost parts of transactions, a restore has no write after its time.

1. Stop the member of shard 1 in site c, and commit 20 transactions across both shards. In the
   control, they are plain writes of shard 1.
2. Lose the member in site a and the disk in site b, and run `force-recover`, which discards them.
3. Take two times, 2 s apart. Then write 100 further keys of shard 1, which reuse the lost LSNs.
4. Back up into a new archive. Expected: both times restore, and without those keys.
"""

import time

from regression.backup.backup_helpers import Archive, mark_time
from regression.scenario import IS_CONTROL, SetupError, run_main
from regression.support.cluster_helpers import DATA_NODES, SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint, find_tag

IS_SOAK = True


def list_members(log):
    return sorted(member["node"] for member in log["log_members"])


def main():
    cluster = SmallCluster(2, "log.lease_duration=1s", log_node_count=2)
    with cluster, SmallCluster(1, base_port=9000) as target, Archive(cluster) as archive:
        status = cluster.get_status()
        member_a, member_b, member_c = members = list_members(status["shards"][1])
        if set(members) & set(list_members(status["shards"][0])):
            raise SetupError("the shards share a log node")
        client, tags = connect_to_endpoint(cluster), [find_tag(cluster, index) for index in (0, 1)]
        call_checked(client, "SET", tags[1] + "old", 1)
        time.sleep(0.5)
        cluster.run_local("kill", member_c)
        for index in range(20):
            first_key = f"{tags[IS_CONTROL]}first:{index}"
            call_checked(client, "MSET", first_key, 1, f"{tags[1]}second:{index}", 1)
        time.sleep(0.5)
        cluster.run_local("kill", member_a)
        cluster.run_local("wipe", member_b)
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("start", member_b, member_c, *DATA_NODES)
        cluster.wait_until_forced_recovery_is_needed()
        cluster.run_cluster("force-recover", "--accept-data-loss", "--timeout", 60)
        client = connect_to_endpoint(cluster)
        call_checked(client, "MSET", tags[0] + "recovered", 1, tags[1] + "recovered", 1)
        time.sleep(2)
        times = [mark_time()]
        time.sleep(2)
        times.append(mark_time())
        for index in range(100):
            call_checked(client, "SET", f"{tags[1]}later:{index}", 1)
        archive.run_backup_once()
        results = []
        for restore_time in times:
            result = archive.restore(target.address, restore_time, "--replace", check=False)
            later_keys = call_checked(connect_to_endpoint(target), "KEYS", "*later*")
            results.append(result.stderr[-250:] if result.returncode else len(later_keys))
    return results == [0, 0], f"expected no later key at either time, got {results}"


run_main(main)
