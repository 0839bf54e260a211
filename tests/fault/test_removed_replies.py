"""A write whose reply has removed data executes only if a failover can recover that reply."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import Connection, ReplyError
from harness.limits import MIB, check_peak_memory, is_out_of_memory

pytestmark = pytest.mark.prefers_memory

# The timeout is long, so that a loaded machine cannot turn a slow failover into an error. An early
# reply would leave the primary before its commit.
SETTINGS = {"server.write_timeout": "20s", "server.early_replies": "false"}
MAX_MEMORY_BYTES = 256 * MIB
SMALL_MEMORY = {"data_nodes.max_memory": "256MiB"}
SMALL_DISKS = {"log_nodes.max_disk_size": "160MiB", "log.journal_size": "16MiB"}
POP_SCRIPT = "return redis.call('LPOP', KEYS[1], ARGV[1])"


def start_cluster_with_remote_primary(start_cluster, **settings):
    cluster = start_cluster(settings=SETTINGS | settings, up_arguments=["--routers", "cluster"])
    cluster.run_cluster("failover", "--shard", 0, "--to", "data-b1")
    return cluster


def get_address(cluster, kind):
    if kind == "site":
        return cluster.get_status()["sites"][0]["client_addresses"][0]
    return cluster.get_entry_addresses(kind)[0]


def make_element(index, size_bytes):
    return f"{index:06}".ljust(size_bytes, "x")


def push_elements(connection, element_count, size_bytes):
    elements = [make_element(index, size_bytes) for index in range(element_count)]
    batch_size = max(MIB // size_bytes, 1)
    for first_index in range(0, element_count, batch_size):
        connection.execute("RPUSH", "queue", *elements[first_index : first_index + batch_size])
    return elements


def fill_until_refused(connection, make_command):
    """Returns the number of commands that have succeeded before 6 s of refusals."""
    command_count = refusal_count = 0
    while refusal_count < 60:
        (reply,) = connection.execute_pipeline([make_command(command_count)])
        if is_out_of_memory(reply):
            refusal_count += 1
            time.sleep(0.1)
        else:
            command_count, refusal_count = command_count + 1, 0
    return command_count


def execute_across_crash(cluster, connection, *command):
    """Kills the primary while only its own log node has the command's record."""
    pids = {node["name"]: node["pid"] for node in cluster.get_status()["nodes"]}
    connection.execute("DEL", "absent")
    for name in ("log-a1", "log-c1"):
        os.kill(pids[name], signal.SIGSTOP)
    try:
        connection.send_command(*command)
        time.sleep(0.8)
        os.kill(pids["data-b1"], signal.SIGKILL)
    finally:
        for name in ("log-a1", "log-c1"):
            os.kill(pids[name], signal.SIGCONT)
    return connection.read_reply()


def summarize_elements(reply):
    """Keeps the output of a failed assertion short."""
    if isinstance(reply, list):
        return [summarize_elements(element) for element in reply]
    return (reply[:6], len(reply)) if isinstance(reply, str) else reply


@pytest.mark.parametrize(
    "kind, command, element_count",
    [
        ("cluster", ("LPOP", "queue", 1), 1),
        ("router", ("EVAL", POP_SCRIPT, 1, "queue", 40), 40),
        ("site", ("LPOP", "queue", 1), 1),
    ],
    ids=["endpoint", "script", "site"],
)
def test_reply_of_40_mb_survives_a_crash(start_cluster, kind, command, element_count):
    cluster = start_cluster_with_remote_primary(start_cluster)
    with Connection(get_address(cluster, kind), 60) as connection:
        elements = push_elements(connection, element_count, 40_000_000 // element_count)
        reply = execute_across_crash(cluster, connection, *command)
        assert summarize_elements(reply) == summarize_elements(elements)
        assert connection.execute("EXISTS", "queue") == 0


def test_full_node_keeps_a_popped_element_and_is_drained(start_cluster):
    cluster = start_cluster_with_remote_primary(start_cluster, **SMALL_MEMORY)
    size_bytes = 1_500_000
    with cluster.connect_to_endpoint() as connection:
        element_count = fill_until_refused(
            connection, lambda index: ("RPUSH", "queue", make_element(index, size_bytes))
        )
        replies = [summarize_elements(execute_across_crash(cluster, connection, "LPOP", "queue"))]
        while element := connection.execute("LPOP", "queue"):
            replies.append(summarize_elements(element))
    assert replies == [(f"{index:06}", size_bytes) for index in range(element_count)]
    check_peak_memory(cluster, MAX_MEMORY_BYTES)


@pytest.mark.parametrize("kind", ["cluster", "site"])
def test_full_disks_keep_a_popped_element_and_are_drained(start_cluster, kind):
    cluster = start_cluster_with_remote_primary(start_cluster, **SMALL_DISKS)

    def make_push(index):
        return "RPUSH", "queue", f"{index:06}" + os.urandom(100_000).hex()

    with Connection(get_address(cluster, kind), 60) as connection:
        element_count = fill_until_refused(connection, make_push)
        reply = execute_across_crash(cluster, connection, "LPOP", "queue")
        replies = [] if is_out_of_memory(reply) else [reply]
        # Inside the headroom of the next snapshot, pops get OOM until that snapshot exists.
        deadline = time.monotonic() + 120
        while len(replies) < element_count and time.monotonic() < deadline:
            (reply,) = connection.execute_pipeline([("LPOP", "queue")])
            time.sleep(0.05) if is_out_of_memory(reply) else replies.append(reply)
        expected = [(f"{index:06}", 200_006) for index in range(element_count)]
        assert summarize_elements(replies) == expected


def test_pops_wait_for_space_and_survive_a_crash(start_cluster):
    """The replies in flight exceed every limit of the outcome table."""
    cluster = start_cluster_with_remote_primary(start_cluster)
    primary_pid = cluster.get_node("data-b1")["pid"]
    size_bytes, client_count = 4_000_000, 32

    def pop_elements(connection):
        summaries = []
        while reply := connection.execute_pipeline([("LPOP", "queue")])[0]:
            summaries.append(summarize_elements(reply))
            if summaries[-1] == ("000020", size_bytes):
                os.kill(primary_pid, signal.SIGKILL)
        return summaries

    with ExitStack() as cleanup, ThreadPoolExecutor(client_count) as pool:
        clients = [
            cleanup.enter_context(cluster.connect_to_endpoint()) for _ in range(client_count)
        ]
        elements = push_elements(clients[0], 2 * client_count, size_bytes)
        summaries = [entry for entries in pool.map(pop_elements, clients) for entry in entries]
    assert sorted(summaries, key=str) == summarize_elements(elements)


@pytest.mark.parametrize("kind", ["cluster", "site"])
def test_reply_above_the_record_limit_is_refused_unexecuted(start_cluster, kind):
    # The script copies 70 MB, which can exceed the default script_timeout on a loaded machine.
    cluster = start_cluster_with_remote_primary(start_cluster, **{"server.script_timeout": "20s"})
    with Connection(get_address(cluster, kind), 60) as connection:
        elements = push_elements(connection, 7000, 10_000)
        pop = ("LPOP", "queue", len(elements))
        for commands in (
            [pop],
            [("EVAL", POP_SCRIPT, 1, *pop[1:])],
            [("MULTI",), ("LRANGE", "queue", 0, -1), ("DEL", "queue"), ("EXEC",)],
        ):
            reply = connection.execute_pipeline(commands)[-1]
            assert isinstance(reply, ReplyError), f"{commands[0]} has executed"
            assert "cannot be stored for a failover" in str(reply)
            assert connection.execute("LLEN", "queue") == len(elements)
        halves = [connection.execute("LPOP", "queue", len(elements) // 2) for _ in range(2)]
        assert summarize_elements(sum(halves, [])) == summarize_elements(elements)
