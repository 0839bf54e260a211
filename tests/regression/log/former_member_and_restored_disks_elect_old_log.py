"""A former log member and two restored disks cannot elect a primary while a holder runs.

1. Take images of the disks of log-b1 and log-c1. Kill log-a1, so that its members move to log-a2
   without a tombstone.
2. Write 100 keys. Kill the data nodes, and reboot log-b1 and log-c1 with the images (the trigger).
3. Start log-a1 and two data nodes, whose configuration file lists log-a2. log-a2 has kept running,
   30 ms away.
4. Expected: no key reads as missing, and all read back, if need be after a forced recovery.
"""

from regression.scenario import IS_CONTROL, ErrorReply, run_main
from regression.log.log_faults import DATA_NODES, MachineImage, SpareNodeCluster


def main():
    with SpareNodeCluster() as cluster:
        images = [MachineImage(cluster, name) for name in ("log-b1", "log-c1")]
        cluster.replace_stopped_log_node()
        keys = cluster.write_keys("new", 100)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "--reboot", *DATA_NODES, "log-b1", "log-c1")
        for image in [] if IS_CONTROL else images:
            image.restore_disk()
        cluster.run_local("delay", "log-a2", "--delay-ms", 30)
        cluster.run_local("start", "log-a1", "log-b1", "log-c1")
        cluster.run_local("start", "data-b1", "data-c1")
        missing_count = cluster.count_missing_keys(keys, deadline_s=15)
        if isinstance(missing_count, ErrorReply):
            cluster.force_recovery()
            missing_count = cluster.count_missing_keys(keys)
        print(cluster.get_member_names(), cluster.get_problems())
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing while log-a2 runs, got {missing_count!r}",
        )


run_main(main)
