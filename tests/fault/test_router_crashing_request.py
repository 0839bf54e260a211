"""Tests a request that crashes every primary that executes it, and that a router resends."""

import pytest

from harness import SITES, Connection, wait_until
from harness.limits import list_data_node_pids
from harness.paths import KEELKV_INSTRUMENTED
from harness.router import RouterProcess

pytestmark = pytest.mark.prefers_memory


def test_router_does_not_carry_a_crashing_request_to_the_last_node(start_cluster, tmp_path):
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED,
        environment={"KEELKV_CRASH_AT": "server_token_replayed"},
        settings={"server.write_timeout": "20s"},
    )
    cluster.wait_until_healthy()
    # The first endpoint crashes with the first primary, so it cannot count the crashes itself.
    primary_site = cluster.get_site(cluster.wait_for_primary()["node"])
    sites = sorted(SITES, key=lambda site: site != primary_site)
    endpoints = [cluster.get_endpoints("standalone", site)[0] for site in sites]
    options = (f"127.0.0.1:{cluster.base_port + 998}", "--silence-timeout", "1h")
    request = ("IDEMPOTENT", "{key}token", "INCR", "key")
    with RouterProcess(tmp_path / "router.log", endpoints, *options) as router:
        router.wait_for_endpoint()
        with Connection(router.address, timeout_s=60) as client:
            assert client.execute(*request) == 1
            assert client.execute_pipeline([request])[0].code == "UNCERTAIN"
            wait_until(lambda: client.execute_pipeline([("GET", "key")]) == ["1"], "GET succeeds")
    assert list_data_node_pids(cluster)
