"""Pipelines and client-side caches stay exact through every address, under combined faults."""

import time
from contextlib import ExitStack

import pytest
from test_mixed_faults import MixedFaultInjector, run_rounds
from test_random_faults import SETTINGS, run_random_faults

from harness import KEELKV, Connection, ReplyError, wait_until
from harness.client_sites import find_gateway
from harness.thresholds import make_threshold_options
from history.overload_client import OverloadClient
from history.registers import REGISTER_TYPES, decode_large_string, make_large_string
from history.session_clients import CacheClient, PipelineClient

LARGE_MEMBER_COUNT = 20_000
# With this timeout, a loaded machine cannot turn a slow recovery into an error.
LONG_TIMEOUT_SETTINGS = {"server.write_timeout": "20s", "controller.spread_primaries": "false"}


class SessionLoad:
    def __init__(self, cluster, clients):
        self.clients = clients
        self._cluster = cluster

    def wait_for_progress(self):
        """A fault invalidates every cache, so each client must finish a whole step without one."""
        step_counts = {client: client.step_count for client in self.clients}

        def has_progressed():
            for client in self.clients:
                client.raise_error()
            return all(client.step_count > count + 1 for client, count in step_counts.items())

        wait_until(has_progressed, "every client finishes a step")

    def finish(self):
        self._cluster.wait_until_healthy()
        with self._cluster.create_client() as reader:
            for client in self.clients:
                client.finish()
                client.check_data(reader)
        assert "rebuilding this copy" not in self._cluster.read_process_logs(100_000)

    def record_totals(self, record_property):
        record_property("checked_operations", sum(client.reply_count for client in self.clients))
        record_property("injected_faults", self._cluster.fault_count)


def create_clients(cluster):
    clients = [CacheClient(cluster, seed=0), *(PipelineClient(cluster, seed) for seed in range(5))]
    # With random thresholds, the small values already take the paths of large commands.
    if cluster.executable == KEELKV:
        clients.append(PipelineClient(cluster, seed=5, member_count=LARGE_MEMBER_COUNT))
    return clients


@pytest.fixture
def start_sessions(start_cluster, record_property):
    with ExitStack() as cleanup:

        def start(cluster, clients=None):
            load = SessionLoad(cluster, clients or create_clients(cluster))
            cleanup.callback(load.record_totals, record_property)
            for client in load.clients:
                client.start()
                cleanup.callback(client.abort)
            load.wait_for_progress()
            return load

        yield start


def make_options(seed):
    """Odd seeds select random thresholds."""
    options = make_threshold_options(seed, "store_compress_everything") if seed % 2 else {}
    return options | {"shard_count": 3, "settings": SETTINGS | {"server.compress_after": "0s"}}


@pytest.mark.parametrize(
    "seed, round_count",
    [(0, 3), *(pytest.param(seed, 8, marks=pytest.mark.soak) for seed in range(1, 9))],
)
def test_random_faults(start_cluster, start_sessions, seed, round_count):
    cluster = start_cluster(**make_options(seed))
    is_resharding = seed % 4 >= 2
    run_random_faults(cluster, start_sessions(cluster), seed, round_count, is_resharding)


@pytest.mark.soak
@pytest.mark.parametrize("seed", range(20, 24))
def test_mixed_faults(start_cluster, start_sessions, tmp_path, seed):
    cluster = start_cluster(has_clock_shim=True, **make_options(seed))
    load = start_sessions(cluster)
    injector = MixedFaultInjector(cluster, seed, tmp_path / "image")
    run_rounds(cluster, load, injector, load.clients, round_count=4)
    load.finish()


@pytest.mark.soak
@pytest.mark.parametrize("seed", range(40, 48))
def test_faults_with_overload_and_large_values(
    start_cluster, start_sessions, start_load, tmp_path, seed
):
    options = make_options(seed)
    if seed % 2:
        # With random thresholds, every script would leave the worker, and so not overload it.
        options |= make_threshold_options(0, "store_compress_everything", "journal_force_async_io")
    cluster = start_cluster(has_clock_shim=True, **options)
    overload_client = OverloadClient(cluster, seed)
    sessions = start_sessions(cluster, [overload_client, CacheClient(cluster, seed)])
    load = start_load(cluster, has_site_clients=True, type_names=list(REGISTER_TYPES))
    if seed % 4 >= 2:
        injector = MixedFaultInjector(cluster, seed, tmp_path / "image")
        run_rounds(cluster, load, injector, sessions.clients, round_count=4)
        load.finish()
    else:
        run_random_faults(cluster, load, seed, round_count=10, is_resharding=False)
    sessions.finish()
    assert overload_client.shed_request_count > 0


@pytest.mark.parametrize(
    "direction",
    ["both", *(pytest.param(name, marks=pytest.mark.soak) for name in ("inbound", "outbound"))],
)
def test_route_to_the_primarys_site_fails(start_cluster, start_sessions, direction):
    # The long lease keeps the primary in site b on a loaded machine.
    cluster = start_cluster(settings=LONG_TIMEOUT_SETTINGS | {"log.lease_duration": "1s"})
    cluster.run_cluster("failover", "--shard", 0, "--to", "data-b1")
    clients = [PipelineClient(cluster, seed, views=["a"]) for seed in range(3)]
    load = start_sessions(cluster, clients)
    cluster.isolate_site("b", "--from", "a", "--direction", direction)
    load.wait_for_progress()
    value = "".join(f"{index:08}" for index in range(1 << 20))
    with Connection(find_gateway(cluster, "a")) as connection:
        assert connection.execute_pipeline([("SET", "key", value), ("GET", "key")]) == ["OK", value]

    # By now, site a sees the primary's lease on only one member, and must open another stream.
    time.sleep(1)
    cluster.kill_nodes("data-c1")
    cluster.start_nodes("data-c1")
    load.wait_for_progress()
    cluster.heal_network()
    load.finish()
    assert not any(+client.error_counts for client in clients)


def test_primary_moves_behind_a_failed_route(start_cluster, start_sessions):
    cluster = start_cluster(settings=LONG_TIMEOUT_SETTINGS)
    cluster.run_cluster("failover", "--shard", 0, "--to", "data-c1")
    clients = [PipelineClient(cluster, seed, views=["b"]) for seed in range(3)]
    load = start_sessions(cluster, clients)
    cluster.isolate_site("a", "--from", "b")
    time.sleep(2)  # Site b then sees the primary's lease on only two members.
    cluster.run_cluster("failover", "--shard", 0, "--to", "data-a1")
    load.wait_for_progress()
    cluster.heal_network()
    load.finish()
    assert not any(+client.error_counts for client in clients)


def test_clock_of_the_primary_stops(start_cluster, start_sessions):
    cluster = start_cluster(settings=LONG_TIMEOUT_SETTINGS, has_clock_shim=True)
    clients = [PipelineClient(cluster, seed, views=["a"]) for seed in range(6)]
    load = start_sessions(cluster, clients)
    clock = cluster.get_clocks("data-b1").elapsed
    for _ in range(2):
        cluster.run_cluster("failover", "--shard", 0, "--to", "data-b1")
        load.wait_for_progress()
        clock.stop()
        cluster.wait_for_primary(other_than="data-b1")
        clock.resume()
        cluster.wait_until_healthy()
    load.finish()
    assert not any(+client.error_counts for client in clients)


@pytest.mark.parametrize("command, key_name", [("INCR", "count"), ("DEL", "board")])
def test_pipeline_check_rejects_a_foreign_write(shared_cluster, command, key_name):
    client = PipelineClient(shared_cluster, seed=len(command))

    def corrupt_and_run_step():
        for tag in client.states:
            writer.execute(command, tag + key_name)
        client.run_step()

    with shared_cluster.create_client() as writer, pytest.raises(AssertionError, match="is wrong"):
        wait_until(corrupt_and_run_step, "the client reads the changed key")


@pytest.mark.parametrize(
    "seed, corruption, message",
    [(0, ("HINCRBY", 0, 1), "twice"), (1, ("HDEL", 0), "is lost"), (2, ("HSET", 1, 1), "refused")],
)
def test_overload_check_rejects_changed_data(shared_cluster, seed, corruption, message):
    client, key = OverloadClient(shared_cluster, seed), f"overload{seed}:0"
    client.CONNECTION_COUNT = client.PIPELINE_LENGTH = 1
    client.run_step()
    client.record_reply(key, 0, 1)
    client.record_reply(key, 1, ReplyError("CLUSTERDOWN"))
    with shared_cluster.create_client() as writer:
        writer.execute("HSET", key, 0, 1)
        client.check_data(writer)
        writer.execute(corruption[0], key, *corruption[1:])
        with pytest.raises(AssertionError, match=message):
            client.check_data(writer)


def test_large_string_check_rejects_a_changed_byte():
    assert decode_large_string(make_large_string(5)) == 5
    with pytest.raises(ValueError, match="padding of value 5"):
        decode_large_string(make_large_string(5)[:-1] + "?")


def test_cache_check_rejects_a_missing_invalidation(shared_cluster, monkeypatch):
    monkeypatch.setattr(CacheClient, "TRACKING_MODES", [[("CLIENT", "TRACKING", "OFF")]])
    monkeypatch.setattr(CacheClient, "INVALIDATION_TIMEOUT_S", 0.1)
    with pytest.raises(AssertionError, match="the value is"):
        wait_until(CacheClient(shared_cluster, seed=0).run_step, "a cached value is stale")
