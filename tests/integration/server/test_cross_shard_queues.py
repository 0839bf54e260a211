"""Pops, moves and stream reads with keys on several shards, as job queues use them."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import chain

import pytest

from harness import Connection, ReplyError, wait_until
from harness.info import read_info

SHARD_COUNT = 3
BACKLOG_COUNT = 100_000


@pytest.fixture(scope="module")
def keys(routed_cluster):
    """Returns a key of each shard."""
    return [routed_cluster.find_key_in_shard(shard) for shard in range(SHARD_COUNT)]


@pytest.fixture
def copies(routed_cluster):
    """Returns connections to all copies of each shard, as a busy machine can change a primary."""
    with ExitStack() as cleanup:
        yield [
            [
                cleanup.enter_context(Connection(copy["address"]))
                for copy in (shard["primary"], *shard["replicas"])
            ]
            for shard in routed_cluster.wait_until_replicated()["shards"]
        ]


@pytest.fixture(params=["standalone", "router"])
def connect(request, routed_cluster, copies):
    address = routed_cluster.get_entry_addresses(request.param)[0]

    def open_connection():
        return cleanup.enter_context(Connection(address))

    with ExitStack() as cleanup:
        open_connection().execute("FLUSHALL")
        wait_until_blocked(copies, 0)
        yield open_connection


def wait_until_blocked(copies, count):
    def list_counts():
        return [
            sum(int(read_info(copy, "clients")["blocked_clients"]) for copy in shard_copies)
            for shard_copies in copies
        ]

    wait_until(lambda: set(list_counts()) == {count}, f"{count} clients wait on each shard")


def count_calls(copies, command):
    lines = [read_info(copy, "commandstats").get(f"cmdstat_{command}") for copy in chain(*copies)]
    return sum(int(line.split(",")[0].removeprefix("calls=")) for line in lines if line)


def fill_list(connection, key, count):
    for start in range(0, count, 10_000):
        connection.execute("RPUSH", key, *(f"{n:0100}" for n in range(start, start + 10_000)))


def test_each_blocking_command_wakes_for_its_last_key(connect, copies, keys):
    worker, producer = connect(), connect()
    key = keys[-1]
    push, add = ("RPUSH", key, "job"), ("ZADD", key, 1, "job")
    for command, write, expected in [
        (("BLPOP", *keys, 0), push, [key, "job"]),
        (("BRPOP", *keys, 60), push, [key, "job"]),
        (("BLMPOP", 0, 3, *keys, "LEFT", "COUNT", 5), push, [key, ["job"]]),
        (("BZPOPMIN", *keys, 0), add, [key, "job", "1"]),
        (("BZPOPMAX", *keys, 0), add, [key, "job", "1"]),
        (("BZMPOP", 0, 3, *keys, "MAX"), add, [key, [["job", "1"]]]),
    ]:
        worker.send_command(*command)
        worker.send_command("EXISTS", *keys)
        wait_until_blocked(copies, 1)
        producer.execute(*write)
        assert [worker.read_reply(), worker.read_reply()] == [expected, 0]
        wait_until_blocked(copies, 0)


def test_blocked_pop_ignores_a_key_of_another_type(connect, copies, keys):
    worker, producer = connect(), connect()
    worker.send_command("BLPOP", *keys, 0)
    wait_until_blocked(copies, 1)
    assert read_info(producer, "clients")["blocked_clients"] == "1"
    producer.execute("SET", keys[0], "string")
    producer.execute("RPUSH", keys[1], "job")
    assert worker.read_reply() == [keys[1], "job"]
    with pytest.raises(ReplyError, match="WRONGTYPE"):
        worker.execute("BLPOP", *keys, 0)


def test_blocked_stream_read_times_out_despite_a_key_of_another_type(connect, copies, keys):
    reader, producer = connect(), connect()
    client_id = reader.execute("CLIENT", "ID")
    reader.send_command("XREAD", "BLOCK", 0, "STREAMS", *keys, "$", "$", "$")
    wait_until_blocked(copies, 1)
    for key in keys:
        producer.execute("SET", key, "string")
    assert producer.execute("CLIENT", "UNBLOCK", client_id, "TIMEOUT") == 1
    assert reader.read_reply() is None


def test_blocked_moves_form_a_chain(connect, copies, keys):
    workers = [connect() for _ in keys]
    workers[0].send_command("BLMOVE", keys[0], keys[1], "LEFT", "RIGHT", 0)
    workers[1].send_command("BRPOPLPUSH", keys[1], keys[2], 0)
    workers[2].send_command("BLPOP", keys[2], 0)
    wait_until_blocked(copies, 1)
    connect().execute("RPUSH", keys[0], "job")
    assert [worker.read_reply() for worker in workers] == ["job", "job", [keys[2], "job"]]
    assert workers[0].execute("EXISTS", *keys) == 0


def test_stream_reads_wake_for_a_new_entry(connect, copies, keys):
    reader, consumer, producer = connect(), connect(), connect()
    for key in keys:
        producer.execute("XADD", key, "1-1", "field", "old")
        producer.execute("XGROUP", "CREATE", key, "group", "$")
    reader.send_command("XREAD", "BLOCK", 0, "STREAMS", *keys, "$", "$", "$")
    read = ("XREADGROUP", "GROUP", "group", "consumer", "BLOCK", 0, "STREAMS", *keys, *">>>")
    consumer.send_command(*read)
    wait_until_blocked(copies, 2)
    producer.execute("XADD", keys[1], "2-1", "field", "new")
    expected = [[keys[1], [["2-1", ["field", "new"]]]]]
    assert [reader.read_reply(), consumer.read_reply()] == [expected, expected]
    assert producer.execute("XPENDING", keys[1], "group")[0] == 1
    consumer.send_command(*read)
    wait_until_blocked(copies, 1)
    producer.execute("XGROUP", "DESTROY", keys[2], "group")
    assert consumer.read_reply().code == "NOGROUP"


def test_client_unblock_ends_a_pop(connect, copies, keys):
    worker, administrator = connect(), connect()
    client_id = worker.execute("CLIENT", "ID")
    for mode in ["TIMEOUT", "ERROR"]:
        worker.send_command("BLPOP", *keys, 0)
        wait_until_blocked(copies, 1)
        assert administrator.execute("CLIENT", "UNBLOCK", client_id, mode) == 1
        reply = worker.read_reply()
        assert reply is None if mode == "TIMEOUT" else reply.code == "UNBLOCKED"
        wait_until_blocked(copies, 0)


def test_client_that_has_left_takes_no_element(connect, copies, keys):
    worker, producer = connect(), connect()
    worker.send_command("BLPOP", *keys, 0)
    wait_until_blocked(copies, 1)
    worker.socket.shutdown(socket.SHUT_WR)
    with pytest.raises(ConnectionError):
        worker.read_reply()
    producer.execute("RPUSH", keys[1], "job")
    wait_until_blocked(copies, 0)
    assert producer.execute("LRANGE", keys[1], 0, -1) == ["job"]


def test_one_push_does_not_wake_every_worker(connect, copies, keys):
    worker_count = 100
    workers = [connect() for _ in range(worker_count)]
    for worker in workers:
        worker.send_command("BRPOP", *keys, 0)
    wait_until_blocked(copies, worker_count)
    initial_count = count_calls(copies, "keelkv|execute")
    producer = connect()
    for index in range(5):
        producer.execute("LPUSH", keys[1], index)
        wait_until(lambda: producer.execute("LLEN", keys[1]) == 0, "the job is taken")
        wait_until_blocked(copies, worker_count - index - 1)
    # A stalled transaction lets the push wake one further worker each time that its claim expires.
    assert 5 <= count_calls(copies, "keelkv|execute") - initial_count < 2 * worker_count
    producer.execute("LPUSH", keys[2], *range(5, worker_count))
    assert sorted(int(worker.read_reply()[1]) for worker in workers) == list(range(worker_count))


def test_concurrent_workers_get_each_job_once(connect, keys):
    job_count, worker_count = 300, 12

    def take_jobs(index, connection):
        order = keys[index % 3 :] + keys[: index % 3]
        jobs = []
        while (job := connection.execute("BRPOP", *order, 0)[1]) != "end":
            jobs.append(int(job))
        return jobs

    producer = connect()
    with ThreadPoolExecutor(worker_count) as executor:
        results = [executor.submit(take_jobs, index, connect()) for index in range(worker_count)]
        for job in range(job_count):
            producer.execute("LPUSH", keys[job * job % 7 % 3], job)
        wait_until(lambda: producer.execute("EXISTS", *keys) == 0, "the queues are empty")
        producer.execute("LPUSH", keys[0], *["end"] * worker_count)
        assert sorted(job for result in results for job in result.result()) == [*range(job_count)]


def test_large_values_stay_on_their_shards(connect, keys):
    client = connect()
    first, last = f"{0:0100}", f"{BACKLOG_COUNT - 1:0100}"
    for key in keys:
        fill_list(client, key, BACKLOG_COUNT)
    assert client.execute("BRPOP", *keys, 0) == [keys[0], last]
    assert client.execute("LMOVE", keys[1], keys[2], "RIGHT", "LEFT") == last
    block = [("RPOPLPUSH", keys[2], keys[0]), ("LMOVE", keys[1], keys[2], "LEFT", "RIGHT")]
    block += [("LMPOP", 2, keys[2], keys[0], "LEFT", "COUNT", 2)]
    replies = client.execute_pipeline([("MULTI",), *block, ("EXEC",)])
    assert replies[-1] == [last, first, [keys[2], [last, first]]]
    ends = [[client.execute("LINDEX", key, index) for index in (0, -1)] for key in keys]
    second, penultimate = f"{1:0100}", f"{BACKLOG_COUNT - 2:0100}"
    assert ends == [[last, penultimate], [second, penultimate], [second, first]]
    assert [BACKLOG_COUNT - client.execute("LLEN", key) for key in keys] == [0, 2, 1]

    for key in keys[:2]:
        client.execute("DEL", key)
        for start in range(0, 20_000, 10_000):
            client.execute("SADD", key, *(f"{key}{n:0100}" for n in range(start, start + 10_000)))
    assert client.execute("SMOVE", keys[0], keys[1], keys[0] + first) == 1
    assert client.execute("SISMEMBER", keys[1], keys[0] + first) == 1
    with pytest.raises(ReplyError, match="at most 1048576 bytes"):
        client.execute("SINTERSTORE", keys[2], *keys[:2])
    assert [client.execute("SCARD", key) for key in keys[:2]] == [19_999, 20_001]
    assert client.execute("LLEN", keys[2]) == BACKLOG_COUNT - 1
