"""An endpoint hides the failure of every other process, and each move of a slot."""

import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from threading import Event

import pytest

from harness import ENDPOINT_KINDS, KEELKV_INSTRUMENTED, SITES, Connection, wait_until
from harness.cluster_client import find_key_in_slots
from harness.info import read_info
from harness.limits import MIB, check_peak_memory
from harness.metrics import get_metrics_address, read_metrics
from harness.resp import encode_command

pytestmark = pytest.mark.prefers_memory

ENDPOINT_NODE = "data-a1"
# The timeout is long, so that a loaded machine cannot turn a slow failover into an error.
LONG_TIMEOUT = {"server.write_timeout": "20s"}
DISCONNECTIONS = "client_output_buffer_limit_disconnections"
TAGS = ["{" + find_key_in_slots(range(first, first + 512)) + "}" for first in range(0, 16384, 2800)]


def read_endpoint_counter(cluster, name):
    metrics = read_metrics(get_metrics_address(cluster, ENDPOINT_NODE))
    return metrics[f"keelkv_endpoint_{name}_total"]


def wait_until_blocked(cluster, shard_id, count):
    def count_blocked_clients():
        with cluster.connect_to_primary(shard_id) as primary:
            return int(read_info(primary, "clients")["blocked_clients"])

    wait_until(lambda: count_blocked_clients() == count, f"{count} clients are blocked")


def increment_counters(address, name, stop_event):
    """Checks every reply of pipelines without tokens, in which reads precede writes."""
    keys = [tag + name for tag in TAGS]
    commands = []
    for key in keys:
        commands += [("GET", key), ("SETNX", key, 0), ("INCR", key)]
        commands += [("MULTI",), ("INCR", key), ("EXEC",)]
    with Connection(address) as connection:
        connection.execute_pipeline([("SET", key, 0) for key in keys])
        value = 0
        while not stop_event.is_set():
            expected = [str(value), 0, value + 1, "OK", "QUEUED", [value + 2]] * len(keys)
            assert connection.execute_pipeline(commands) == expected
            value += 2
        assert connection.execute_pipeline([("GET", key) for key in keys]) == [str(value)] * 6


def check_total_order(address, name, stop_event):
    """A standalone writer increments the keys in turn, so none may be ahead of an earlier one."""
    with Connection(address) as connection:
        while not stop_event.is_set():
            replies = connection.execute_pipeline([("GET", tag + name) for tag in reversed(TAGS)])
            values = [int(reply or 0) for reply in replies]
            assert values == sorted(values)


def increment_behind_watch(address, name, stop_event):
    """Several of these share a counter and a list, so a lost update shows as a duplicate."""
    counter, history = TAGS[-1] + name, TAGS[-1] + name + "history"
    with Connection(address) as connection:
        while not stop_event.is_set():
            value = int(connection.execute_pipeline([("WATCH", counter), ("GET", counter)])[1] or 0)
            block = [("MULTI",), ("SET", counter, value + 1), ("RPUSH", history, value), ("EXEC",)]
            assert connection.execute_pipeline(block)[-1] in (None, ["OK", value + 1])


def increment_across_shards(address, name, stop_event):
    """Checks every reply of pipelined transactions without tokens, of each kind."""
    keys = [f"{tag}{name}spread" for tag in TAGS]
    script = "for _, key in ipairs({}) do redis.call('INCR', key) end return 1"
    commands = [("MULTI",), *(("INCR", key) for key in keys), ("EXEC",), ("GET", keys[3])]
    commands += [("EVAL", script.format("KEYS"), len(keys), *keys), ("MGET", *keys)]
    commands += [("RENAME", keys[1], keys[4] + "moved"), ("RENAME", keys[4] + "moved", keys[1])]
    commands += [("EVAL", script.format("ARGV"), 1, keys[1], *keys), ("GET", keys[1])]
    with Connection(address) as connection:
        value = 0
        while not stop_event.is_set():
            expected = [[value + 1] * 6, str(value + 1), 1, [str(value + 2)] * 6, "OK", "OK"]
            assert connection.execute_pipeline(commands)[7:] == [*expected, 1, str(value + 3)]
            value += 3


def pass_elements(address, name, stop_event):
    """A blocked consumer must get each element once."""
    with Connection(address) as producer, Connection(address) as consumer:
        count = 0
        while not stop_event.is_set():
            key = TAGS[count % len(TAGS)] + name
            consumer.send_command("BLPOP", key, 0)
            assert producer.execute_pipeline([("TYPE", key), ("RPUSH", key, count)]) == ["none", 1]
            assert consumer.read_reply() == [key, str(count)]
            count += 1


@contextmanager
def run_checked_clients(cluster):
    """Yields a function that waits until the clients of ENDPOINT_NODE have made progress."""
    addresses = {kind: cluster.get_node_endpoint(ENDPOINT_NODE, kind) for kind in ENDPOINT_KINDS}
    clients = [(check_total_order, addresses["standalone"], "standalone")]
    for kind, address in addresses.items():
        clients += [(increment_counters, address, kind), (pass_elements, address, kind + "queue")]
        clients += [(increment_behind_watch, address, "watched")]
        clients += [(increment_across_shards, address, kind)]
    stop_event = Event()
    with ThreadPoolExecutor(len(clients)) as pool, Connection(addresses["cluster"]) as observer:
        futures = [pool.submit(*client, stop_event) for client in clients]

        def read_counters():
            for future in futures:
                if future.done():
                    future.result()
            return [int(observer.execute("GET", TAGS[-1] + kind) or 0) for kind in ENDPOINT_KINDS]

        def wait_for_progress():
            first_values = read_counters()
            wait_until(
                lambda: all(new >= old + 4 for new, old in zip(read_counters(), first_values)),
                "both endpoints complete a pipeline",
            )

        try:
            wait_for_progress()
            yield wait_for_progress
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    assert read_endpoint_counter(cluster, "resent_requests") > 0
    assert read_endpoint_counter(cluster, "failed_requests") == 0


@pytest.fixture
def wide_cluster(start_cluster):
    """Each node of a site has a copy of one shard, so two shards have a relay on another node."""
    return start_cluster(
        shard_count=3, worker_count=1, up_arguments=["--data-nodes", 3], settings=LONG_TIMEOUT
    )


def find_copy_node(cluster, shard_id, site):
    shard = cluster.get_shard(shard_id)
    nodes = [copy["node"] for copy in (shard["primary"], *shard["replicas"])]
    return next(node for node in nodes if node.startswith(f"data-{site}"))


def wait_until_relaying(cluster, node):
    """An endpoint avoids a relay for a while after it has failed."""

    def count_relayed_requests():
        return read_metrics(get_metrics_address(cluster, node))["keelkv_gateway_requests_total"]

    first_count = count_relayed_requests()
    wait_until(lambda: count_relayed_requests() > first_count, f"{node} relays a request")


@pytest.mark.parametrize("role", ["relay", "primary", "relay and primary"])
def test_clients_get_no_error_while_a_node_fails(wide_cluster, role):
    cluster = wide_cluster
    shard_id = next(i for i in range(3) if find_copy_node(cluster, i, "a") != ENDPOINT_NODE)
    primary = find_copy_node(cluster, shard_id, "a" if role == "relay and primary" else "b")
    node = primary if role == "primary" else find_copy_node(cluster, shard_id, "a")
    faults = [
        (cluster.kill_nodes, cluster.start_nodes),
        (cluster.pause_nodes, cluster.resume_nodes),
        (cluster.terminate_node, cluster.start_nodes),
    ]
    if role == "primary":
        faults.append((lambda _: cluster.isolate_site("b"), lambda _: cluster.heal_network()))
    with run_checked_clients(cluster) as wait_for_progress:
        for inject, repair in faults:
            cluster.run_cluster("failover", "--shard", shard_id, "--to", primary)
            resent_count = read_endpoint_counter(cluster, "resent_requests")
            if role != "primary":
                wait_until_relaying(cluster, node)
            inject(node)
            wait_for_progress()
            # A node that exits may have no request in flight, but a paused one receives the next.
            if inject == cluster.pause_nodes and role != "primary":
                assert read_endpoint_counter(cluster, "resent_requests") > resent_count
            repair(node)
            cluster.wait_until_healthy()
        cluster.run_cluster("remove-node", "--name", node)
        wait_for_progress()


def test_large_pops_keep_their_elements_when_the_primary_crashes(start_cluster):
    cluster = start_cluster(settings=LONG_TIMEOUT)
    cluster.run_cluster("failover", "--shard", 0, "--to", "data-b1")
    primary_pid = cluster.get_node("data-b1")["pid"]
    # All of them together are within a shard's limit for large replies.
    elements = [f"{index:02}".ljust(1_200_000, "x") for index in range(24)]

    def pop_elements():
        prefixes = []
        with cluster.connect_to_endpoint() as connection:
            while element := connection.execute("LPOP", "queue"):
                prefixes.append(element[:2])
                if element == elements[8]:
                    os.kill(primary_pid, signal.SIGKILL)
        return prefixes

    with cluster.connect_to_endpoint() as connection:
        connection.execute_pipeline([("RPUSH", "queue", element) for element in elements])
    with ThreadPoolExecutor(4) as pool:
        futures = [pool.submit(pop_elements) for _ in range(4)]
    popped_prefixes = sorted(prefix for future in futures for prefix in future.result())
    assert popped_prefixes == [element[:2] for element in elements]


def test_clients_get_no_error_while_slots_move(start_cluster):
    cluster = start_cluster(settings=LONG_TIMEOUT)
    with run_checked_clients(cluster) as wait_for_progress:
        for shard_count in (3, 2, 1):
            cluster.run_cluster("reshard", "--shards", shard_count)
            wait_for_progress()


def test_pop_that_blocks_on_one_shard_continues_on_several(start_cluster):
    cluster = start_cluster(settings=LONG_TIMEOUT)
    queues = [tag + "queue" for tag in TAGS]
    with ExitStack() as cleanup:
        producer, *consumers = [
            cleanup.enter_context(cluster.connect_to_endpoint("standalone")) for _ in range(7)
        ]
        for consumer in consumers:
            consumer.send_command("BLPOP", *queues, 0)
        wait_until_blocked(cluster, 0, len(consumers))
        cluster.run_cluster("reshard", "--shards", 3)
        producer.execute_pipeline([("RPUSH", queue, "job") for queue in queues])
        assert sorted(consumer.read_reply() for consumer in consumers) == [
            [queue, "job"] for queue in sorted(queues)
        ]


# A needless failover of a starved machine may lose messages.
@pytest.mark.soak
def test_moves_of_other_slots_lose_no_message_of_a_script(start_cluster):
    cluster = start_cluster(shard_count=2, settings=LONG_TIMEOUT)
    script = "local n = redis.call('INCR', KEYS[1]) redis.call('PUBLISH', 'news', n) return n"

    def move_slot():
        for shard_id in (1, 0) * 3:
            cluster.run_cluster("move-slots", "--slots", 8000, "--to", shard_id)

    with (
        cluster.connect_to_endpoint() as client,
        cluster.connect_to_endpoint() as subscriber,
        ThreadPoolExecutor(1) as pool,
    ):
        subscriber.execute("SUBSCRIBE", "news")
        moves, counts, messages = pool.submit(move_slot), [], []
        while not moves.done():
            counts += client.execute_pipeline([("EVAL", script, 1, TAGS[0])] * 5)
            client.execute("PUBLISH", "news", "end")
            while (payload := subscriber.read_reply()[2]) != "end":
                messages.append(int(payload))
        moves.result()
    assert messages == counts


def test_blocked_commands_and_watches_follow_a_failover_and_a_move(start_cluster):
    cluster = start_cluster(worker_count=1, settings=LONG_TIMEOUT)
    key = TAGS[-1]
    cluster.run_cluster("failover", "--shard", 0, "--to", "data-b1")
    client, consumer, reader, leaving, watcher = (cluster.connect_to_endpoint() for _ in range(5))
    client.execute("XADD", key + "stream", "1-1", "field", "old")
    consumer.send_command("BLPOP", key + "queue", 1000)
    reader.send_command("XREAD", "BLOCK", 0, "STREAMS", key + "stream", "$")
    leaving.send_command("BLPOP", key + "jobs", 0)
    watcher.execute("WATCH", key)
    wait_until(lambda: client.execute("CLIENT", "LIST").count("flags=b") == 3, "three block")
    cluster.pause_nodes("b", "c")
    leaving.socket.shutdown(socket.SHUT_WR)
    client.execute_pipeline([("ECHO", "the worker has seen the end of that input")])
    client.send_command("XADD", key + "stream", "1-2", "field", "new")
    client.send_command("RPUSH", key + "jobs", "job")
    cluster.kill_nodes("data-b1")
    cluster.resume_nodes("log-b1", "c")
    assert [client.read_reply(), client.read_reply()] == ["1-2", 1]
    assert reader.read_reply() == [[key + "stream", [["1-2", ["field", "new"]]]]]
    assert leaving.socket.recv(1000) == b""
    assert client.execute("LRANGE", key + "jobs", 0, -1) == ["job"]
    block = [("MULTI",), ("SET", key, 1), ("EXEC",)]
    assert watcher.execute_pipeline(block)[-1] is None

    cluster.start_nodes("data-b1")
    cluster.wait_until_healthy()
    watcher.execute("WATCH", key)
    cluster.run_cluster("reshard", "--shards", 2)
    wait_until_blocked(cluster, 1, 1)
    client.execute("RPUSH", key + "queue", "element")
    assert consumer.read_reply() == [key + "queue", "element"]
    assert watcher.execute_pipeline(block)[-1] is None


def test_stalled_shard_delays_only_its_own_requests(
    wide_cluster,
):
    cluster = wide_cluster
    shard_id = next(i for i in range(3) if find_copy_node(cluster, i, "a") != ENDPOINT_NODE)
    key, other_key = (cluster.find_key_in_shard(index % 3) for index in (shard_id, shard_id + 1))
    nodes = [find_copy_node(cluster, shard_id, site) for site in SITES]
    address = cluster.get_node_endpoint(ENDPOINT_NODE)
    with Connection(address) as client, Connection(address) as other_client:
        client.execute("SET", key, 0)
        cluster.pause_nodes(*nodes)
        client.send_command("INCR", key)
        assert [other_client.execute("INCR", other_key) for _ in range(10)][-1] == 10
        assert not client.has_input()
        cluster.resume_nodes(*nodes)
        assert client.read_reply() == 1


def test_endpoint_without_a_primary_tells_sent_writes_from_unsent_ones(cluster):
    cluster.run_cluster("failover", "--shard", 0, "--to", "data-b1")
    with cluster.connect_to_endpoint() as client, cluster.connect_to_primary() as primary:
        client.execute("SET", "key", 1)
        primary.execute("CLIENT", "PAUSE", 60_000, "WRITE")
        client.socket.sendall(encode_command("INCR", "key") + encode_command("GET", "key"))
        wait_until(lambda: read_endpoint_counter(cluster, "requests") == 3, "both are sent")
        cluster.kill_nodes("b", "c")
        assert [client.read_reply().code for _ in range(2)] == ["UNCERTAIN", "UNAVAILABLE"]
        replies = client.execute_pipeline([("INCR", "other")] * 100)
        assert {reply.code for reply in replies} == {"UNAVAILABLE"}
        cluster.start_nodes("b", "c")
        wait_until(lambda: client.execute_pipeline([("GET", "other")]) == [None], "reads succeed")


@pytest.mark.soak
def test_clients_that_do_not_read_stay_within_the_memory_limit(start_cluster):
    settings = {"data_nodes.max_memory": "512MiB", **LONG_TIMEOUT}
    cluster = start_cluster(shard_count=12, settings=settings)
    value, keys = "x" * 1_000_000, [f"key{index}" for index in range(60)]
    with cluster.connect_to_endpoint() as client, ExitStack() as cleanup:
        client.execute_pipeline([("SET", key, value) for key in keys])
        requests = b"".join(encode_command("GET", key) for key in keys) * 50
        for _ in range(60):
            cleanup.enter_context(Connection(client.address)).socket.sendall(requests)
        wait_until(
            lambda: int(read_info(client, "stats")[DISCONNECTIONS]) >= 20,
            "clients are disconnected",
        )
        assert client.execute_pipeline([("STRLEN", key) for key in keys]) == [len(value)] * 60
    check_peak_memory(cluster, 512 * MIB)


@pytest.mark.soak
def test_large_replies_of_writes_stay_within_the_memory_limit(start_cluster):
    settings = {"data_nodes.max_memory": "512MiB", **LONG_TIMEOUT}
    cluster = start_cluster(shard_count=3, settings=settings)
    with cluster.connect_to_endpoint(site="c") as client, ExitStack() as cleanup:
        client.execute_pipeline([("SET", key, "x" * 1_000_000) for key in "abc"])
        requests = b"".join(encode_command("GETEX", key) for key in "abc") * 1000
        address = cluster.get_endpoints("cluster", "a")[0]
        stalled_clients = [cleanup.enter_context(Connection(address)) for _ in range(800)]
        for stalled_client in stalled_clients:
            stalled_client.socket.sendall(requests)

        def has_disconnected_clients():
            assert (
                client.execute_pipeline([("SET", f"{{{key}}}", 1) for key in "abc"]) == ["OK"] * 3
            )
            return int(read_info(client, "stats")[DISCONNECTIONS]) >= 100

        wait_until(has_disconnected_clients, "clients are disconnected")
    check_peak_memory(cluster, 512 * MIB)


def test_request_that_exceeds_the_memory_gets_an_error(start_cluster):
    cluster = start_cluster(settings={"data_nodes.max_memory": "128MiB"})
    site_address = cluster.get_status()["sites"][1]["client_addresses"][0]
    for address in (cluster.get_endpoints("cluster", "a")[0], site_address):
        with Connection(address) as connection:
            with suppress(ConnectionError):
                connection.socket.sendall(encode_command("SET", "key", "x" * 150 * MIB))
            assert connection.socket.recv(4) == b"-OOM"


@pytest.mark.parametrize("site", ["b", "c"])
def test_request_that_crashes_each_primary_leaves_one_copy(start_cluster, site):
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED,
        environment={"KEELKV_CRASH_AT": "server_token_replayed"},
        settings=LONG_TIMEOUT,
    )
    request = ("IDEMPOTENT", "{key}token", "INCR", "key")
    with cluster.connect_to_endpoint(site=site) as connection:
        assert connection.execute(*request) == 1
        # The connection closes if the endpoint's node is itself one of the primaries.
        with suppress(ConnectionError):
            assert connection.execute_pipeline([request])[0].code == "UNCERTAIN"
    assert any(cluster.get_node(f"data-{name}1")["pid"] for name in SITES)
    with cluster.create_client() as client:
        assert client.execute("GET", "key") == "1"
