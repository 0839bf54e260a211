"""Runs the queries of deploy/grafana/keelkv.json on a Prometheus that scrapes a real cluster."""

import json
import math
import re
import subprocess
import urllib.parse
from contextlib import ExitStack, contextmanager

import pytest

from harness import REPOSITORY_ROOT, Connection, find_tool, wait_until
from harness.backup import run_backup
from harness.client_sites import find_gateway
from harness.metrics import fetch_page, get_metrics_address, list_metrics_addresses
from harness.ports import PortRange
from harness.resp import is_listening

DASHBOARD_PATH = REPOSITORY_ROOT / "deploy" / "grafana" / "keelkv.json"
# A worker samples one of 61 socket reads.
REQUESTS_PER_ROUND = 70


@contextmanager
def run_prometheus(directory, targets):
    """Yields the address of a Prometheus that scrapes `targets`."""
    job = {"job_name": "keelkv", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
    (directory / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    with PortRange() as ports:
        address = f"127.0.0.1:{ports.base_port}"
        command = [find_tool("prometheus"), "--config.file=prometheus.yml", "--log.level=warn"]
        command += ["--storage.tsdb.path=samples", f"--web.listen-address={address}"]
        with subprocess.Popen(command, cwd=directory) as process:
            try:
                wait_until(
                    lambda: is_listening(address) and "is Ready" in fetch_page(address, "/-/ready"),
                    "Prometheus is ready",
                )
                yield address
            finally:
                process.kill()


def has_finite_result(prometheus, expression):
    query = expression.replace("$job", "keelkv").replace("$__rate_interval", "5m")
    path = "/api/v1/query?" + urllib.parse.urlencode({"query": query})
    response = json.loads(fetch_page(prometheus, path))
    assert response["status"] == "success", (query, response)
    return any(math.isfinite(float(sample["value"][1])) for sample in response["data"]["result"])


def test_every_query_returns_data(routed_cluster, tmp_path):
    panels = json.loads(DASHBOARD_PATH.read_text())["panels"]
    pending = {target["expr"] for panel in panels for target in panel.get("targets", [])}
    assert len(pending) > 30
    key = routed_cluster.find_key_in_shard(0)
    with ExitStack() as stack:
        backup = stack.enter_context(
            run_backup(routed_cluster, ["--archive", tmp_path / "archive"])
        )
        targets = [*list_metrics_addresses(routed_cluster).values(), backup.metrics_address]
        prometheus = stack.enter_context(run_prometheus(tmp_path, targets))
        router = stack.enter_context(routed_cluster.connect_to_router())
        primary = stack.enter_context(routed_cluster.connect_to_primary())

        def send_requests_and_query():
            for connection in (router, primary):
                for command in [("GET", key), ("SET", key, 1)]:
                    for _ in range(REQUESTS_PER_ROUND):
                        connection.execute(*command)
            pending.difference_update(
                [query for query in pending if has_finite_result(prometheus, query)]
            )
            return not pending

        try:
            wait_until(send_requests_and_query, "every query returns data", interval_s=0.5)
        finally:
            print("queries without data:", *pending, sep="\n")


@pytest.mark.parametrize("entry", ["site", "endpoint", "router"])
def test_forwarded_write_is_timed_in_the_site_of_its_client(routed_cluster, entry):
    site = "b" if routed_cluster.wait_for_primary()["node"] == "data-c1" else "c"
    metrics_address = get_metrics_address(routed_cluster, f"data-{site}1")
    address = {
        "site": find_gateway(routed_cluster, site),
        "endpoint": routed_cluster.get_endpoints(site=site)[0],
        "router": routed_cluster.get_router(site)["address"],
    }[entry]
    key = routed_cluster.find_key_in_shard(0)

    def read_histogram():
        pattern = rf'keelkv_request_seconds_(sum|count)\{{site="{site}",kind="write"\}} (\S+)'
        return {
            name: float(value) for name, value in re.findall(pattern, fetch_page(metrics_address))
        }

    before = read_histogram()
    with Connection(address) as connection:

        def write_and_find_sample():
            for _ in range(REQUESTS_PER_ROUND):
                connection.execute("SET", key, 1)
            histogram = read_histogram()
            return histogram if histogram["count"] > before["count"] else None

        after = wait_until(write_and_find_sample, "a write is sampled")
    # The relay delays each direction between two sites by 1 ms, and a commit needs two sites.
    assert (after["sum"] - before["sum"]) / (after["count"] - before["count"]) >= 0.002
