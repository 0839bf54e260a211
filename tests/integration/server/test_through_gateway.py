"""Repeats tests of the neighboring modules through a site address whose primary is elsewhere."""

# flake8: noqa: F401
from contextlib import ExitStack

import pytest
from test_blocking_and_pubsub import (
    test_blocked_clients_are_served_in_order,
    test_disconnected_waiter_consumes_nothing,
    test_keyspace_events_include_expiry,
    test_message_does_not_overtake_the_preceding_write,
    test_only_the_pipeline_of_a_redirected_write_publishes_nothing,
    test_requests_after_a_blocked_command_wait_for_its_timeout,
    test_shard_channel_is_routed_like_a_key,
    test_waiter_whose_requests_exceed_the_tcp_window_is_closed_when_it_leaves,
)
from test_limits import (
    test_half_closed_connection_gets_its_replies,
    test_malformed_request_is_answered_after_earlier_writes,
    test_pipeline_that_is_sent_before_any_reply_is_read_completes,
)
from test_offloaded_requests import (
    test_slow_request_of_a_client_that_has_stopped_sending_completes,
    test_slow_script_is_subject_to_permissions_and_slots,
)
from test_transactions import (
    test_exec_continues_after_a_runtime_error,
    test_expiry_invalidates_a_watch,
    test_rejected_command_discards_the_transaction,
    test_token_covers_a_transaction,
    test_token_returns_the_first_reply,
    test_watch_protects_increments_against_writes_in_flight,
)

from harness import Connection
from harness.certificates import CertificateAuthority
from harness.client_sites import find_gateway, get_site_addresses


def find_replica_site(cluster):
    return cluster.get_site(cluster.get_shard(0)["replicas"][0]["node"])


@pytest.fixture
def connect(shared_cluster):
    gateway_address = find_gateway(shared_cluster, find_replica_site(shared_cluster))
    with ExitStack() as cleanup:

        def open_connection(address=gateway_address):
            return cleanup.enter_context(Connection(address))

        open_connection().execute("FLUSHALL")
        yield open_connection


def test_site_address_requires_tls_and_the_password(start_cluster, tmp_path):
    authority = CertificateAuthority(tmp_path / "certificates")
    certificate_file, key_file = authority.issue_certificate("node")
    password_file = tmp_path / "password"
    password_file.write_text("secret\n")
    settings = {
        "security.password_file": password_file,
        "security.peer_tls.ca_file": authority.certificate_file,
    }
    for section in ("security.client_tls", "security.peer_tls"):
        settings[f"{section}.certificate_file"] = certificate_file
        settings[f"{section}.key_file"] = key_file
    cluster = start_cluster(settings=settings)
    address = get_site_addresses(cluster, find_replica_site(cluster))[0]
    with Connection(address) as plain_client, pytest.raises((OSError, ValueError)):
        plain_client.execute("PING")
    with Connection(address, tls_context=authority.create_client_context()) as client:
        value = "x" * 1_000_000
        commands = [("GET", "key"), ("AUTH", "secret"), ("SET", "key", value), ("GET", "key")]
        refusal, *replies = client.execute_pipeline(commands)
        assert (refusal.code, replies) == ("NOAUTH", ["OK", "OK", value])
        cluster.kill_nodes(cluster.wait_for_primary()["node"])
        assert client.execute("APPEND", "key", "x") == len(value) + 1
