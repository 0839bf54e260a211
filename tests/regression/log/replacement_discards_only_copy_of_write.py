"""The controller does not discard the only copy of a write while its shard waits for a recovery.

1. A shard's log nodes are not those of the system shard. Write a key while its member and copy in
   site c are down. Wipe its members in sites a and b, and restart its copy in site b.
2. Pause the remaining holder for longer than `replace_node_after` (the trigger), and resume it.
   While it is paused, the preview of the recovery must name it.
3. Force the recovery.
4. Expected: the key has its last value.
"""

import time

from regression.log.log_faults import LogCluster
from regression.scenario import IS_CONTROL, run_main

KEY = "a"  # It belongs to the second shard.


def main():
    options = ("--log-nodes", 2, "--data-nodes", 2, "--set", "controller.replace_node_after=8s")
    with LogCluster(2, *options) as cluster:
        cluster.seeds = [node["address"] for node in cluster.get_nodes(role="data")]
        shard = cluster.get_shard(1)
        members = cluster.get_member_names(1)
        copies = sorted(copy["node"] for copy in [shard["primary"], *shard["replicas"]])
        cluster.write_key(KEY, "old")
        cluster.wait_until_replicated()
        cluster.run_local("kill", members[2], copies[2])
        time.sleep(1.5)
        cluster.write_key(KEY, "new")
        time.sleep(1)
        cluster.run_local("wipe", members[0], members[1])
        cluster.run_local("kill", copies[1])
        cluster.run_local("start", *members, *copies[1:])
        time.sleep(4)
        if not IS_CONTROL:
            holder_address = cluster.get_node(copies[0])["address"]
            cluster.seeds.remove(holder_address)
            cluster.run_local("pause", copies[0])
            time.sleep(14)
            preview = cluster.run_cluster("force-recover", check=False).stdout
            if f"Data node {copies[0]} is unreachable" not in preview:
                return False, f"expected {copies[0]} in the preview, got {preview!r}"
            cluster.run_local("resume", copies[0])
            time.sleep(4)
        cluster.force_recovery()
        value = cluster.call("GET", KEY)
        return value == "new", f"expected 'new', got {value!r}; problems: {cluster.get_problems()}"


run_main(main)
