"""`status` does not call the only holder of an acknowledged write safe to restart.

1. Site c is down during a write. The log disks of sites a and b are then lost, and data-b1
   restarts, so only data-a1 has the write.
2. Restart data-a1 if `status` calls that safe. The control never restarts it.
3. Expected: the write survives the forced recovery.
"""

import json

from regression.log.log_faults import LogCluster
from regression.scenario import IS_CONTROL, run_main, wait_until


def main():
    with LogCluster() as cluster:
        cluster.write_key("key", "old")
        cluster.wait_until_replicated()
        cluster.run_local("kill", "c")
        cluster.write_key("key", "new")
        cluster.wait_until_replicated()
        cluster.run_local("wipe", "log-a1", "log-b1", "data-b1")
        cluster.run_local("start", "log-a1", "log-b1", "c", "data-b1")

        def has_old_replicas():
            shard = cluster.get_shard()
            return shard.get("needs_forced_recovery") and len(shard["replicas"]) > 1

        wait_until(has_old_replicas, 60, "a replica without the write")
        nodes = json.loads(cluster.run_cluster("status", "--json").stdout)["nodes"]
        is_safe = next(node for node in nodes if node["name"] == "data-a1")["is_safe_to_restart"]
        if is_safe and not IS_CONTROL:
            cluster.run_local("kill", "data-a1")
            cluster.run_local("start", "data-a1")
        cluster.force_recovery()
        value = cluster.call("GET", "key", deadline_s=40)
        return value == "new", f"is_safe_to_restart was {is_safe}; expected 'new', got {value!r}"


run_main(main)
