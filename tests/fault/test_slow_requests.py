"""A slow request delays only its own shard, and never causes a failover."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import Connection, ReplyError, wait_until

pytestmark = pytest.mark.prefers_memory

# It runs for ARGV[1] seconds between two writes.
SPINNING_SCRIPT = """
redis.call('INCR', KEYS[1])
local deadline = os.clock() + ARGV[1]
while os.clock() < deadline do end
return redis.call('INCR', KEYS[1])
"""
FILL_SCRIPT = "for i = ARGV[1], ARGV[2] do redis.call('ZADD', KEYS[1], i, i) end"


@pytest.fixture
def single_worker_cluster(start_cluster):
    """Each worker has two primaries, and would lose both after a stall of a second."""
    return start_cluster(shard_count=6, worker_count=1, settings={"log.worker_stall_timeout": "1s"})


def get_epochs(cluster):
    return [shard["epoch"] for shard in cluster.get_status()["shards"]]


def find_shards_of_one_worker(cluster):
    cluster.wait_until_healthy()
    nodes = [cluster.wait_for_primary(shard_id)["node"] for shard_id in range(6)]
    return [index for index, node in enumerate(nodes) if node == max(nodes, key=nodes.count)][:2]


def wait_for_offloaded_requests(observer, count=1):
    expected_line = f"offloaded_requests:{count}\r\n"
    wait_until(lambda: expected_line in observer.execute("INFO", "stats"), "the request starts")


def test_many_slow_commands_cause_no_failover(single_worker_cluster):
    slow_shard, other_shard = find_shards_of_one_worker(single_worker_cluster)
    key = single_worker_cluster.find_key_in_shard(slow_shard)
    other_key = single_worker_cluster.find_key_in_shard(other_shard)
    member_count = 1_000_000
    with ExitStack() as cleanup:
        address = single_worker_cluster.wait_for_primary(slow_shard)["address"]
        clients = [cleanup.enter_context(Connection(address, 300)) for _ in range(32)]
        other = cleanup.enter_context(single_worker_cluster.connect_to_primary(other_shard))
        for name in (key, f"{{{key}}}2"):
            for first in range(0, member_count, 10_000):
                clients[0].execute("EVAL", FILL_SCRIPT, 1, name, first + 1, first + 10_000)
        epochs = get_epochs(single_worker_cluster)
        for client in clients:
            client.send_command("ZINTERCARD", 2, key, f"{{{key}}}2")
        for count in range(1, 21):
            assert other.execute("INCR", other_key) == count
        assert not all(client.has_input() for client in clients)
        assert [client.read_reply() for client in clients] == [member_count] * 32
    assert get_epochs(single_worker_cluster) == epochs


@pytest.mark.parametrize("is_in_block", [False, True])
def test_other_shards_of_the_worker_continue(single_worker_cluster, is_in_block):
    slow_shard, other_shard = find_shards_of_one_worker(single_worker_cluster)
    key = single_worker_cluster.find_key_in_shard(slow_shard)
    other_key = single_worker_cluster.find_key_in_shard(other_shard)
    epochs = get_epochs(single_worker_cluster)
    with (
        single_worker_cluster.connect_to_primary(slow_shard) as client,
        single_worker_cluster.connect_to_primary(other_shard) as other,
    ):
        client.execute("CONFIG", "SET", "script-timeout", 60_000)
        script = ("EVAL", SPINNING_SCRIPT, 1, key, 3)
        if is_in_block:
            client.execute_pipeline([("MULTI",), script])
        client.send_command(*(("EXEC",) if is_in_block else script))
        for count in range(1, 21):
            assert (
                other.execute("EVAL", "return redis.call('INCR', KEYS[1])", 1, other_key) == count
            )
        assert not client.has_input()
        assert client.read_reply() == ([2] if is_in_block else 2)
    assert get_epochs(single_worker_cluster) == epochs


def test_sorting_large_strings_ends_at_the_time_limit(single_worker_cluster):
    shard_id, _ = find_shards_of_one_worker(single_worker_cluster)
    key = single_worker_cluster.find_key_in_shard(shard_id)
    epochs = get_epochs(single_worker_cluster)
    script = """redis.call('SET', KEYS[1], 1)
                local text, references = string.rep(string.rep('x', 1e4), 2e3), {}
                for i = 1, 3000 do references[i] = text end
                table.sort(references)"""
    with single_worker_cluster.connect_to_primary(shard_id) as client:
        with pytest.raises(ReplyError, match="^ERR Script stopped and its writes undone"):
            client.execute("EVAL", script, 1, key)
        assert client.execute("GET", key) is None
    assert get_epochs(single_worker_cluster) == epochs
    assert f'"{key}" of client' in single_worker_cluster.read_process_logs(1000)


def test_block_is_undone_at_the_time_limit(cluster):
    with cluster.connect_to_primary() as client, cluster.connect_to_primary() as subscriber:
        subscriber.execute("SUBSCRIBE", "news")
        scripts = [("EVAL", SPINNING_SCRIPT, 1, "key", 0.4)] * 4
        block = [("MULTI",), ("SET", "key", 1), ("PUBLISH", "news", "undone"), *scripts, ("EXEC",)]
        error = client.execute_pipeline(block)[-1]
        assert str(error).startswith("ERR Transaction stopped and its writes undone")
        assert client.execute("GET", "key") is None
        client.execute("PUBLISH", "news", "later")
        assert subscriber.read_reply() == ["message", "news", "later"]
        client.execute("FLUSHALL")
    log = cluster.read_process_logs(1000)
    assert 'EXEC with 6 commands (SET "key", PUBLISH, EVAL' in log
    assert "executing FLUSHALL for client" in log


def test_handover_undoes_a_running_script(cluster):
    cluster.wait_until_healthy()
    with cluster.connect_to_primary() as client, cluster.connect_to_primary() as observer:
        client.execute("CONFIG", "SET", "script-timeout", 600_000)
        client.send_command("EVAL", SPINNING_SCRIPT, 1, "key", 600)
        wait_for_offloaded_requests(observer)
        cluster.run_cluster("failover", "--shard", "0")
        assert client.read_reply().code == "MOVED"
    with cluster.connect_to_primary() as client:
        assert client.execute("GET", "key") is None


def test_killing_the_client_undoes_its_script(cluster):
    with cluster.connect_to_primary() as client, cluster.connect_to_primary() as observer:
        client.execute("CONFIG", "SET", "script-timeout", 600_000)
        client_id = client.execute("CLIENT", "ID")
        client.send_command("EVAL", SPINNING_SCRIPT, 1, "key", 600)
        wait_for_offloaded_requests(observer)
        with pytest.raises(ReplyError, match="CLUSTERDOWN Shard 0 is busy with a slow request"):
            observer.execute("GET", "key")
        assert observer.execute("CLIENT", "KILL", "ID", client_id) == 1
        wait_until(lambda: observer.execute_pipeline([("GET", "key")]) == [None], "it is undone")


def test_node_stops_while_a_replica_runs_a_script(cluster):
    cluster.wait_until_healthy()
    with cluster.connect_to_replica() as client, cluster.connect_to_replica() as observer:
        client.execute("CONFIG", "SET", "script-timeout", 600_000)
        client.send_command("EVAL_RO", "while true do end", 1, "key")
        wait_for_offloaded_requests(observer)
        cluster.terminate_node(cluster.get_shard()["replicas"][0]["node"])
    assert "check failed" not in cluster.read_process_logs()


def test_snapshot_and_resharding_finish_beside_constant_slow_scripts(cluster):
    keys = [f"key{index}" for index in range(4)]
    is_finished = threading.Event()

    def run_scripts(key):
        count = 0
        with cluster.create_client() as client:
            while not is_finished.is_set():
                count += 2
                assert client.execute("EVAL", SPINNING_SCRIPT, 1, key, 0.005, key=key) == count
        return count

    cluster.wait_until_healthy()
    with ThreadPoolExecutor(len(keys)) as pool:
        counts = pool.map(run_scripts, keys)
        try:
            cluster.run_cluster("snapshot")
            cluster.run_cluster("reshard", "--shards", "2")
        finally:
            is_finished.set()
        expected = [str(count) for count in counts]
    cluster.stop_cluster()
    cluster.start_cluster()
    with cluster.create_client() as client:
        assert [client.execute("GET", key) for key in keys] == expected
