"""Prometheus evaluates deploy/prometheus/alerts.yml on the metrics of a real cluster."""

import json
import re
import subprocess

import pytest

from harness import REPOSITORY_ROOT, find_tool
from harness.metrics import fetch_page, get_metrics_address

RULES_PATH = REPOSITORY_ROOT / "deploy" / "prometheus" / "alerts.yml"
# Each series has its first value for this long, and then its second.
CHANGE_MINUTE = 20


@pytest.fixture(scope="module")
def healthy_series(shared_cluster):
    """Returns the value of each series of each node, with the labels that a scrape adds."""
    shared_cluster.wait_until_healthy()
    series = {"keelkv_backup_lag_seconds": "1"}
    for node in shared_cluster.get_status()["nodes"]:
        text = fetch_page(get_metrics_address(shared_cluster, node["name"])) + "up 1\n"
        for name, labels, value in re.findall(r"(?m)^(\w+)(?:\{(.*)\})? (\S+)$", text):
            series[f'{name}{{job="keelkv",instance="{node["name"]}",{labels}}}'] = value
    return series


def assert_alerts_fire(directory, series, changes, minutes_after_change, expected_alerts):
    """`changes` maps a pattern of series to their second value, or to None if they vanish."""

    def format_values(name, value):
        if name.startswith("keelkv_worker_idle_seconds_total"):
            return "0+60x40"
        second = next((new for pattern, new in changes.items() if re.search(pattern, name)), value)
        return f"{value}x{CHANGE_MINUTE - 1} " + ("stale" if second is None else f"{second}x20")

    check = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": f"{CHANGE_MINUTE + minutes_after_change}m",
        "exp_samples": [
            {"labels": f'{{alertname="{name}"}}', "value": 1} for name in expected_alerts
        ],
    }
    inputs = [{"series": item[0], "values": format_values(*item)} for item in series.items()]
    test = {"interval": "1m", "input_series": inputs, "promql_expr_test": [check]}
    path = directory / "test.json"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    subprocess.run([find_tool("promtool"), "test", "rules", path], check=True)


@pytest.mark.parametrize(
    "changes, minutes_after_change, expected_alerts",
    [
        ({}, 10, []),
        ({'code="UNCERTAIN"': 50}, 2, ["KeelKVUncertainWrites"]),
        ({"^up": 0, "instance=": None}, 2, ["KeelKVNodeDown", "KeelKVShardsMissing"]),
        ({'^keelkv_shard.*shard="1"': None}, 2, ["KeelKVShardsMissing"]),
        ({"^keelkv_shard_primary": 0}, 2, ["KeelKVShardHasNoPrimary"]),
        ({"^keelkv_backup": None}, 7, ["KeelKVBackupAbsent"]),
        ({"^keelkv_clock_offset": -2}, 2, ["KeelKVClockOff"]),
    ],
    ids=["healthy", "uncertain", "outage", "shard-down", "no-primary", "no-backup", "clock"],
)
def test_alerts_fire(healthy_series, tmp_path, changes, minutes_after_change, expected_alerts):
    assert_alerts_fire(tmp_path, healthy_series, changes, minutes_after_change, expected_alerts)


def test_new_cluster_has_every_series_that_an_alert_needs(healthy_series):
    used_names = set(re.findall(r"keelkv_(?!backup_|certificate_)\w+", RULES_PATH.read_text()))
    assert used_names - {name.partition("{")[0] for name in healthy_series} == set()
