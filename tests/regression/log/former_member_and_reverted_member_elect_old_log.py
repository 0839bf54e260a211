"""A former log member and one reverted member cannot elect a primary while a holder runs.

1. Take an image of log-b1's machine. Kill log-a1, so that its members move to log-a2 without a
   tombstone.
2. Write 100 keys. Kill the data nodes and log-c1, and revert log-b1 (the trigger). log-a2 keeps
   running, 30 ms away.
3. Start log-a1, log-b1 and the data nodes, whose configuration file lists log-a2.
4. Expected: no key reads as missing, and all read back once log-c1 returns.
"""

from regression.scenario import IS_CONTROL, ErrorReply, run_main
from regression.log.log_faults import DATA_NODES, MachineImage, SpareNodeCluster


def main():
    with SpareNodeCluster() as cluster:
        image = MachineImage(cluster, "log-b1")
        cluster.replace_stopped_log_node()
        keys = cluster.write_keys("new", 100)
        cluster.wait_until_replicated()
        cluster.run_local("kill", *DATA_NODES, "log-b1", "log-c1")
        if not IS_CONTROL:
            image.restore_disk_and_memory()
        cluster.run_local("delay", "log-a2", "--delay-ms", 30)
        cluster.run_local("start", "log-a1", "log-b1")
        cluster.run_local("start", "data-b1", "data-c1")
        missing_count = cluster.count_missing_keys(keys, deadline_s=10)
        if isinstance(missing_count, ErrorReply):
            cluster.run_local("start", "log-c1", "data-a1")
            missing_count = cluster.count_missing_keys(keys, deadline_s=40)
        print(cluster.get_member_names(), cluster.get_problems())
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing while log-a2 runs, got {missing_count!r}",
        )


run_main(main)
