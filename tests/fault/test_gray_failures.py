"""A primary leaves a machine that is slow, and returns only after that machine has recovered."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until

pytestmark = pytest.mark.prefers_memory

# The controller would hand a shard back to a healthy preferred node after 5 s.
OBSERVATION_S = 7


def test_primary_leaves_delayed_node_until_it_recovers(start_cluster, start_load):
    cluster = start_cluster()
    load = start_load(cluster)
    slow_node = cluster.wait_for_primary()["node"]
    cluster.run_local("delay", slow_node, "--delay-ms", 40)
    cluster.wait_for_primary(other_than=slow_node)
    time.sleep(OBSERVATION_S)
    output = cluster.read_process_logs(max_line_count=10_000)
    assert "several times faster" in output
    assert f" to {slow_node}" not in output

    cluster.heal_network()
    wait_until(lambda: cluster.wait_for_primary()["node"] == slow_node, "the primary returns")
    load.finish()


@pytest.mark.parametrize("starved_node", ["data-a1", "log-a1"])
def test_primary_leaves_starved_node_or_confirmer(cluster, starved_node):
    assert cluster.wait_for_primary()["node"] == "data-a1"
    pid = cluster.get_node(starved_node)["pid"]
    with ThreadPoolExecutor() as executor:
        successor = executor.submit(cluster.wait_for_primary, other_than="data-a1")
        while not successor.done():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.07)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.03)
    assert successor.result()["node"] in ("data-b1", "data-c1")
