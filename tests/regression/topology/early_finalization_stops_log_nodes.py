"""A finalization right after the nodes have started must not make log nodes refuse their own disks.

1. Write a key to a cluster of 0.3.0, and stop it.
2. Start every node with this release, and repeat `finalize-upgrade` until it is not refused. The
   control first waits for 5 s.
3. Every log node must still run, and the key must read back.
"""

import time

from harness.paths import RELEASED_KEELKV
from regression.scenario import EXECUTABLE, IS_CONTROL, Router, run_main, wait_until
from regression.topology.deployment import Deployment

LOG_NODES = ("log-a1", "log-b1", "log-c1")
ATTEMPT_COUNT = 3


def list_stopped_nodes(cluster):
    return [name for name in LOG_NODES if not cluster.get_pid(name)]


def finalize_upgrade(cluster):
    def has_ended():
        exit_code, _ = cluster.run_command("finalize-upgrade", "--timeout", 5, check=False)
        return exit_code == 0 or list_stopped_nodes(cluster)

    wait_until(has_ended, 90, "the finalization")


def check_finalization():
    with Deployment(1, executable=RELEASED_KEELKV["0.3.0"]) as cluster:
        seeds = cluster.list_seed_addresses()
        wait_until(lambda: Router(seeds).call("SET", "gold", 100) == "OK", 60, "a write")
        cluster.run_local("kill", "a", "b", "c")
        cluster.executable = EXECUTABLE
        cluster.run_local("start", "a", "b", "c")
        if IS_CONTROL:
            time.sleep(5)
        finalize_upgrade(cluster)
        return list_stopped_nodes(cluster), Router(seeds).call("GET", "gold")


def main():
    for _ in range(ATTEMPT_COUNT):
        if (result := check_finalization()) != ([], "100"):
            break
    return result == ([], "100"), f"expected no stopped log node and '100', got {result}"


run_main(main)
