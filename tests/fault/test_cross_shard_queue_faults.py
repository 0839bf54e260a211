"""Workers that block on lists of several shards get each job once, whatever fails or moves."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from harness import KEELKV_INSTRUMENTED, Connection, compute_slot, wait_until
from harness.info import read_info

pytestmark = pytest.mark.prefers_memory

ENDPOINT_NODE = "data-a1"


def start_queue_cluster(start_cluster, **options):
    """Each node of a site has a copy of one shard. No slow failover becomes an error."""
    return start_cluster(
        shard_count=3,
        worker_count=1,
        up_arguments=["--data-nodes", 3],
        settings={"server.write_timeout": "60s"},
        **options,
    )


@pytest.fixture
def queue_cluster(start_cluster):
    return start_queue_cluster(start_cluster)


def list_copy_nodes(cluster, shard_id):
    shard = cluster.wait_until_replicated()["shards"][shard_id]
    return [copy["node"] for copy in (shard["primary"], *shard["replicas"])]


def select_shards(cluster):
    """Returns the shard that has a copy on ENDPOINT_NODE, and another one."""
    return sorted(range(3), key=lambda id: ENDPOINT_NODE not in list_copy_nodes(cluster, id))[:2]


def test_each_job_is_taken_once_through_failovers_and_moves(queue_cluster):
    cluster = queue_cluster
    address = cluster.get_node_endpoint(ENDPOINT_NODE, "standalone")
    inbox, *queues = [cluster.find_key_in_shard(shard_id) for shard_id in range(3)]
    stop_event = Event()
    taken_jobs = []

    def produce_jobs():
        count = 0
        with Connection(address, timeout_s=90) as connection:
            while not stop_event.wait(0.005):
                connection.execute("LPUSH", [inbox, *queues][count % 3], count)
                count += 1
        return count

    def run_worker(command, handle_reply):
        with Connection(address, timeout_s=90) as connection:
            while not is_drained.is_set():
                if reply := connection.execute(*command):
                    handle_reply(reply)

    def wait_for_progress():
        min_count = len(taken_jobs) + 30
        wait_until(lambda: len(taken_jobs) >= min_count, "the workers take jobs", timeout_s=90)

    is_drained = Event()
    with ThreadPoolExecutor(16) as pool:
        workers = [
            pool.submit(run_worker, ("BRPOP", *order, 0.2), lambda job: taken_jobs.append(job[1]))
            for order in [queues, queues[::-1]] * 4
        ]
        workers += [
            pool.submit(run_worker, ("BRPOPLPUSH", inbox, queue, 0.2), lambda _: None)
            for queue in queues
        ]
        producer = pool.submit(produce_jobs)
        try:
            for shard_id, key in enumerate([inbox, *queues]):
                node = next(name for name in list_copy_nodes(cluster, shard_id) if "-b" in name)
                cluster.run_cluster("failover", "--shard", shard_id, "--to", node)
                wait_for_progress()
                cluster.kill_nodes(node)
                wait_for_progress()
                cluster.start_nodes(node)
                cluster.wait_until_healthy()
                cluster.run_cluster(
                    "move-slots", "--slots", compute_slot(key), "--to", (shard_id + 1) % 3
                )
                wait_for_progress()
            stop_event.set()
            job_count = producer.result()
            with Connection(address) as observer:
                wait_until(
                    lambda: observer.execute("EXISTS", inbox, *queues) == 0, "no job is left"
                )
        finally:
            stop_event.set()
            is_drained.set()
        for worker in workers:
            worker.result()
    assert sorted(map(int, taken_jobs)) == list(range(job_count))


def test_worker_that_leaves_during_its_transaction_takes_nothing(queue_cluster):
    cluster = queue_cluster
    ready_shard, paused_shard = select_shards(cluster)
    ready_key, empty_key = map(cluster.find_key_in_shard, (ready_shard, paused_shard))
    paused_nodes = list_copy_nodes(cluster, paused_shard)
    address = cluster.get_node_endpoint(ENDPOINT_NODE, "standalone")
    with Connection(address) as worker, Connection(address) as producer:
        worker_id = worker.execute("CLIENT", "ID")
        worker.send_command("BLPOP", empty_key, ready_key, 0)

        def count_blocked_clients():
            with cluster.connect_to_primary(ready_shard) as primary:
                return int(read_info(primary, "clients")["blocked_clients"])

        wait_until(lambda: count_blocked_clients() == 1, f"client {worker_id} is blocked")
        cluster.pause_nodes(*paused_nodes)
        producer.execute("RPUSH", ready_key, "job")
        wait_until(lambda: count_blocked_clients() == 0, "the worker is woken")
        worker.socket.shutdown(socket.SHUT_WR)
        with pytest.raises(ConnectionError):
            worker.read_reply()
        cluster.resume_nodes(*paused_nodes)
        assert producer.execute("BLPOP", empty_key, ready_key, 30) == [ready_key, "job"]


@pytest.mark.soak
def test_leaving_worker_catches_deliberate_bug(start_cluster):
    environment = {"KEELKV_ENABLE": "bug_pop_for_leaving_client"}
    cluster = start_queue_cluster(
        start_cluster, executable=KEELKV_INSTRUMENTED, environment=environment
    )
    # The transaction continues, so the connection stays open while the shard is paused.
    with pytest.raises(TimeoutError):
        test_worker_that_leaves_during_its_transaction_takes_nothing(cluster)


def test_pop_that_an_outage_has_delayed_takes_nothing_with_nolatepops(queue_cluster):
    cluster = queue_cluster
    ready_shard, paused_shard = select_shards(cluster)
    ready_key, empty_key = map(cluster.find_key_in_shard, (ready_shard, paused_shard))
    paused_nodes = list_copy_nodes(cluster, paused_shard)
    with Connection(cluster.get_node_endpoint(ENDPOINT_NODE, "standalone")) as worker:
        worker.execute("ACL", "SETUSER", "default", "nolatepops")
        worker.execute("RPUSH", ready_key, "job")
        cluster.pause_nodes(*paused_nodes)
        worker.send_command("BLPOP", empty_key, ready_key, 0.05)

        def has_started():
            with cluster.connect_to_primary(ready_shard) as primary:
                return "cmdstat_keelkv|await" in read_info(primary, "commandstats")

        wait_until(has_started, "the pop has reached a shard")
        time.sleep(0.4)  # A pop is late from 250 ms after its timeout.
        cluster.resume_nodes(*paused_nodes)
        assert worker.read_reply().code == "UNBLOCKED"
        assert worker.execute("LLEN", ready_key) == 1


@pytest.mark.parametrize("kind", ["cluster", "router"])
def test_late_pop_of_one_key_takes_nothing_with_nolatepops(start_cluster, kind):
    """GLIDE would discard an element that arrives after the pop's timeout."""
    cluster = start_cluster(
        settings={"server.write_timeout": "60s"},
        up_arguments=["--routers", "cluster"],
        environment={"KEELKV_ROUTER_SILENCE_TIMEOUT": "1h"},
    )
    cluster.run_cluster("failover", "--shard", 0, "--to", "data-b1")
    with Connection(cluster.get_entry_addresses(kind)[0], 90) as worker:
        worker.execute("ACL", "SETUSER", "default", "nolatepops")
        worker.execute("RPUSH", "jobs", "job")
        cluster.pause_nodes("log-b1", "log-c1")
        cluster.kill_nodes("data-b1")
        worker.send_command("BLPOP", "jobs", 0.05)
        time.sleep(1)  # A pop is late from 250 ms after its timeout.
        cluster.resume_nodes("log-b1", "log-c1")
        assert worker.read_reply().code == "UNBLOCKED"
        assert worker.execute("LLEN", "jobs") == 1


def test_pop_from_the_first_list_needs_no_other_shard(queue_cluster):
    cluster = queue_cluster
    ready_shard, paused_shard = select_shards(cluster)
    ready_key, later_key = map(cluster.find_key_in_shard, (ready_shard, paused_shard))
    with Connection(cluster.get_node_endpoint(ENDPOINT_NODE, "standalone")) as worker:
        worker.execute("RPUSH", ready_key, "job")
        cluster.pause_nodes(*list_copy_nodes(cluster, paused_shard))
        assert worker.execute("BLPOP", ready_key, later_key, 0) == [ready_key, "job"]
