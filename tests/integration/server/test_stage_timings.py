"""Tests the histograms of the stages of requests."""

import re

from harness.metrics import fetch_page, get_metrics_address

ROUND_TRIP_SECONDS = 0.002


def test_every_stage_is_sampled_and_the_gate_includes_the_round_trip(shared_cluster, client, tag):
    for _ in range(300):
        client.execute("SET", tag, 1)
        client.execute("GET", tag)
    node_name = shared_cluster.wait_for_primary(0)["node"]
    page = fetch_page(get_metrics_address(shared_cluster, node_name))
    pattern = r'keelkv_request_stage_seconds_(count|sum)\{kind="(\w+)",stage="(\w+)"\} (\S+)'
    values = {tuple(labels): float(value) for *labels, value in re.findall(pattern, page)}
    for kind in ("read", "write"):
        for stage in ("queue", "execute", "gate", "send"):
            assert values["count", kind, stage] >= 3, (kind, stage)
        assert values["count", kind, "socket"] >= 2, kind
    assert values["count", "queued_read", "gate"] == 0
    assert values["sum", "write", "gate"] >= ROUND_TRIP_SECONDS * values["count", "write", "gate"]
