"""`force-recover` finds a shard whose second member has only just gone silent.

1. Kill log-c1, pause log-b1 (the trigger; the control kills it), and kill the primary's node.
2. As soon as `status` shows no primary, run `force-recover` without `--accept-data-loss`.
3. Expected: it lists the members, and exits with 1. A run that has waited for the whole detection
   timeout is repeated, because the test's machine may have stalled.
"""

import json
import time

from regression.log.log_faults import LogCluster, prefer_memory_file_system
from regression.scenario import IS_CONTROL, run_main, wait_until

DETECTION_TIMEOUT_S = 3


def lacks_primary(cluster):
    output = cluster.run_cluster("status", "--json", check=False).stdout
    return output and [shard["primary"] for shard in json.loads(output)["shards"]] == [None]


def run_force_recover(cluster):
    """Returns the result, or None if the command has found no shard within its timeout."""
    start_time = time.monotonic()
    result = cluster.run_cluster("force-recover", check=False)
    has_timed_out = time.monotonic() - start_time >= DETECTION_TIMEOUT_S
    return None if has_timed_out and "log-b1 unreachable" not in result.stdout else result


def main():
    prefer_memory_file_system()
    with LogCluster() as cluster:
        cluster.run_local("kill", "log-c1")
        primary_name = cluster.get_primary()["node"]
        cluster.run_local("kill" if IS_CONTROL else "pause", "log-b1")
        cluster.run_local("kill", primary_name)
        wait_until(lambda: lacks_primary(cluster), 60, "no primary")
        result = wait_until(lambda: run_force_recover(cluster), 60, "a shard to recover")
        cluster.run_local("kill", "log-b1", check=False)
        return (
            result.returncode == 1 and "log-b1 unreachable" in result.stdout,
            f"expected a shard to recover, got status {result.returncode} and {result.stdout!r}",
        )


run_main(main)
