"""A forced recovery saves a replica whose position equals that of the only, corrupt snapshot.

1. Take snapshots until the last one is at the commit LSN and the log is trimmed to it.
2. Stop the log nodes, wipe log-b1 and log-c1, and change one byte of each snapshot of log-a1 (the
   trigger). The data nodes keep running.
3. Start the log nodes, force the recovery as often as `status` asks, and restart the data nodes.
4. Expected: every key and the user read back, because three replicas had them.
"""

from regression.log.log_faults import LOG_NODES, LogCluster, flip_byte
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until


def main():
    with LogCluster(1, "--set", "snapshots.min_log_size=1KiB") as cluster:

        def trim_whole_log():
            cluster.run_cluster("snapshot", check=False)
            shard = cluster.get_shard()
            return shard["trim_lsn"] == shard["commit_lsn"]

        def has_map_snapshot():
            members = cluster.get_status()["cluster"]["log_members"]
            return all(member["snapshot_lsn"] == member["last_lsn"] for member in members)

        def is_healthy():
            return not cluster.get_problems()

        keys = cluster.write_keys("key", 100)
        wait_until(trim_whole_log, 60, "a trimmed log")
        cluster.change_users("SETUSER", "game", "on", ">secret", "~" + "x" * 2000)
        wait_until(has_map_snapshot, 60, "a snapshot of the cluster map")
        cluster.run_local("kill", *LOG_NODES)
        cluster.run_local("wipe", "log-b1", "log-c1")
        for path in [] if IS_CONTROL else cluster.get_log_directory("log-a1").glob("snapshot-*"):
            if path.stat().st_size > 100:
                flip_byte(path, 100)
        cluster.run_local("start", *LOG_NODES)
        for _ in range(3):
            if cluster.force_recovery(timeout_s=15) is None or poll_until(is_healthy, 10):
                break
        if not poll_until(is_healthy, 10):
            return False, f"expected a healthy cluster, got {cluster.get_problems()}"
        cluster.restart_data_nodes()
        result = (cluster.count_missing_keys(keys), cluster.call("AUTH", "game", "secret"))
        return result == (0, "OK"), f"expected 0 missing keys and OK for AUTH, got {result}"


run_main(main)
