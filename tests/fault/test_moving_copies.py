"""Shard copies move between the workers of a data node, with their connections."""

import re
from contextlib import ExitStack

import pytest

from harness import KEELKV_INSTRUMENTED, Connection, wait_until
from harness.info import read_info
from history.recorder import summarize_history
from history.rollover import RolloverLoad

RANDOM_MOVES = {
    "executable": KEELKV_INSTRUMENTED,
    "environment": {"KEELKV_ENABLE": "move_ports_at_random"},
}


def count_moves(cluster, role="primary"):
    logs = cluster.read_process_logs(max_line_count=1_000_000)
    return len(re.findall(rf"the {role} on port \d+ moved to", logs))


def wait_for_moves(cluster, count):
    for role in ("primary", "copy"):
        expected_count = count_moves(cluster, role) + count
        wait_until(
            lambda role=role, expected=expected_count: count_moves(cluster, role) >= expected,
            f"a {role} has moved {count} times",
            interval_s=0.2,
        )


def get_worker_index(connection):
    return read_info(connection, "server")["worker_index"]


def wait_for_worker_change(connection):
    index = get_worker_index(connection)
    wait_until(lambda: get_worker_index(connection) != index, "the port changes its worker")


def test_moves_fail_no_request(start_cluster, start_load):
    cluster = start_cluster(shard_count=3, **RANDOM_MOVES)
    load = start_load(cluster)
    wait_for_moves(cluster, 20)
    assert not [kind for kind in summarize_history(load.finish()) if kind.endswith("unknown")]
    assert load.game_report["measurements"][0]["errors"] == 0


def test_moves_during_crashes_and_resharding_break_no_promise(start_cluster, start_load):
    cluster = start_cluster(shard_count=2, **RANDOM_MOVES)
    load = start_load(cluster)
    for stop_node in (cluster.kill_nodes, cluster.terminate_node):
        node = cluster.wait_for_primary()["node"]
        stop_node(node)
        wait_for_moves(cluster, 3)
        cluster.start_nodes(node)
    cluster.wait_until_healthy()
    cluster.run_cluster("reshard", "--shards", 3)
    load.finish()


@pytest.mark.parametrize("io_backend", ["epoll", pytest.param("io_uring", marks=pytest.mark.soak)])
def test_connection_keeps_its_state(start_cluster, io_backend):
    cluster = start_cluster(settings={"cluster.io_backend": io_backend}, **RANDOM_MOVES)
    with ExitStack() as cleanup:
        observer, blocked, queuing = (
            cleanup.enter_context(cluster.connect_to_primary()) for _ in range(3)
        )
        script_sha = observer.execute("SCRIPT", "LOAD", "return 7")
        blocked.send_command("BLPOP", "list", 0)
        queuing.execute_pipeline([("CLIENT", "SETNAME", "name"), ("MULTI",), ("INCR", "counter")])
        for _ in range(3):
            wait_for_worker_change(observer)
        assert queuing.execute("EXEC") == [1]
        assert queuing.execute("CLIENT", "GETNAME") == "name"
        assert observer.execute("EVALSHA", script_sha, 0) == 7
        observer.execute("RPUSH", "list", "element")
        assert blocked.read_reply() == ["list", "element"]
        assert blocked.execute("BLPOP", "list", 0.5) is None

        observer.execute("ACL", "SETUSER", "player", "on", ">secret", "+@all", "~*")
        queuing.execute("AUTH", "player", "secret")
        wait_for_worker_change(observer)
        observer.execute("ACL", "DELUSER", "player")
        with pytest.raises(ConnectionError):
            queuing.execute("GET", "counter")


def test_request_that_waits_for_its_turn_is_answered_after_move(start_cluster):
    shard_count = 3
    cluster = start_cluster(shard_count=shard_count, **RANDOM_MOVES)
    addresses = [f"127.0.0.1:{cluster.base_port + index}" for index in range(shard_count)]
    with ExitStack() as cleanup:
        connections = [cleanup.enter_context(Connection(address)) for address in 50 * addresses]
        while count_moves(cluster, "copy") < 60:
            for connection in connections:
                connection.send_command("EVAL_RO", "for index = 1, 20000 do end return 1", 0)
            for connection in connections:
                reply = connection.read_reply()
                assert reply == 1 or reply.code == "CLUSTERDOWN"


def has_rebuilt_copy(cluster):
    return "rebuilding this copy" in cluster.read_process_logs(max_line_count=1_000_000)


def test_copy_does_not_move_inside_large_write(start_cluster, request):
    cluster = start_cluster(**RANDOM_MOVES)
    load = RolloverLoad(cluster, "{tag}")
    request.addfinalizer(load.stop)
    load.start()
    wait_until(lambda: count_moves(cluster, "copy") >= 10, "copies have moved", interval_s=0.2)
    load.finish()
    assert not has_rebuilt_copy(cluster)


def test_move_inside_large_write_is_detected(start_cluster, request):
    environment = {"KEELKV_ENABLE": "move_ports_at_random,bug_move_copy_inside_group"}
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED, environment=environment)
    load = RolloverLoad(cluster, "{tag}")
    request.addfinalizer(load.stop)
    # The bug can make the copies rebuild so often that a client never progresses.
    load.start_clients()
    wait_until(lambda: has_rebuilt_copy(cluster), "a copy rebuilds", interval_s=0.2)


def test_subscriber_receives_each_message_once(start_cluster):
    cluster = start_cluster(**RANDOM_MOVES)
    with cluster.connect_to_primary() as publisher, cluster.connect_to_replica() as subscriber:
        subscriber.execute("SUBSCRIBE", "channel")
        expected_move_count = count_moves(cluster) + 5
        while count_moves(cluster) < expected_move_count:
            for index in range(50):
                publisher.execute_pipeline([("INCR", "counter"), ("PUBLISH", "channel", index)])
                assert subscriber.read_reply() == ["message", "channel", str(index)]


def test_busy_primaries_get_separate_workers(start_cluster):
    shard_count = 9
    cluster = start_cluster(shard_count=shard_count)
    # The client only waits for these, so the worker is busy however fast the machine is.
    pipeline = [("EVAL", "for index = 1, 2000 do end", 0)] * 1000
    with ExitStack() as cleanup:
        connections_by_worker = {}
        for shard_id in range(shard_count):
            connection = cleanup.enter_context(cluster.connect_to_primary(shard_id))
            worker = read_info(connection, "server")["node_name"], get_worker_index(connection)
            connections_by_worker.setdefault(worker, []).append(connection)
        first, second, *_ = max(connections_by_worker.values(), key=len)

        def load_and_compare_workers():
            first.execute_pipeline(pipeline)
            second.execute_pipeline(pipeline)
            return get_worker_index(first) != get_worker_index(second)

        wait_until(load_and_compare_workers, "the primaries have separate workers", interval_s=0)
