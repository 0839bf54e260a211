"""A site's copy answers reads, and no fault makes one of them stale."""

import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from threading import Event, Lock

import pytest

from harness import (
    ENDPOINT_KINDS,
    KEELKV_INSTRUMENTED,
    SITES,
    Connection,
    ReplyError,
    wait_until,
)
from harness.client_sites import find_gateway
from harness.metrics import get_metrics_address, read_metrics

pytestmark = pytest.mark.prefers_memory

SETTINGS = {"log.local_reads": "true", "server.write_timeout": "20s"}
# A short round trip leaves most of a promise to the delays of a busy machine.
SITE_DELAY_MS = 0.3
NODE_NAMES = [f"data-{site}1" for site in SITES]
KEYS = [f"counter{index}" for index in range(24)]
TIMEOUT_S = 180


def count_local_reads(cluster, node_name):
    return read_metrics(get_metrics_address(cluster, node_name))["keelkv_local_reads_total"]


def list_replica_nodes(cluster):
    primary_node = cluster.wait_for_primary()["node"]
    return [name for name in NODE_NAMES if name != primary_node]


def read_locally(cluster, connection, node_name, *command):
    """Repeats `command` until the copy on `node_name` has answered it, and returns that reply."""

    def find_local_reply():
        for _ in range(50):
            connection.execute(*command)
        count = count_local_reads(cluster, node_name)
        reply = connection.execute(*command)
        return [reply] if count_local_reads(cluster, node_name) > count else None

    return wait_until(find_local_reply, f"{command} is local", timeout_s=TIMEOUT_S, interval_s=0)[0]


class CounterClients:
    """Each read must show what any reply, in any site, had shown when the read was sent."""

    def __init__(self):
        self.stop_event = Event()
        self.stale_reads = []
        self.write_count = 0
        self._lock = Lock()
        self._shown_values = dict.fromkeys(KEYS, 0)
        self._last_key = KEYS[0]

    def run_client(self, address):
        while not self.stop_event.is_set():
            with suppress(OSError), Connection(address, timeout_s=60) as connection:
                while not self.stop_event.is_set():
                    self._send_request(connection)
            time.sleep(0.01)

    def _exchange_request(self, connection, key, is_write):
        connection.send_command("INCR" if is_write else "GET", key)
        return connection.read_reply()

    def _send_request(self, connection):
        is_write = random.random() < 0.1
        key = random.choice(KEYS) if is_write or random.random() < 0.5 else self._last_key
        min_value = self._shown_values[key] + is_write
        reply = self._exchange_request(connection, key, is_write)
        if isinstance(reply, ReplyError):
            assert reply.code in ("UNAVAILABLE", "UNCERTAIN", "MOVED", "CLUSTERDOWN"), reply
            return
        value = int(reply or 0)
        with self._lock:
            self.write_count += is_write
            if value < min_value:
                self.stale_reads.append((connection.address, key, value, min_value))
            if value > self._shown_values[key]:
                self._shown_values[key] = value
                self._last_key = key

    def wait_for_writes(self):
        target = self.write_count + 10
        wait_until(lambda: self.write_count >= target, "writes continue", timeout_s=TIMEOUT_S)


class TransactionClients(CounterClients):
    """Each counter has a copy in each of `tags`. A write increments all, and a read gets any."""

    def __init__(self, tags):
        super().__init__()
        self._tags = tags

    def _exchange_request(self, connection, key, is_write):
        copies = [f"{{{tag}}}{key}" for tag in self._tags]
        if not is_write:
            return super()._exchange_request(connection, random.choice(copies), is_write)
        commands = [("MULTI",), *(("INCR", copy) for copy in copies), ("EXEC",)]
        reply = connection.execute_pipeline(commands)[-1]
        if isinstance(reply, ReplyError):
            return reply
        assert len(set(reply)) == 1, reply
        return reply[0]


def run_counter_clients(cluster):
    addresses = [address for kind in ENDPOINT_KINDS for address in cluster.get_endpoints(kind)]
    addresses += [find_gateway(cluster, site) for site in SITES]
    return run_clients(CounterClients(), addresses)


@contextmanager
def run_clients(clients, addresses):
    with ThreadPoolExecutor(len(addresses)) as pool:
        futures = [pool.submit(clients.run_client, address) for address in addresses]
        try:
            yield clients
        finally:
            clients.stop_event.set()
        for future in futures:
            future.result()


def wait_for_local_reads(cluster):
    """Returns the primary of shard 0, and a replica of it that has just answered reads."""
    counts = {name: count_local_reads(cluster, name) for name in NODE_NAMES}

    def find_nodes():
        replica_nodes = list_replica_nodes(cluster)
        for name in replica_nodes:
            if count_local_reads(cluster, name) > counts[name]:
                return next(other for other in NODE_NAMES if other not in replica_nodes), name
        return None

    return wait_until(find_nodes, "a replica answers reads", timeout_s=TIMEOUT_S)


def cut_route(cluster, primary_node, holder_node, cleanup):
    cluster.isolate_site(cluster.get_site(holder_node), "--from", cluster.get_site(primary_node))
    cleanup.callback(cluster.heal_network)


def isolate_holder(cluster, _primary_node, holder_node, cleanup):
    cluster.isolate_site(cluster.get_site(holder_node))
    cleanup.callback(cluster.heal_network)


def pause_holder(cluster, _primary_node, holder_node, cleanup):
    cluster.pause_nodes(holder_node)
    cleanup.callback(cluster.resume_nodes, holder_node)


def pause_primary(cluster, primary_node, _holder_node, cleanup):
    pause_holder(cluster, None, primary_node, cleanup)


def kill_primary(cluster, primary_node, _holder_node, cleanup):
    cluster.kill_nodes(primary_node)
    cleanup.callback(cluster.start_nodes, primary_node)


def stop_clock_of_isolated_holder(cluster, primary_node, holder_node, cleanup):
    clock = cluster.get_clocks(holder_node).elapsed
    clock.stop()
    cleanup.callback(clock.resume)
    isolate_holder(cluster, primary_node, holder_node, cleanup)


def advance_clock_of_primary(cluster, primary_node, holder_node, cleanup):
    stop_event = Event()
    clock = cluster.get_clocks(primary_node).elapsed

    def advance_clock():
        while not stop_event.wait(0.002):
            clock.shift_by(0.01)

    cleanup.enter_context(ThreadPoolExecutor(1)).submit(advance_clock)
    cleanup.callback(stop_event.set)
    cut_route(cluster, primary_node, holder_node, cleanup)


def run_faults(cluster, clients, faults):
    for inject_fault in faults:
        primary_node, holder_node = wait_for_local_reads(cluster)
        with ExitStack() as cleanup:
            inject_fault(cluster, primary_node, holder_node, cleanup)
            clients.wait_for_writes()
        cluster.wait_until_healthy()


@pytest.mark.parametrize("round_count", [1, pytest.param(10, marks=pytest.mark.soak)])
def test_faults_cause_no_stale_read(start_cluster, round_count):
    cluster = start_cluster(settings=SETTINGS, site_delay_ms=SITE_DELAY_MS, has_clock_shim=True)
    faults = [cut_route, isolate_holder, pause_holder, pause_primary, kill_primary]
    faults += [stop_clock_of_isolated_holder, advance_clock_of_primary]
    with run_counter_clients(cluster) as clients:
        run_faults(cluster, clients, faults * round_count)
        for shard_count in (3, 2):
            wait_for_local_reads(cluster)
            cluster.run_cluster("reshard", "--shards", shard_count)
            clients.wait_for_writes()
    assert clients.stale_reads == []


@pytest.mark.parametrize("round_count", [1, pytest.param(5, marks=pytest.mark.soak)])
def test_transactions_across_shards_cause_no_stale_read(start_cluster, round_count):
    cluster = start_cluster(shard_count=2, settings=SETTINGS, site_delay_ms=SITE_DELAY_MS)
    clients = TransactionClients([cluster.find_key_in_shard(shard_id) for shard_id in range(2)])
    with run_clients(clients, 3 * cluster.get_endpoints("standalone")):
        run_faults(cluster, clients, [cut_route, pause_holder, kill_primary] * round_count)
    assert clients.stale_reads == []


def restart_with_setting(cluster, node_name, is_enabled):
    path = cluster.directory / "keelkv.toml"
    setting = f"local_reads = {str(is_enabled).lower()}"
    text, replacement_count = re.subn(r"local_reads = \w+", setting, path.read_text())
    assert replacement_count == 1
    path.write_text(text)
    cluster.terminate_node(node_name)
    cluster.start_nodes(node_name)
    cluster.wait_until_healthy()


def test_rolling_change_of_the_setting_causes_no_stale_read(start_cluster):
    settings = SETTINGS | {"log.local_reads": "false"}
    cluster = start_cluster(settings=settings, site_delay_ms=SITE_DELAY_MS)
    with run_counter_clients(cluster) as clients:
        for name in NODE_NAMES:
            restart_with_setting(cluster, name, is_enabled=True)
        wait_for_local_reads(cluster)
        for name in NODE_NAMES:
            cluster.kill_nodes(f"log-{cluster.get_site(name)}1")
            cluster.start_nodes(f"log-{cluster.get_site(name)}1")
            restart_with_setting(cluster, name, is_enabled=False)
        clients.wait_for_writes()
    assert clients.stale_reads == []
    assert [count_local_reads(cluster, name) for name in NODE_NAMES] == [0, 0, 0]


@pytest.mark.parametrize("round_count", [1, pytest.param(5, marks=pytest.mark.soak)])
def test_clients_of_routers_read_nothing_stale(start_cluster, round_count):
    cluster = start_cluster(
        settings=SETTINGS, site_delay_ms=SITE_DELAY_MS, up_arguments=["--routers", "cluster"]
    )
    with run_clients(CounterClients(), 3 * cluster.get_entry_addresses("router")) as clients:
        run_faults(cluster, clients, [cut_route, pause_holder, kill_primary] * round_count)
    assert clients.stale_reads == []


@pytest.mark.soak
def test_check_catches_a_holder_that_trusts_its_clock(start_cluster):
    cluster = start_cluster(
        settings=SETTINGS,
        site_delay_ms=SITE_DELAY_MS,
        has_clock_shim=True,
        executable=KEELKV_INSTRUMENTED,
        environment={"KEELKV_ENABLE": "bug_trust_clock_of_holder"},
    )
    with run_counter_clients(cluster) as clients:

        def has_stale_read():
            run_faults(cluster, clients, [stop_clock_of_isolated_holder])
            return clients.stale_reads

        wait_until(has_stale_read, "a read is stale", timeout_s=600)


@pytest.mark.soak
def test_history_with_other_clients_is_linearizable(start_cluster, start_load):
    cluster = start_cluster(shard_count=2, settings=SETTINGS, site_delay_ms=SITE_DELAY_MS)
    load = start_load(
        cluster,
        has_site_clients=True,
        has_endpoint_clients=True,
        has_transaction_clients=True,
        pipeline=1,
    )
    with run_counter_clients(cluster) as clients:
        run_faults(cluster, clients, [cut_route, pause_holder, pause_primary, kill_primary])
    load.finish()
    assert clients.stale_reads == []


def test_local_replies_equal_those_of_the_primary(start_cluster):
    cluster = start_cluster(settings=SETTINGS, site_delay_ms=SITE_DELAY_MS)
    node_name = list_replica_nodes(cluster)[0]
    with ExitStack() as connections:
        writer, reader = (
            connections.enter_context(Connection(cluster.get_node_endpoint(name)))
            for name in (cluster.wait_for_primary()["node"], node_name)
        )

        def read(*command):
            return read_locally(cluster, reader, node_name, *command)

        fields = [text for index in range(500) for text in (f"field{index}", "x" * 20)]
        writer.execute("HSET", "hash", *fields)
        assert sorted(read("HGETALL", "hash")) == sorted(fields)

        writer.execute("SET", "{tag}old", "value", "EX", 100_000)
        assert read("MGET", "{tag}old", "{tag}new") == ["value", None]
        writer.execute("RENAME", "{tag}old", "{tag}new")
        assert reader.execute("GET", "{tag}old") is None
        assert 90_000 < reader.execute("TTL", "{tag}new") <= 100_000

        assert read("GET", "{tag}new") == "value"
        writer.execute("FLUSHALL")
        assert reader.execute("GET", "{tag}new") is None

        writer.execute("ACL", "SETUSER", "reader", "on", ">secret", "~*", "+@read")
        reader.execute("AUTH", "reader", "secret")
        assert read("EXISTS", "hash") == 0
        writer.execute("ACL", "SETUSER", "reader", "-exists")
        with pytest.raises(ReplyError, match="NOPERM"):
            reader.execute("EXISTS", "hash")


def test_read_through_a_router_is_local(start_cluster):
    cluster = start_cluster(
        settings=SETTINGS, site_delay_ms=SITE_DELAY_MS, up_arguments=["--routers", "cluster"]
    )
    node_name = list_replica_nodes(cluster)[0]
    with cluster.connect_to_router(cluster.get_site(node_name)) as connection:
        for value in ("first", "second"):
            connection.execute("SET", "key", value)
            assert read_locally(cluster, connection, node_name, "GET", "key") == value


def test_quorum_reads_are_never_local(start_cluster):
    settings = SETTINGS | {"log.read_mode": "quorum"}
    cluster = start_cluster(settings=settings, site_delay_ms=SITE_DELAY_MS)
    with run_counter_clients(cluster) as clients:
        for _ in range(10):
            clients.wait_for_writes()
    assert [count_local_reads(cluster, name) for name in NODE_NAMES] == [0, 0, 0]
