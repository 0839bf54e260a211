"""Across failovers, messages arrive at most once and in order, and never for a lost write."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import KEELKV_INSTRUMENTED, Connection, ReplyError, wait_until
from harness.waiting import DEFAULT_TIMEOUT_S

CHANNEL = "channel"
SET_KEY = "published"
END_MESSAGE = "end"
PUBLISH_INTERVAL_S = 0.002
FAILOVER_COUNT = 3


def publish_messages(address, stop_event):
    """Alternates plain messages with transactions that add their message to SET_KEY."""
    with Connection(address) as connection:
        for sequence_number in itertools.count(step=2):
            if stop_event.wait(PUBLISH_INTERVAL_S):
                break
            plain = f"{address} {sequence_number} plain"
            logged = f"{address} {sequence_number + 1} logged"
            transaction = [("SADD", SET_KEY, logged), ("PUBLISH", CHANNEL, logged)]
            connection.execute_pipeline(
                [("PUBLISH", CHANNEL, plain), ("MULTI",), *transaction, ("EXEC",)]
            )


def receive_messages(subscriber):
    return list(iter(lambda: subscriber.read_reply()[2], END_MESSAGE))


def count_logged_messages(cluster, isolated_node):
    """Reads from the current successor, since the first one may be replaced."""

    def read_count():
        address = cluster.wait_for_primary(other_than=isolated_node)["address"]
        with Connection(address) as connection:
            try:
                return [connection.execute("SCARD", SET_KEY)]
            except ReplyError as error:
                if not str(error).startswith("MOVED"):
                    raise
                return []

    [message_count] = wait_until(read_count, "a successor answers")
    return message_count


def isolate_primary(cluster):
    """Returns once the successor has acknowledged a transaction and the network is healed."""
    node = cluster.wait_for_primary()["node"]
    cluster.isolate_site(cluster.get_site(node))
    message_count = count_logged_messages(cluster, node)
    deadline = time.monotonic() + DEFAULT_TIMEOUT_S
    wait_until(lambda: count_logged_messages(cluster, node) > message_count, "a write commits")
    assert time.monotonic() < deadline
    cluster.heal_network()
    cluster.wait_until_replicated()


def record_messages(cluster):
    """Returns the messages that the subscriber of each copy received."""
    subscribers = [Connection(address, timeout_s=600) for address in cluster.seed_addresses]
    stop_event = threading.Event()
    with ThreadPoolExecutor(2 * len(subscribers)) as executor:
        for subscriber in subscribers:
            subscriber.execute("SUBSCRIBE", CHANNEL)
        receivers = [executor.submit(receive_messages, subscriber) for subscriber in subscribers]
        publishers = [
            executor.submit(publish_messages, address, stop_event)
            for address in cluster.seed_addresses
        ]
        try:
            for _ in range(FAILOVER_COUNT):
                time.sleep(0.2)
                isolate_primary(cluster)
        finally:
            stop_event.set()
            for address in cluster.seed_addresses:
                with Connection(address) as connection:
                    connection.execute("PUBLISH", CHANNEL, END_MESSAGE)
        for publisher in publishers:
            publisher.result()
        return [receiver.result() for receiver in receivers]


def find_misordered_messages(messages):
    last_sequence_numbers = {}
    misordered = []
    for message in messages:
        publisher, sequence_number, _ = message.split()
        if int(sequence_number) <= last_sequence_numbers.get(publisher, -1):
            misordered.append(message)
        last_sequence_numbers[publisher] = int(sequence_number)
    return misordered


def find_messages_of_lost_writes(cluster, message_lists):
    logged = {item for messages in message_lists for item in messages if item.endswith("logged")}
    assert logged
    with cluster.create_client() as client:
        return logged.difference(client.execute("SMEMBERS", SET_KEY))


def test_messages_are_ordered_and_follow_committed_writes(cluster):
    message_lists = record_messages(cluster)
    assert [find_misordered_messages(messages) for messages in message_lists] == [[], [], []]
    assert find_messages_of_lost_writes(cluster, message_lists) == set()
    outputs = [path.read_text() for path in (cluster.directory / "output").glob("data-*.log")]
    assert outputs and not any("state digest" in output for output in outputs)


def test_order_check_rejects_duplicate_and_late_messages():
    messages = ["a 0 plain", "b 4 plain", "a 2 plain", "a 2 plain", "b 3 logged"]
    assert find_misordered_messages(messages) == ["a 2 plain", "b 3 logged"]


@pytest.mark.soak
def test_message_check_catches_deliberate_bug(start_cluster):
    environment = {"KEELKV_ENABLE": "bug_commit_on_one_site"}
    cluster = start_cluster(executable=KEELKV_INSTRUMENTED, environment=environment)
    assert find_messages_of_lost_writes(cluster, record_messages(cluster))
