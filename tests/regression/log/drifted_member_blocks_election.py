"""A site that returns from a partition forms a quorum, although its log node's clock has drifted.

1. Isolate site c for 15 s. The elapsed-time clock of log-c1 runs 9% slow meanwhile (the trigger).
2. Pause site a, and end the isolation. No process restarts, and no machine is suspended.
3. Expected: a write succeeds within 8 s.
"""

import time
from pathlib import Path

from regression.support.cluster_helpers import Clocks
from regression.log.log_faults import LogCluster, prefer_memory_file_system
from regression.scenario import IS_CONTROL, SetupError, poll_until, run_main

DRIFT_NS_PER_STEP = 0 if IS_CONTROL else -9_000_000


def check_drifted_member():
    """Returns the result, or None if a stall has cut data-c1 off from log-c1."""
    with Clocks() as clocks, LogCluster() as cluster:
        time.sleep(3)  # The primary sends its time once a second.
        cluster.run_local("isolate", "c")
        clock = clocks.get_clocks("log-c1").elapsed
        for _ in range(150):
            clock.shift_by(DRIFT_NS_PER_STEP / 1e9)
            time.sleep(0.1)
        cluster.run_local("pause", "a")
        time.sleep(3)  # The connections to site a time out.
        cluster.run_local("heal")
        cluster.seeds = cluster.seeds[1:]
        if poll_until(lambda: cluster.call("SET", "key", "value", deadline_s=1) == "OK", 8):
            return True, "the shard takes writes"
        output = (Path(cluster.directory) / "output" / "data-c1.log").read_text()
        if 'log connection to node "log-c1" closed' in output:
            return None
        return False, f"expected a write to succeed with two sites, got {cluster.get_problems()}"


def main():
    prefer_memory_file_system()
    for _ in range(3):
        if result := check_drifted_member():
            return result
    raise SetupError("data-c1 has lost its connection to log-c1 in every attempt")


run_main(main)
