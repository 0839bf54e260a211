"""A shard serves after a power loss, although a member has the log of a discarded recovery.

1. Force recoveries from site a, from site c with a wall clock 2 h ahead (the trigger), and from
   site a again. Write 100 keys.
2. Reboot every node, including log-c1.
3. Expected: the 100 keys read back. If the shard waits, the advice of `status` has to keep them.
"""

from regression.support.cluster_helpers import Clocks
from regression.log.log_faults import DATA_NODES, LogCluster
from regression.log.separate_recoveries import recover_after_wrong_clock
from regression.scenario import SetupError, run_main, wait_until

KNOWN_ISSUE = "separate recoveries stop shard"


def main():
    with Clocks() as clocks, LogCluster() as cluster:
        recover_after_wrong_clock(cluster, clocks)
        keys = cluster.write_keys("new", 100)
        cluster.run_local("kill", "--reboot", "a", "b", "c", check=False)
        cluster.run_local("start", "a", "b", "c")
        reply = cluster.call("GET", keys[0], deadline_s=5)
        if reply != "value":
            wait_until(
                lambda: "another forced recovery" in str(cluster.get_problems()), 60, "the report"
            )
            cluster.run_local("kill", "log-c1", *DATA_NODES)
            cluster.run_local("start", *DATA_NODES)
            cluster.force_recovery()
            cluster.run_local("start", "log-c1")
            wait_until(lambda: "quarantined" in str(cluster.get_problems()), 60, "the quarantine")
        if missing_count := cluster.count_missing_keys(keys):
            raise SetupError(f"expected 0 of 100 keys missing, got {missing_count!r}")
        return reply == "value", f"expected 'value' without an operator, got {reply!r}"


run_main(main)
