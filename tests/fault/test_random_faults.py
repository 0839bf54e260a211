"""Tests seeded sequences of overlapping faults and maintenance under load."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from harness import KEELKV_INSTRUMENTED, SITES

NODES = [f"{role}-{site}1" for site in SITES for role in ("data", "log")]
SHARD_COUNTS = (5, 2, 4, 1, 3)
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


def run_random_faults(cluster, load, seed, round_count, is_resharding):
    injector = FaultInjector(cluster, seed)
    addresses = ",".join(cluster.seed_addresses)
    with ThreadPoolExecutor() as executor:
        for round_index in range(round_count):
            if is_resharding:
                shard_count = SHARD_COUNTS[round_index % len(SHARD_COUNTS)]
                arguments = ("reshard", "--shards", shard_count)
                # It is refused if a fault takes a site's log node before it starts.
                reshard = executor.submit(
                    cluster.run_cluster, *arguments, address=addresses, check=False
                )
            injector.inject_faults()
            injector.repair_faults()
            if is_resharding:
                reshard.result()
                cluster.wait_until_healthy()
                cluster.run_cluster(*arguments, address=addresses)
            load.wait_for_progress()
    load.finish()


def list_variants(first_seed, seed_count):
    """Returns (seed, settings, whether each round reshards)."""
    variants = [
        ("confirmed", {}, False),
        ("quorum", {"log.read_mode": "quorum"}, False),
        ("resharding", {}, True),
        ("concurrent_syncs", {"log.max_concurrent_syncs": 4, "log.journal_size": "4MiB"}, False),
    ]
    seeds = range(first_seed, first_seed + seed_count)
    return [
        pytest.param(seed, SETTINGS | settings, is_resharding, id=f"{seed}-{name}")
        for seed, (name, settings, is_resharding) in zip(seeds, itertools.cycle(variants))
    ]


@pytest.mark.parametrize("seed, settings, is_resharding", list_variants(0, 4))
def test_random_faults(start_cluster, start_load, seed, settings, is_resharding):
    cluster = start_cluster(shard_count=3, settings=settings)
    run_random_faults(cluster, start_load(cluster), seed, 8, is_resharding)


@pytest.mark.parametrize("seed, settings, is_resharding", list_variants(200, 3)[::2])
def test_random_faults_with_site_clients(start_cluster, start_load, seed, settings, is_resharding):
    cluster = start_cluster(shard_count=3, settings=settings)
    run_random_faults(cluster, start_load(cluster, has_site_clients=True), seed, 4, is_resharding)


def test_random_faults_with_async_journal_writes(start_cluster, start_load):
    """On a busy machine, the log nodes would choose their journal threads instead."""
    environment = {"KEELKV_ENABLE": "journal_force_async_io"}
    cluster = start_cluster(
        shard_count=3, settings=SETTINGS, executable=KEELKV_INSTRUMENTED, environment=environment
    )
    run_random_faults(cluster, start_load(cluster), 4, 4, False)


@pytest.mark.soak
@pytest.mark.parametrize("seed, settings, is_resharding", list_variants(100, 16))
def test_many_random_faults(start_cluster, start_load, seed, settings, is_resharding):
    cluster = start_cluster(shard_count=3, settings=settings)
    run_random_faults(cluster, start_load(cluster), seed, 30, is_resharding)


@pytest.mark.soak
@pytest.mark.parametrize("seed", range(100, 116, 4))
def test_many_random_faults_with_lease_reads(start_cluster, start_load, seed):
    cluster = start_cluster(shard_count=3, settings=SETTINGS | {"log.read_mode": "lease"})
    run_random_faults(cluster, start_load(cluster), seed, 30, False)
