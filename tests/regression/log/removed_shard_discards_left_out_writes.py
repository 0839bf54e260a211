"""A returning log node quarantines the writes that a forced recovery left out, also of a shard that
is gone.

1. Start two shards. Stop log-c1, and write 40 keys.
2. Kill the data nodes and log-a1, wipe log-b1, start all but log-a1, and force the recovery.
3. Reshard to one shard (the trigger), and start log-a1.
4. Expected: `quarantine export` has all 40 keys.
"""

import time

from regression.scenario import IS_CONTROL, SetupError, poll_until, run_main
from regression.log.log_faults import DATA_NODES, LogCluster


def main():
    with LogCluster(2) as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1")
        keys = cluster.write_keys("left-out", 40)
        cluster.wait_until_replicated()
        cluster.run_local("kill", *DATA_NODES, "log-a1")
        cluster.run_local("wipe", "log-b1")
        cluster.run_local("start", "log-b1", "log-c1", *DATA_NODES)
        if (result := cluster.force_recovery()) is None or result.returncode:
            raise SetupError("the forced recovery failed")
        if not IS_CONTROL:
            cluster.run_cluster("reshard", "--shards", 1)
        cluster.run_local("start", "log-a1")
        time.sleep(8)
        poll_until(lambda: set(keys) <= cluster.export_quarantined_keys("log-a1"), 30)
        exported_count = len(set(keys) & cluster.export_quarantined_keys("log-a1"))
        return exported_count == 40, f"expected 40 keys in the export, got {exported_count}"


run_main(main)
