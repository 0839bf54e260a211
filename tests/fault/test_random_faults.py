"""Seeded sequences of overlapping faults and maintenance under load."""

import random
import time
from functools import partial

import pytest

from harness import SITES

NODES = [f"{role}-{site}1" for site in SITES for role in ("data", "log")]
# Frequent snapshots make faults hit snapshots, trims and rebuilds too.
SETTINGS = {
    "snapshots.min_log_size": "256KiB",
    "snapshots.log_ratio": 0.1,
    "controller.spread_primaries_after": "1s",
}


class FaultInjector:
    """Injects any combination of faults, except those that may lose a majority of disks."""

    def __init__(self, cluster, seed):
        self._cluster = cluster
        self._random = random.Random(seed)
        self._stopped_nodes = set()
        self._paused_nodes = set()
        self._has_damaged_log_node = False

    def inject_faults(self):
        faults = [
            self._kill_nodes,
            self._pause_nodes,
            self._isolate_site,
            self._cut_one_link,
            self._wipe_log_node,
            self._reboot_nodes,
            self._terminate_node,
        ]
        for fault in self._random.choices(faults, k=self._random.randint(1, 3)):
            fault()
            self._sleep_briefly()

    def repair_faults(self):
        repairs = [self._cluster.heal_network]
        repairs += [
            partial(self._cluster.resume_nodes, node) for node in sorted(self._paused_nodes)
        ]
        repairs += [
            partial(self._cluster.start_nodes, node) for node in sorted(self._stopped_nodes)
        ]
        self._random.shuffle(repairs)
        for repair in repairs:
            repair()
            time.sleep(self._random.uniform(0, 0.2))
        self._stopped_nodes.clear()
        self._paused_nodes.clear()
        if self._has_damaged_log_node:
            self._cluster.wait_until_healthy()
            self._has_damaged_log_node = False

    def _sleep_briefly(self):
        time.sleep(self._random.choice([0, 0.05, 0.3, 0.6, 1.2]) * self._random.uniform(0.5, 1.5))

    def _choose_running_nodes(self, max_count):
        running = [node for node in NODES if node not in self._stopped_nodes | self._paused_nodes]
        return self._random.sample(running, min(len(running), self._random.randint(1, max_count)))

    def _stop_nodes(self, stop_node, max_count):
        for node in self._choose_running_nodes(max_count):
            print(stop_node.__name__, node)
            stop_node(node)
            self._stopped_nodes.add(node)

    def _kill_nodes(self):
        self._stop_nodes(self._cluster.kill_nodes, 3)

    def _terminate_node(self):
        self._stop_nodes(self._cluster.terminate_node, 1)

    def _reboot_nodes(self):
        self._stop_nodes(self._cluster.reboot_nodes, 4)

    def _pause_nodes(self):
        for node in self._choose_running_nodes(2):
            print("pause", node)
            self._cluster.pause_nodes(node)
            self._paused_nodes.add(node)

    def _isolate_site(self):
        site = self._random.choice(SITES)
        print("isolate", site)
        self._cluster.isolate_site(site)

    def _cut_one_link(self):
        site, other_site = self._random.sample(SITES, 2)
        direction = self._random.choice(["both", "inbound", "outbound"])
        print("isolate", site, "from", other_site, direction)
        self._cluster.isolate_site(site, "--from", other_site, "--direction", direction)

    def _wipe_log_node(self):
        if not self._has_damaged_log_node:
            node = f"log-{self._random.choice(SITES)}1"
            print("wipe", node)
            self._cluster.wipe_nodes(node)
            self._paused_nodes.discard(node)
            self._stopped_nodes.add(node)
            self._has_damaged_log_node = True


def run_random_faults(start_cluster, start_load, seed, round_count):
    read_mode = "quorum" if seed % 4 == 3 else "lease"
    cluster = start_cluster(shard_count=3, settings={**SETTINGS, "log.read_mode": read_mode})
    load = start_load(cluster)
    injector = FaultInjector(cluster, seed)
    for _ in range(round_count):
        injector.inject_faults()
        injector.repair_faults()
        load.wait_for_progress()
    load.finish()


@pytest.mark.parametrize("seed", range(4))
def test_random_faults(start_cluster, start_load, seed):
    run_random_faults(start_cluster, start_load, seed, round_count=8)


@pytest.mark.soak
@pytest.mark.parametrize("seed", range(100, 116))
def test_many_random_faults(start_cluster, start_load, seed):
    run_random_faults(start_cluster, start_load, seed, round_count=30)
