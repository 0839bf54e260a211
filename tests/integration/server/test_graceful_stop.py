"""A data node that gets SIGTERM exits only when that leaves no request with an unknown outcome."""

import os
import signal
import time

from harness import wait_until
from harness.processes import is_process_running

FINAL_TURN_DELAY_S = 0.002


def stop_primary(cluster):
    """Sends SIGTERM to the node of the primary, and returns its process ID."""
    node_name = cluster.wait_for_primary()["node"]
    pid = cluster.get_node(node_name)["pid"]
    os.kill(pid, signal.SIGTERM)
    return pid


def send_increment(connection, key):
    """Returns whether the increment was applied."""
    (reply,) = connection.execute_pipeline([("INCR", key)])
    assert isinstance(reply, int) or reply.code == "MOVED"
    return isinstance(reply, int)


def test_node_redirects_for_as_long_as_a_client_learns_new_slots(cluster):
    with cluster.connect_to_primary() as connection:
        pid = stop_primary(cluster)
        for key in range(200):
            was_applied = send_increment(connection, key)
            time.sleep(0.01)
        assert not was_applied
        wait_until(lambda: not is_process_running(pid), "the node exits", timeout_s=10)


def test_client_that_ignores_redirections_gets_the_end_of_the_stream_with_a_reply(cluster):
    with cluster.connect_to_primary() as connection:
        stop_primary(cluster)
        deadline = time.monotonic() + 10
        applied_count = 0
        while not connection.has_input():
            applied_count += send_increment(connection, "counter")
            assert time.monotonic() < deadline
    with cluster.create_client() as client:
        assert client.execute("INCR", "counter") == applied_count + 1


def test_last_pipeline_is_answered_although_it_arrives_in_two_packets(cluster):
    with cluster.connect_to_primary() as connection:
        stop_primary(cluster)
        deadline = time.monotonic() + 10
        while not connection.has_input():
            start_time = time.monotonic()
            assert start_time < deadline
            connection.send_command("INCR", "counter")
            time.sleep(FINAL_TURN_DELAY_S / 4)
            connection.send_command("INCR", "counter")
            was_descheduled = time.monotonic() > start_time + FINAL_TURN_DELAY_S
            try:
                connection.read_reply()
                connection.read_reply()
            except ConnectionError:
                assert was_descheduled
                break
            # The node then begins to close between two pipelines, and not within one.
            time.sleep(0.02)
