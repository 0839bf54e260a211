"""Tests seeded combinations of clock, site, disk and process faults, while every
feature is in use.
"""

import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from datetime import datetime

import pytest

from harness import SITES, Connection, find_key_in_slots, run_bench, wait_until
from harness.backup import read_restorable_range, restore_archive, run_backup, wait_until_archived
from harness.machine_image import MachineImage
from history.rollover import RolloverLoad, list_reads
from history.sequential_clients import (
    ChurnClient,
    LifetimeClient,
    SlowScriptClient,
    UserClient,
    list_copy_addresses,
    read_time_ms,
)

CLIENT_TYPES = (LifetimeClient, SlowScriptClient, ChurnClient, UserClient)
SHARD_COUNTS = (3, 1, 4, 2)
# Shard 0 of two owns this slot, and most reshardings move it.
ROLLOVER_TAG = "{" + find_key_in_slots(range(8100, 8192)) + "}"
SETTINGS = {
    "snapshots.min_log_size": "8MiB",
    "snapshots.log_ratio": 0.5,
    "controller.spread_primaries_after": "1s",
}
OPTIONS_BY_SEEDS = {
    range(100, 108): {},
    range(108, 112): {
        "settings": SETTINGS | {"controller.replace_node_after": "2s"},
        "up_arguments": ("--data-nodes", 2, "--log-nodes", 2),
    },
    range(112, 116): {},
}
GAME_OPTIONS = {"players": 2000, "seed": 1, "threads": 1}
HOUR_S = 3600
# This is far above a failover, and far below a wrong clock's offset of an hour.
MAX_REFUSED_PERIOD_MS = 60_000


def report_event(*words):
    print(f"{time.time():.3f}", *words)


class MovingRolloverLoad(RolloverLoad):
    """Follows its slot to any shard."""

    def _connect(self, name):
        addresses = list_copy_addresses(self._cluster, self._tag)
        connection = Connection(addresses[-1 if name == "replica" else 0])
        if name == "replica":
            connection.execute("READONLY")
        return connection


class MixedFaultInjector:
    """Each round gives one machine a faulty clock, and runs one scenario meanwhile."""

    def __init__(self, cluster, seed, image_directory):
        # Times in the middle of the clock faults.
        self.fault_times_ms = []
        self._cluster = cluster
        self._random = random.Random(seed)
        self._image_directory = image_directory
        self._node_names = [f"{role}-{site}1" for site in SITES for role in ("data", "log")]
        self._scenarios = []

    def run_round(self):
        if not self._scenarios:
            self._scenarios = [
                self._reboot_while_site_is_unreachable,
                self._fail_sites_in_turn,
                self._pause_and_crash_nodes,
                self._suspend_machine,
            ]
            self._random.shuffle(self._scenarios)
        scenario = self._scenarios.pop()
        node = self._random.choices(self._node_names, weights=[2, 1] * len(SITES))[0]
        with self._falsify_clocks(node):
            start_ms = read_time_ms()
            self._sleep_randomly()
            scenario(node)
            self._sleep_randomly()
            self.fault_times_ms.append(round(self._random.uniform(start_ms, read_time_ms())))
        self._cluster.wait_until_healthy()

    def _sleep_randomly(self):
        time.sleep(self._random.choice([0, 0.05, 0.3, 0.6, 1.2]) * self._random.uniform(0.5, 1.5))

    @contextmanager
    def _falsify_clocks(self, node):
        clocks = self._cluster.get_clocks(node)
        wall_offset_s = self._random.choice([None, 3, -3, HOUR_S, -HOUR_S])
        elapsed_offset_s = self._random.choice([0, 0, 0.2, 20, HOUR_S])
        report_event(node, "wall", wall_offset_s or "stops", "elapsed", elapsed_offset_s)
        if wall_offset_s:
            clocks.wall.shift_by(wall_offset_s)
        else:
            clocks.wall.stop()
        clocks.elapsed.shift_by(elapsed_offset_s)
        yield
        report_event(node, "has the right time")
        clocks.wall.reset()

    def _fail_site(self, site):
        """Returns the function that repairs it."""
        cluster = self._cluster
        fail, repair = self._random.choice(
            [
                (cluster.kill_nodes, cluster.start_nodes),
                (cluster.pause_nodes, cluster.resume_nodes),
                (cluster.isolate_site, lambda _: cluster.heal_network()),
            ]
        )
        report_event(fail.__name__, site)
        fail(site)
        return lambda: repair(site)

    def _reboot_while_site_is_unreachable(self, _):
        cluster = self._cluster
        unreachable_site, site = self._random.sample(SITES, 2)
        node, disk = f"log-{site}1", self._random.choice(["intact", "old", "empty"])
        image = MachineImage(cluster, node, self._image_directory) if disk == "old" else None
        repair_site = self._fail_site(unreachable_site)
        self._sleep_randomly()
        time.sleep(self._random.choice([0, 2]))
        report_event("reboot", node, "with its disk", disk)
        cluster.reboot_nodes(node)
        if image:
            image.restore_disk()
        if disk == "empty":
            cluster.wipe_nodes(node)
        cluster.start_nodes(node)
        time.sleep(self._random.uniform(0, 3))
        repair_site()

    def _fail_sites_in_turn(self, _):
        for site in self._random.sample(SITES, len(SITES)):
            repair_site = self._fail_site(site)
            time.sleep(self._random.uniform(0.2, 2.5))
            repair_site()

    def _pause_and_crash_nodes(self, _):
        cluster = self._cluster
        paused_node, *stopped_nodes = self._random.sample(self._node_names, 3)
        report_event("pause", paused_node)
        cluster.pause_nodes(paused_node)
        for node in stopped_nodes:
            self._sleep_randomly()
            stop = self._random.choice(
                [cluster.kill_nodes, cluster.reboot_nodes, cluster.terminate_node]
            )
            report_event(stop.__name__, node)
            stop(node)
        self._sleep_randomly()
        cluster.resume_nodes(paused_node)
        cluster.start_nodes(*stopped_nodes)

    def _suspend_machine(self, node):
        cluster, clock = self._cluster, self._cluster.get_clocks(node).elapsed
        site, is_paused = cluster.get_site(node), self._random.random() < 0.7
        report_event("stop the elapsed time of", node, "paused" if is_paused else "running")
        clock.stop()
        if is_paused:
            cluster.pause_nodes(node)
        cluster.isolate_site(site)
        time.sleep(self._random.uniform(0.2, 2))
        if is_paused:
            clock.resume()
            cluster.resume_nodes(node)
        self._sleep_randomly()
        clock.resume()
        cluster.heal_network()


def run_rounds(cluster, load, injector, clients, round_count):
    addresses = ",".join(cluster.seed_addresses)
    with ThreadPoolExecutor() as executor:
        for round_index in range(round_count):
            arguments = ("reshard", "--shards", SHARD_COUNTS[round_index % len(SHARD_COUNTS)])
            report_event(*arguments)
            # A fault can refuse or interrupt either command.
            commands = [
                executor.submit(cluster.run_cluster, *command, address=addresses, check=False)
                for command in (arguments, ("snapshot", "--timeout", 5))
            ]
            injector.run_round()
            for command in commands:
                command.result()
            cluster.run_cluster(*arguments, address=addresses)
            load.wait_for_progress()
            for client in clients:
                client.raise_error()


def read_rollover_state(cluster):
    with cluster.create_client() as client:
        return [client.execute(*command) for command in list_reads(ROLLOVER_TAG)]


def check_restore_to_time(archive, target, reader, lifetime_client, time_ms):
    """A restore refuses a time that the timestamps cannot order, as within a failover. It must then
    change no key, and both alternatives that it names must give the exact state. For
    --allow-later-writes, that is more than the guarantees promise.
    """

    def restore_keys(restore_time_ms, *options, check=True):
        reader.execute("SET", "sentinel", 1)
        arguments = (restore_time_ms / 1000, "--replace", *options)
        result = restore_archive(archive, target, *arguments, check=check)
        assert reader.execute("EXISTS", "sentinel") == (result.returncode != 0), result.stderr
        if result.returncode == 0:
            lifetime_client.check_restored_time(reader, restore_time_ms)
        return result.stderr if result.returncode != 0 else None

    error = restore_keys(time_ms, check=False)
    if error and "users or settings may have changed" in error:
        error = restore_keys(time_ms, "--keep-users", check=False)
    if error:
        report_event(error)
        suggestion = re.search(r"exclude them with --time (\S+Z),", error)
        assert suggestion, error
        earlier_time_ms = round(datetime.fromisoformat(suggestion[1]).timestamp() * 1000)
        assert 0 < time_ms - earlier_time_ms <= MAX_REFUSED_PERIOD_MS, error
        restore_keys(earlier_time_ms, "--keep-users")
        restore_keys(time_ms, "--allow-later-writes")


@pytest.fixture
def run_mixed_faults(start_cluster, start_load, tmp_path, record_property):
    def run(seed, round_count, **options):
        options = {"settings": SETTINGS} | options
        cluster = start_cluster(shard_count=2, has_clock_shim=True, **options)
        archive = ["--archive", tmp_path / "archive"]
        game_options = GAME_OPTIONS | {"state": tmp_path / "game-state"}
        clients = [client_type(cluster, seed) for client_type in CLIENT_TYPES]
        rollovers = MovingRolloverLoad(cluster, ROLLOVER_TAG)
        with run_backup(cluster, archive, "--snapshot-interval", "10s"), ExitStack() as cleanup:
            wait_until_archived(archive)
            cleanup.callback(rollovers.stop)
            rollovers.start()
            load = start_load(cluster, **game_options)
            for client in clients:
                client.start()
                cleanup.callback(client.abort)
            injector = MixedFaultInjector(cluster, seed, tmp_path / "image")
            run_rounds(cluster, load, injector, clients, round_count)
            for finished_load in (*clients, rollovers, load):
                finished_load.finish()
            wait_until_archived(archive)
        assert "rebuilding this copy" not in cluster.read_process_logs(100_000)
        reply_count = sum(client.reply_count for client in clients)
        record_property("checked_operations", reply_count + len(rollovers.observations))

        target = start_cluster()
        restore_archive(archive, target)
        for checked_cluster in (cluster, target):
            with checked_cluster.create_client() as reader:
                for client in clients:
                    client.check_data(reader)
        assert read_rollover_state(target) == read_rollover_state(cluster)
        run_bench(target.seed_addresses, duration=0, **game_options)

        assert "gap-start" not in read_restorable_range(archive)
        for time_ms in injector.fault_times_ms:
            with target.create_client() as reader:
                check_restore_to_time(archive, target, reader, clients[0], time_ms)

    return run


def test_mixed_faults(run_mixed_faults):
    run_mixed_faults(seed=0, round_count=4)


@pytest.mark.soak
@pytest.mark.parametrize("seed", [seed for seeds in OPTIONS_BY_SEEDS for seed in seeds])
def test_many_mixed_faults(run_mixed_faults, seed):
    (options,) = (options for seeds, options in OPTIONS_BY_SEEDS.items() if seed in seeds)
    run_mixed_faults(seed, round_count=8, **options)


@pytest.mark.parametrize(
    "client_type, corruption",
    [
        (SlowScriptClient, ("INCR", "{script0}first")),
        (ChurnClient, ("SETRANGE", "{churn0}10", 30, "?")),
        (ChurnClient, ("SET", "{churn0}11", "deleted")),
        (LifetimeClient, ("DEL", "session0")),
        (LifetimeClient, ("EXPIRE", "session0", 1500)),
        (LifetimeClient, ("EXPIRE", "session0", 1803)),
    ],
)
def test_check_rejects_changed_data(cluster, client_type, corruption):
    client = client_type(cluster, seed=0)
    client.run_step()
    with cluster.create_client() as reader:
        client.check_data(reader)
        reader.execute(*corruption)
        with pytest.raises(AssertionError):
            client.check_data(reader)


def test_checks_reject_lost_token_wrong_time_and_remaining_user(cluster):
    client = LifetimeClient(cluster, seed=0)
    client.run_step()
    with cluster.create_client() as reader:
        with pytest.raises(AssertionError, match="is wrong at"):
            client.check_restored_time(reader, client.session_times_ms[0][0] - 10)
        reader.execute("FLUSHTOKENS", key="any")
        reader.execute("ACL", "SETUSER", "remaining", "on", ">secret")
    with pytest.raises(AssertionError, match="token 0 is lost"):
        wait_until(client.run_step, "the first token is sent again")
    with pytest.raises(AssertionError, match="remaining: OK"):
        UserClient(cluster, seed=0).check_user_is_deleted("remaining")
