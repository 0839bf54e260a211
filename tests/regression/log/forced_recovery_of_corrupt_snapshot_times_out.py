"""A forced recovery does not time out if the only snapshot of a trimmed log is corrupt.

1. Write 15 MB, and take snapshots until the log is trimmed. Kill every node.
2. Wipe log-b1 and log-c1, and change one byte of each snapshot of log-a1 (the trigger).
3. Start the nodes, and force the recovery, twice if necessary.
4. Expected: shard 0 gets a primary, or the command's error names the corruption.
"""

from regression.log.log_faults import LogCluster, flip_byte
from regression.scenario import IS_CONTROL, run_main, wait_until


def main():
    with LogCluster() as cluster:

        def trim_log():
            cluster.call("INCR", "counter")
            cluster.run_cluster("snapshot", check=False)
            return cluster.get_shard().get("trim_lsn")

        def force_recovery(timeout_s):
            arguments = ("--accept-data-loss", "--timeout", timeout_s)
            return cluster.run_cluster("force-recover", *arguments, check=False).stderr.strip()

        def recover_system_shard():
            force_recovery(2)
            return (cluster.get_status()["cluster"] or {}).get("controller")

        cluster.write_large_values(range(300))
        wait_until(trim_log, 30, "a trimmed log")
        cluster.run_local("kill", "a", "b", "c")
        cluster.run_local("wipe", "log-b1", "log-c1")
        for path in [] if IS_CONTROL else cluster.get_log_directory("log-a1").glob("snapshot-0-*"):
            if path.stat().st_size > 100:
                flip_byte(path, 100)
        cluster.run_local("start", "a", "b", "c")
        wait_until(recover_system_shard, 60, "a controller")
        for _ in range(2):
            error = force_recovery(8)
            if cluster.get_shard().get("primary") or "corrupt" in error:
                return True, f"force-recover ended with the error output {error!r}"
        return False, f"expected a primary or an error that names the corruption, got {error!r}"


run_main(main)
