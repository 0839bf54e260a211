"""Tests what a connection without a password, or a user without a permission, can do to others."""

import time
from contextlib import ExitStack

from harness import Connection, wait_until
from harness.router import RouterProcess

SETTINGS = {"server.write_timeout": "20s"}
PAUSE_MS = 500


def test_router_without_an_authenticated_client_cannot_use_up_max_clients(start_cluster, tmp_path):
    max_client_count = 100
    (tmp_path / "password").write_text("secret")
    settings = {
        "server.max_clients": max_client_count,
        "security.password_file": tmp_path / "password",
    }
    cluster = start_cluster(settings=SETTINGS | settings)
    endpoint = cluster.get_endpoints("standalone", "a")[0]
    options = (f"127.0.0.1:{cluster.base_port + 998}", "--silence-timeout", "1h")
    with RouterProcess(
        tmp_path / "router.log", [endpoint], *options
    ) as router, ExitStack() as stack:
        router.wait_for_endpoint()
        clients = [
            stack.enter_context(Connection(router.address)) for _ in range(2 * max_client_count)
        ]
        wait_until(clients[-1].has_input, "the endpoint has refused the last client")
        with Connection(endpoint) as client:
            assert client.execute_pipeline([("AUTH", "secret"), ("PING",)]) == ["OK", "PONG"]


def test_token_pauses_other_writers_only_with_the_permission_of_client_pause(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with cluster.connect_to_primary() as writer, cluster.connect_to_primary() as client:

        def measure_write_duration_s():
            time.sleep(2 * PAUSE_MS / 1000)  # Pauses take at most half of a shard's time.
            start_time = time.monotonic()
            request = ("IDEMPOTENT", "{t}", "IFWATCHED", "{t}", "PAUSE", PAUSE_MS, "DEL", "{t}")
            assert client.execute_pipeline([request])[0].code == "CHANGED"
            writer.execute("SET", "{t}other", 1)
            return time.monotonic() - start_time

        assert measure_write_duration_s() >= PAUSE_MS / 2000
        writer.execute("ACL", "SETUSER", "game", "on", "nopass", "~*", "+@all", "-@dangerous")
        client.execute("AUTH", "game", "")
        wait_until(lambda: measure_write_duration_s() < PAUSE_MS / 2000, "a write is not paused")
