"""A data node that has missed the creation of a new cluster stops none of its log nodes.

1. Restart the data nodes, which raises the system log's epoch.
2. Erase all log nodes, restart the data nodes of sites a and b, and run `cluster init`. Data-c1
   stays paused meanwhile, with the earlier map (the trigger). The control restarts it too.
3. Write 100 keys, and resume data-c1.
4. Expected: all log nodes still run 10 s later, and the keys read back.
"""

import time

from regression.log.log_faults import LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, run_main


def main():
    with LogCluster() as cluster:
        cluster.restart_data_nodes()
        cluster.wait_until_healthy()
        cluster.run_local("kill" if IS_CONTROL else "pause", "data-c1")
        cluster.run_local("kill", "--reboot", "a", "b", "log-c1")
        cluster.run_local("wipe", "a", "b", "log-c1")
        cluster.run_local("start", "a", "b", "log-c1")
        time.sleep(2)
        cluster.seeds = cluster.seeds[:2]
        cluster.run_cluster("init", "--shards", 1, check=False)
        keys = cluster.write_keys("new", 100)
        cluster.run_local("start" if IS_CONTROL else "resume", "data-c1")
        time.sleep(10)
        cluster.print_output(*LOG_NODES, line_count=1)
        states = ["running" if cluster.get_node(name)["pid"] else "exited" for name in LOG_NODES]
        missing_count = cluster.count_missing_keys(keys, deadline_s=5)
        return (
            states == ["running"] * 3 and missing_count == 0,
            f"expected 3 running log nodes and 0 missing keys, got {states} and {missing_count!r}",
        )


run_main(main)
